package flow

import (
	"time"
)

// alarmSlots is the size of the wheel, whose slots are tickEvery apart. It spans more than the longest silence.
const alarmSlots = 256

// Alarm is one session's place among Alarms. The zero Alarm is not set.
type Alarm struct {
	// slot counts the ticks from boot to the alarm, or is zero if the alarm is not set.
	slot int64
}

// Alarms is a timer wheel, which lets the leader visit only the sessions that have something due. An alarm may
// ring up to a tick early, so a visit looks at the time for itself.
type Alarms[S any] struct {
	wheel [alarmSlots][]ringer[S]
	// rung is the last slot that has rung.
	rung int64
}

// ringer is an entry in the wheel. It is stale if its alarm has since been moved to another slot.
type ringer[S any] struct {
	session S
	alarm   *Alarm
}

// NewAlarms returns a wheel whose first alarms ring after the boot time now.
func NewAlarms[S any](now time.Duration) *Alarms[S] {
	return &Alarms[S]{rung: int64(now / tickEvery)}
}

// Set has a session's alarm ring by a boot time. An alarm that is set to ring sooner stays as it is.
func (a *Alarms[S]) Set(session S, alarm *Alarm, by time.Duration) {
	slot := min(max(int64(by/tickEvery), a.rung+1), a.rung+alarmSlots-1)
	if alarm.slot != 0 && alarm.slot <= slot {
		return
	}
	alarm.slot = slot
	a.wheel[slot%alarmSlots] = append(a.wheel[slot%alarmSlots], ringer[S]{session, alarm})
}

// Ring clears each alarm that is due, and returns their sessions.
func (a *Alarms[S]) Ring(now time.Duration) (due []S) {
	last := int64(now / tickEvery)
	for slot := a.rung + 1; slot <= min(last, a.rung+alarmSlots); slot++ {
		ringers := a.wheel[slot%alarmSlots]
		for _, r := range ringers {
			if r.alarm.slot == slot {
				r.alarm.slot, due = 0, append(due, r.session)
			}
		}
		a.wheel[slot%alarmSlots] = nil
	}
	a.rung = max(a.rung, last)
	return due
}

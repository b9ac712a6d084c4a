package journal

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// place gives an event a time that the floor and the clock allow. It returns the time that the
// caller gave, unless a hold overrides it.
func (j *Journal) place(e *event.Event, at reading) (asked event.Time) {
	// No sound clock is this far below a floor that it has itself given.
	wrong := at.unchecked && j.floor > at.time.Add(j.opt.MaxSkew+ceilingLead)
	switch {
	case e.Hold != "":
		e.Time, _ = tokenTime(e.Hold) // the append has checked the token
	case e.Time != event.Unset:
		asked, wrong = e.Time, wrong || at.fault
	default:
		e.Time = at.stamp
	}
	// A caller's time that has passed is more likely a little late than from a clock that was ahead, and later still.
	if t, known := j.spells.trueTime(e.Time, at); known && (asked == event.Unset || asked > at.time || t > asked) {
		move(e, t, true)
		wrong = false
	} else if asked != event.Unset && j.byWrongWall(asked, at) {
		move(e, asked+at.time-at.wall, true)
		wrong = false
	}
	switch floor := j.granting.floorOf(e.Tenant, j.floor); {
	case e.Time < floor && wrong:
		move(e, floor, true)
	case e.Time < floor:
		if e.ClockFault { // no fingerprint covers what the wrong clock said yet, so it need not be kept
			e.ReportedTime, e.ClockFault = event.Unset, false
		}
		lift(e, floor)
	case e.Time > at.time.Add(j.opt.MaxSkew):
		move(e, max(at.time, floor), wrong)
	}
	return asked
}

// byWrongWall reports whether a caller read t from a wall clock that the journal does not believe.
func (j *Journal) byWrongWall(t event.Time, at reading) bool {
	return at.fault && j.agree(clock.Offset(t), clock.Offset(at.wall)) && !j.agree(clock.Offset(t), clock.Offset(at.time))
}

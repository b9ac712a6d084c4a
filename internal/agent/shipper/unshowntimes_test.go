package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// The clock steps back an hour, and the daemon dates an event 10 s before the slow clock's present.
// The slow clock never showed that time. The right clock showed it an hour ago.
func TestP9ATimeWorkedOutFromASlowClockIsNotSilentlyTakenForAnHourLate(t *testing.T) {
	w, m := newTrackedWorld(t, 1)
	w.elapsed += 2 * time.Hour
	w.run(time.Second)
	m.skew = -time.Hour
	w.run(time.Second)
	happened := w.store.now().Add(-10 * time.Second)
	name := m.saveAt(m.now().Wall.Add(-10 * time.Second))
	w.run(10 * time.Second)
	w.wantAllLanded()
	w.wantTrueOrGuessed(name, happened)
}

// The clock is an hour fast for an hour, and then 10 minutes fast. The daemon dates an event 90 s ahead of the clock.
// The present clock has not shown that time. The earlier clock showed it 48 minutes ago.
func TestP9ATimeJustAheadOfAFastClockIsNotSilentlyTakenForAnEarlierClocksReading(t *testing.T) {
	w, m := newTrackedWorld(t, 1)
	w.run(time.Second)
	m.skew = time.Hour
	w.run(time.Second)
	w.elapsed += time.Hour
	w.run(5 * time.Second)
	m.skew = 10 * time.Minute
	m.reboot()
	happened := w.store.now()
	name := m.saveAt(m.now().Wall.Add(90 * time.Second))
	w.run(time.Minute)
	w.wantAllLanded()
	w.wantTrueOrGuessed(name, happened)
}

// The host boots 30 s fast while cut off. A time from the last boot's final moments can then be a reading of either clock,
// but the journal learns that only when it reaches the cell.
func TestP9ATimeIsMarkedOnceARivalClockProvesWrong(t *testing.T) {
	for _, wrong := range []time.Duration{0, 30 * time.Second} {
		w, m := newTrackedWorld(t, 1)
		w.run(10 * time.Second)
		read := m.now().Wall
		m.goAway()
		w.elapsed += time.Minute
		m.skew = wrong
		m.reboot()
		late, stamped := m.saveAt(read), m.stamp(1, func(*event.Event) {})()[0]
		w.comeBack(m)
		w.run(10 * time.Second)
		w.wantAllLanded()
		if w.store.landed[late].Guessed != (wrong != 0) || w.store.landed[stamped].Guessed {
			t.Errorf("with a clock that is off by %v, the events land as %+v and %+v", wrong, w.store.landed[late], w.store.landed[stamped])
		}
	}
}

func TestAHostWithARightClockMarksNothing(t *testing.T) {
	w, m := newTrackedWorld(t, 1)
	w.elapsed += 2 * time.Hour
	for _, trouble := range []func(){func() {}, m.goAway, m.reboot, func() { w.comeBack(m) }, m.reboot} {
		trouble()
		w.run(2 * time.Second)
		for _, off := range []time.Duration{-3 * time.Hour, -time.Hour, -8 * time.Second, 0, 90 * time.Second} {
			m.saveAt(m.now().Wall.Add(off))
		}
	}
	w.run(10 * time.Second)
	w.wantAllLanded()
	for _, e := range w.store.landed {
		if e.Guessed {
			t.Errorf("%+v is marked", e)
		}
	}
}

func (w *world) wantTrueOrGuessed(name string, happened event.Time) {
	w.t.Helper()
	if off := w.billedAt(name).Sub(happened); off.Abs() > time.Second && !w.store.landed[name].Guessed {
		w.t.Errorf("the event is billed %v from its true time, with no mark", off)
	}
}

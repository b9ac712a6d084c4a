package shipper

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The clock steps back an hour, and the daemon dates an event 10 s before the slow clock's present.
// The slow clock never showed that time. The right clock showed it an hour ago.
func TestP9ATimeWorkedOutFromASlowClockIsNotTakenForAnHourLate(t *testing.T) {
	w, m := newWorld(t, 1)
	w.elapsed += 2 * time.Hour
	w.run(time.Second)
	m.skew = -time.Hour
	w.run(time.Second)
	happened := w.store.now().Add(-10 * time.Second)
	name := m.saveAt(m.now().Wall.Add(-10 * time.Second))
	w.run(10 * time.Second)
	w.wantAllLanded()
	var wrong error
	if off := w.billedAt(name).Sub(happened); off.Abs() > time.Minute {
		wrong = fmt.Errorf("the event is billed %v from its true time", off)
	}
	testkit.KnownBug(t, 770, wrong)
}

// The clock is an hour fast for an hour, and then 10 minutes fast. The daemon dates an event 90 s ahead of the clock.
// The present clock has not shown that time. The earlier clock showed it 48 minutes ago.
func TestP9ATimeJustAheadOfAFastClockIsNotTakenForAnEarlierClocksReading(t *testing.T) {
	w, m := newWorld(t, 1)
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
	var wrong error
	if off := w.billedAt(name).Sub(happened); off.Abs() > 2*time.Minute {
		wrong = fmt.Errorf("the event is billed %v from its true time", off)
	}
	testkit.KnownBug(t, 770, wrong)
}

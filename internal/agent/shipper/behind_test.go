package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

func TestABackupsListIsBehindUntilItHasRecalledItsOriginal(t *testing.T) {
	w, m := newWorld(t, 1)
	w.run(3 * time.Second)
	m.give(m.meter("sb"))
	backup := m.fs.Copy()
	w.run(10 * time.Second)
	delete(w.store.landed, "sb") // which takes a second event of a sandbox for a repeat
	later := m.meter("sb")
	later.ID = "later"
	if _, err := m.try(later); err != nil {
		t.Fatal(err)
	}
	w.run(3 * time.Second)
	m.goAway()
	next := m.successor(backup)
	if list := next.j.RunningAt(next.now()); !list.Behind || list.Sandboxes[0].Time >= later.Time {
		t.Fatalf("before it connects, the list is %+v", list)
	}
	w.run(3 * time.Second)
	if list := next.j.RunningAt(next.now()); list.Behind || list.Sandboxes[0].Time != later.Time || list.Sandboxes[0].Ended == event.Unset {
		t.Fatalf("the original renewed it at %v, and the list is %+v", later.Time, list)
	}
}

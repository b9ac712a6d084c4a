package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

func TestP9ARestoredJournalListsWhatItsOriginalWentOnToClaim(t *testing.T) {
	r := newRig(t, 1)
	r.pass(time.Minute)
	r.must(r.Disown())
	claimed := start.Add(time.Second)
	r.recallAll([]event.Event{
		dated(claimFor("runs", time.Hour, false), claimed), dated(claimFor("ended", time.Hour, false), claimed), dated(about(event.Reap, "ended"), claimed+1),
	})
	r.disk.Crash()
	r.reopen()
	if list := r.Running().Sandboxes; len(list) != 1 || list[0].Sandbox != "runs" || cell.CodeOf(r.Busy(r.now)) != cell.Conflict {
		t.Fatalf("the list has %+v, and retiring gives %v", list, r.Busy(r.now))
	}
}

func TestP9ARestoredJournalEndsItsSandboxesWhenItsOriginalLastRan(t *testing.T) {
	a := newAway(t, 1)
	a.save(claimFor("old", time.Hour, false))
	lastRan := a.truth.Add(20 * time.Second)
	a.reboot(0)
	a.must(a.Disown())
	a.must(a.settle())
	a.recallAll([]event.Event{dated(claimFor("new", time.Hour, false), lastRan.Add(-10*time.Second)), dated(about(event.Reap, "other"), lastRan)})
	for _, sandbox := range []string{"old", "new"} {
		a.save(about(event.Reap, sandbox))
		a.wantLastBilledAt(lastRan)
	}
}

package journal

import (
	"errors"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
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
	var wrong error
	if len(r.Running().Sandboxes) == 0 {
		wrong = errors.New("the list lacks the running sandbox")
	}
	testkit.KnownBug(t, 2353, wrong)
}

func TestP9ARestoredJournalEndsItsSandboxesWhenItsOriginalLastRan(t *testing.T) {
	a := newAway(t, 1)
	a.save(claimFor("old", time.Hour, false))
	lastRan := a.truth.Add(20 * time.Second)
	a.reboot(0)
	a.must(a.Disown())
	a.must(a.settle())
	a.recallAll([]event.Event{dated(claimFor("new", time.Hour, false), lastRan.Add(-10*time.Second)), dated(about(event.Reap, "other"), lastRan)})
	var wrong error
	if list := a.Running().Sandboxes; len(list) == 1 && list[0].Ended != event.Unset && list[0].Ended < lastRan {
		wrong = errors.New("the sandbox ends when the backup was made")
	}
	testkit.KnownBug(t, 2354, wrong)
}

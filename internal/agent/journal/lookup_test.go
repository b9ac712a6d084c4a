package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// The journal's process dies, and the machine goes on for a while before it reboots.
func TestP9AChangeBetweenTheJournalsEndAndTheRebootIsFromBeforeTheBoot(t *testing.T) {
	for _, outlived := range []time.Duration{11 * time.Second, time.Hour} {
		a := newAway(t, 1)
		a.keepUp(time.Minute)
		a.wait(outlived)
		before := dated(about(event.Reap, "a"), a.truth)
		a.reboot(0)
		since := dated(about(event.Reap, "b"), a.truth.Add(-time.Second/2))
		before.ID, since.ID = "before", "since"
		found, err := a.Lookup(Slice{before, since}, a.now)
		a.must(err)
		if !found[0].BeforeBoot || found[0].Time != before.Time || found[1].BeforeBoot {
			t.Errorf("after %v, it finds %+v", outlived, found)
		}
	}
}

func TestALookupSaysWhatBecameOfASandboxOfACrowd(t *testing.T) {
	a := newAway(t, 1)
	want := func(sandbox string, state running.State, ended bool) {
		t.Helper()
		e := dated(about(event.Renew, sandbox), a.truth)
		e.ID = "question"
		found, err := a.Lookup(Slice{e}, a.now)
		if a.must(err); found[0].State != state || (found[0].Ended != event.Unset) != ended {
			t.Errorf("%s is found as %+v", sandbox, found[0])
		}
	}
	a.save(about(event.Claim, "ended"), about(event.Claim, "reaped"), about(event.Claim, "woken"))
	a.claimMany("sb-", 20_000)
	a.reboot(0)
	a.must(a.settle())
	a.save(about(event.Reap, "reaped"), about(event.Reap, "woken"), about(event.Wake, "woken"))
	a.claimMany("new-", 20_000)
	a.must(a.sandboxes.Save(a.history.End()))
	a.must(a.Close())
	a.reopen()
	want("ended", running.Live, true)
	want("reaped", running.Stopped, false)
	want("woken", running.Live, false)
	want("never seen", running.Stopped, false)
}

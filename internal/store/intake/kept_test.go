package intake

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// keptAfter keeps two renews of t's sandbox s, which have no ids. The host's next journal lands a renew with an id,
// when the leader already watches so many keys. It returns how many kept events land after the loss of their epoch.
func keptAfter(t *testing.T, tenant, sandbox string, watched int) uint64 {
	r := newRig(t)
	h := r.enrol("h")
	saved := r.now.Wall
	goBack := r.damaged(func() { h.send(saved, saved) })
	h.send(saved, saved+1, saved+2)
	r.settle()
	kept := r.follower.applied.Producer(h.id).Runs.Tip()
	goBack(true)
	r.leader.tenure.salvage.keys += watched

	next := r.connect(newHello("h", "next"))
	var events event.Builder
	events.Add(&event.Event{Type: event.Renew, ID: "fresh", Tenant: tenant, Sandbox: sandbox, Time: r.now.Wall})
	next.up(&wire.Up{Batch: &wire.Batch{
		FirstSeq: 1, Count: 1, SumBefore: uint64(next.sum), Sum: uint64(next.sum.After(1, events.Fingerprints(nil))),
		Block: block.Append(nil, &events.Columns), Bound: int64(r.now.Wall),
	}})
	r.settle()
	next.wantLanded(1)
	r.check(r.declareLost(h))
	r.run(time.Second)
	return uint64(r.follower.applied.Landed("h")[kept].Count())
}

func TestP1KeptEventsLandThoughAnotherTenantHasASandboxOfTheirName(t *testing.T) {
	if got := keptAfter(t, "another", "s", 0); got != 2 {
		t.Errorf("%d of 2 kept events land", got)
	}
	if got := keptAfter(t, "t", "s", 0); got != 0 {
		t.Errorf("%d kept events land after what may be a retry of one", got)
	}
}

func TestP1KeptEventsLandThoughTheirHostHasBeenBusy(t *testing.T) {
	if got := keptAfter(t, "t", "another", 0); got != 2 {
		t.Fatalf("on a quiet host, %d of 2 kept events land", got)
	}
	var wrong error
	if got := keptAfter(t, "t", "another", maxWatchedKeys); got != 2 {
		wrong = fmt.Errorf("%d of 2 kept events land", got)
	}
	testkit.KnownBug(t, 342, wrong)
}

package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// keptAfter keeps two renews of t's sandbox s, with no ids in the log. The host's next journal lands a renew with an id.
// It returns how many kept events land after the loss of their epoch.
func keptAfter(t *testing.T, tenant, sandbox string, allKeyed bool) uint64 {
	r := newRig(t)
	h := r.enrol("h")
	saved := r.now.Wall
	goBack := r.damaged(func() { h.send(saved, saved) })
	h.send(saved, saved+1, saved+2)
	r.settle()
	kept := r.follower.applied.Producer(h.id).Runs.Tip()
	for _, e := range r.log {
		e.AllKeyed = e.AllKeyed && allKeyed
	}
	goBack(true)

	next := r.connect(newHello("h", "next"))
	var events event.Builder
	events.Add(&event.Event{Type: event.Renew, ID: "fresh", Tenant: tenant, Sandbox: sandbox, Time: r.now.Wall})
	next.sendAll(&events)
	r.check(r.declareLost(h))
	r.run(time.Second)
	return uint64(r.follower.applied.Landed("h")[kept].Count())
}

// Release 0.2 landed them, so they may have local ids.
func TestP1KeptEventsLandThoughAnotherTenantHasASandboxOfTheirName(t *testing.T) {
	if got := keptAfter(t, "another", "s", false); got != 2 {
		t.Errorf("%d of 2 kept events land", got)
	}
	if got := keptAfter(t, "t", "another", false); got != 2 {
		t.Errorf("after another sandbox's event, %d of 2 kept events land", got)
	}
	if got := keptAfter(t, "t", "s", false); got != 0 {
		t.Errorf("%d kept events land after what may be a retry of one", got)
	}
}

// A search has room for one batch's keys, and the host's next journal lands far more. The last may be a retry.
func TestP1KeptEventsLandThoughTheirHostHasBeenBusy(t *testing.T) {
	const kept, busy = 6, 1000
	for retried := range event.Time(kept + 1) {
		r := newRig(t)
		h := r.enrol("h")
		saved := r.now.Wall
		goBack := r.damaged(func() { h.send(saved, saved) })
		for i := event.Time(0); i < kept; i += 2 {
			h.send(saved, saved+1+i, saved+2+i)
			r.settle()
		}
		run := r.follower.applied.Producer(h.id).Runs.Tip()
		goBack(true)
		r.leader.term.salvager.MostKeys = 1

		next := r.connect(newHello("h", "next"))
		var events event.Builder
		for i := range event.Time(busy) {
			events.Add(&event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: r.now.Wall + i})
		}
		events.Add(&event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: r.now.Wall + busy, ReportedTime: saved + 1 + retried})
		next.sendAll(&events)
		r.check(r.declareLost(h))
		r.run(5 * time.Second)
		if got := r.follower.applied.Landed("h")[run].Count(); got != event.Seq(retried) {
			t.Errorf("%d kept events land, and %d come before any that was retried", got, retried)
		}
	}
}

// sendAll lands a journal's first events.
func (h *host) sendAll(events *event.Builder) {
	h.up(&wire.Up{Batch: &wire.Batch{
		FirstSeq: 1, Count: uint32(events.Len()), SumBefore: uint64(h.sum), Sum: uint64(h.sum.After(1, events.Fingerprints(nil))),
		Block: block.Append(nil, &events.Columns), Bound: int64(h.rig.now.Wall),
	}})
	h.rig.settle()
	h.wantLanded(event.Seq(events.Len()))
}

func TestP1KeptEventsWithNoIDsLandThoughTheirSandboxHasRenewed(t *testing.T) {
	if got := keptAfter(t, "t", "s", true); got != 2 {
		t.Errorf("%d of 2 kept events land", got)
	}
}

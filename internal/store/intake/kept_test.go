package intake

import (
	"errors"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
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

// While the survivor is away, another leader takes numbered blocks from the host's next journal. The second may be a retry.
func TestBug5442KeptEventsAreComparedWithNumberedNewcomers(t *testing.T) {
	for retry, want := range map[bool]event.Seq{false: 2, true: 1} {
		r := newRig(t)
		r.check(r.ask(func(done func(error), now clock.Now) { r.leader.Upgrade(cell.FourthLevel, done, now) }))
		h := r.enrol("h")
		saved := r.now.Wall
		goBack := r.damaged(func() { h.send(saved, saved) })
		h.send(saved, saved+1, saved+2)
		r.settle()
		run := r.follower.applied.Producer(h.id).Runs.Tip()
		goBack(true)
		kept := r.parts
		r.parts = nil
		r.failOver()
		r.run(10 * time.Second)

		next := &numberer{host: r.connect(newHello("h", "next"))}
		r.settle()
		next.checker = NewChecker(next.id, r.id.Window)
		next.land(next.next())
		r.settle()
		e := event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: r.now.Wall}
		if retry {
			e.ReportedTime = saved + 2
		}
		var events event.Builder
		events.Add(&e)
		next.land(&wire.Batch{
			FirstSeq: 2, Count: 1, SumBefore: uint64(next.sum), Sum: uint64(next.sum.After(2, events.Fingerprints(nil))),
			Block: testkit.Must(next.Append(nil, 2, &events.Columns)), Bound: int64(r.now.Wall),
		})
		r.settle()
		next.wantLanded(2)

		r.parts, kept.next = kept, 0
		r.failOver()
		r.run(10 * time.Second)
		r.check(r.declareLost(h))
		r.run(time.Second)
		if got := r.follower.applied.Landed("h")[run].Count(); got != want {
			t.Errorf("with a retry %v, %d kept events land, not %d", retry, got, want)
		}
	}
}

// The damaged entry defines one sandbox. The next, which is intact, defines another and has its only event.
func TestBug5440AnIntactEventOutlivesTheDefinitionOfAnotherSandbox(t *testing.T) {
	r, n := numberingRig(t)
	goBack := r.damaged(func() { n.sandbox = "damaged"; n.land(n.next()) })
	n.sandbox = "intact"
	n.land(n.next())
	r.settle()
	run := r.follower.applied.Producer(n.id).Runs.Tip()
	goBack(true)
	r.check(r.declareLost(n.host))
	r.run(5 * time.Second)
	if !r.follower.applied.Landed("h")[run].Has(3) {
		t.Error("the intact event is lost with its host")
	}
}

// The damage takes a definition and its repeat.
func TestBug5440AnIntactEventOutlivesLongDamage(t *testing.T) {
	const damagedBlocks = 100
	r, n := numberingRig(t)
	goBack := r.damaged(func() {
		n.sandbox = "damaged"
		for range damagedBlocks {
			n.land(n.next())
			r.settle()
		}
	})
	n.sandbox = "intact"
	n.land(n.next())
	r.settle()
	run := r.follower.applied.Producer(n.id).Runs.Tip()
	goBack(true)
	r.check(r.declareLost(n.host))
	r.run(5 * time.Second)
	var wrong error
	if !r.follower.applied.Landed("h")[run].Has(damagedBlocks + 2) {
		wrong = errors.New("the intact event is lost with its host")
	}
	testkit.KnownBug(t, 5440, wrong)
}

package intake

import (
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// numberer is a host that numbers every batch, whatever it is told.
type numberer struct {
	*host
	generation.Encoder
	checker Checker
}

func (r *rig) enrolNumberer() *numberer {
	n := &numberer{host: r.enrol("h")}
	n.checker = NewChecker(n.id, r.id.Window)
	return n
}

// numberingRig has a host that has landed one numbered event.
func numberingRig(t *testing.T) (*rig, *numberer) {
	r := newRig(t)
	r.check(r.ask(func(done func(error), now clock.Now) { r.leader.Upgrade(cell.FourthLevel, done, now) }))
	n := r.enrolNumberer()
	n.land(n.next())
	r.settle()
	n.wantLanded(1)
	return r, n
}

func (n *numberer) next() *wire.Batch {
	b := n.batch(event.Unset, n.rig.now.Wall)
	var events event.Columns
	n.rig.check(block.Decode(b.Block, &events))
	b.Block = testkit.Must(n.Append(nil, event.Seq(b.FirstSeq), &events))
	return b
}

func (n *numberer) land(b *wire.Batch) {
	n.rig.leader.Receive(n.session, n.checker.Check(&wire.Up{Batch: b}), n.rig.now)
}

// swapLeaders has the follower lead, with no restart.
func (r *rig) swapLeaders() {
	r.leader.Follow("", r.now)
	r.leader, r.follower, r.term = r.follower, r.leader, r.term+1
	r.leader.Lead(r.term, r.now)
}

// resume connects the host again, and goes on with its generation.
func (n *numberer) resume() {
	r := n.rig
	n.host = r.connect(n.again())
	n.Resume(generation.Mark{Bytes: n.welcome.DefinedBytes, CRC: n.welcome.DefinedCrc})
	n.checker = NewChecker(n.id, r.id.Window)
	n.checker.Resume(n.session)
}

func (r *rig) lookback() uint64 { return r.log[len(r.log)-1].Lookback }

func TestNoBlockIsNumberedBelowLevel4(t *testing.T) {
	r := newRig(t)
	r.check(r.ask(func(done func(error), now clock.Now) { r.leader.Upgrade(cell.ThirdLevel, done, now) }))
	n := r.enrolNumberer()
	if n.last.GenerationMs != 0 {
		t.Error("the host is told to number its sandboxes")
	}
	n.land(n.next())
	n.wantRefusal(wire.RefusalKind_REFUSAL_BAD_BATCH)
}

func TestAnUnsoundNumberedBatchIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*wire.Batch){
		"checksum":    func(b *wire.Batch) { b.Sum++ },
		"count":       func(b *wire.Batch) { b.Count++ },
		"cut short":   func(b *wire.Batch) { b.Block = b.Block[:len(b.Block)-1] },
		"definitions": func(b *wire.Batch) { b.Block[3]++ },
	} {
		t.Run(name, func(t *testing.T) {
			_, n := numberingRig(t)
			b := n.next()
			spoil(b)
			n.land(b)
			n.wantRefusal(wire.RefusalKind_REFUSAL_BAD_BATCH)
			n.wantLanded(1)
		})
	}
}

func TestAFollowerThatComesToLeadKnowsTheGeneration(t *testing.T) {
	r, n := numberingRig(t)
	r.swapLeaders()
	n.resume()
	b := n.next()
	n.land(b)
	if r.settle(); generation.Begins(b.Block) || r.lookback() == 0 {
		t.Errorf("the generation has not gone on: the lookback is %d", r.lookback())
	}
	n.wantLanded(2)
}

// The session's own checker has seen nothing amiss, so only the ledger can tell.
func TestABlockIsRefusedIfAnotherSessionHasBegunAGeneration(t *testing.T) {
	r, n := numberingRig(t)
	other := &numberer{host: r.connect(n.again()), checker: NewChecker(n.id, r.id.Window)}
	var events event.Builder
	events.Add(&event.Event{Type: event.Renew, Tenant: "other", Sandbox: "other", Time: r.now.Wall})
	n.seq, n.sum = 2, n.sum.After(2, events.Fingerprints(nil))
	other.land(&wire.Batch{FirstSeq: 2, Count: 1, SumBefore: uint64(other.sum), Sum: uint64(n.sum), Block: testkit.Must(other.Append(nil, 2, &events.Columns))})
	r.settle()
	n.land(n.next())
	n.wantRefusal(wire.RefusalKind_REFUSAL_RESYNC)
	n.wantLanded(2)
}

func TestAGenerationEndsWithItsLifeOrSoonAfterRoomRunsShort(t *testing.T) {
	for wait, space := range map[time.Duration]int64{longestGeneration * 5 / 4: math.MaxInt64, 2 * generationSlack: testReserve / 2} {
		r, n := numberingRig(t)
		r.space = space
		for end := r.now.Boot + wait; r.now.Boot < end; r.run(time.Second) {
			n.send(r.now.Wall)
		}
		if r.lookback() != 0 || (n.last.GenerationMs == 0) != (space < testReserve) {
			t.Errorf("after %v the lookback is %d, and hosts are told of generations of %d ms", wait, r.lookback(), n.last.GenerationMs)
		}
		r.space = math.MaxInt64
		n.land(n.next())
		n.wantRefusal(wire.RefusalKind_REFUSAL_RESYNC)
		if w := r.connect(n.again()).welcome; w.DefinedBytes != 0 {
			t.Errorf("the welcome offers %d bytes of definitions", w.DefinedBytes)
		}
	}
}

// A recovery that is given the bills states its life again, as a request. Those follow the entry's batches.
func TestBug6031ALifeThatIsStatedAgainKeepsTheLookbackOfItsEntry(t *testing.T) {
	r, n := numberingRig(t)
	n.land(n.next())
	again := controlling(&wire.Control{Change: &wire.Control_BeginLife{BeginLife: &wire.Life{Id: r.id.Life}}})
	r.check(r.ask(func(done func(error), now clock.Now) { r.leader.change(again, done, now) }))
	at := slices.IndexFunc(r.log, func(e *wire.Entry) bool { return len(e.Batches) > 0 && len(e.Controls) > 0 })
	if at < 0 || r.log[at].Lookback == 0 {
		t.Fatalf("entry %d has the block and the life, and no lookback", at+1)
	}
}

// A message can come by two paths, so one may be checked twice or too early.
func TestCheckingASmallMessageOutOfOrderChangesNothing(t *testing.T) {
	r, n := numberingRig(t)
	second := n.next()
	n.Begin()
	var events event.Builder
	events.Add(&event.Event{Type: event.Renew, Tenant: "other", Sandbox: "other", Time: r.now.Wall})
	third := &wire.Batch{FirstSeq: 3, Count: 1, SumBefore: second.Sum, Sum: uint64(n.sum.After(3, events.Fingerprints(nil))), Block: testkit.Must(n.Append(nil, 3, &events.Columns))}
	for i, b := range []*wire.Batch{third, second, third} {
		m, ok := n.checker.CheckSmall(&wire.Up{Batch: b})
		if !ok {
			t.Fatalf("message %d needs a second check", i)
		}
		if i > 0 {
			n.checker.Pass(m)
			r.leader.Receive(n.session, m, r.now)
		}
	}
	r.settle()
	n.wantLanded(3)
}

func TestBug6000ARegistrationThatIsNotYetAppliedPinsItsLookback(t *testing.T) {
	r, n := numberingRig(t)
	defined := r.index
	r.run(10 * time.Second)
	at := cell.Cursor{Index: r.index + 1}
	n.land(n.next())
	r.settle()
	pins, first := r.follower.Pins(), at.Index
	r.check(r.ask(func(done func(error), now clock.Now) { r.leader.SetReader("biller", at, done, now) }))
	for _, e := range r.log {
		first = min(first, pins(testkit.Must(proto.Marshal(e))))
	}
	if first > defined {
		t.Errorf("a reader at entry %d needs entry %d, and pins the entries from %d", at.Index, defined, first)
	}
}

func TestBug6001ALookbackReachesOnlyToGenerationsThatCanGoOn(t *testing.T) {
	r, n := numberingRig(t)
	r.run(10 * time.Second)
	before := r.index
	n.Begin()
	for range 2 {
		n.land(n.next())
		r.settle()
	}
	if n.wantLanded(3); r.lookback() == 0 || r.index-r.lookback() <= before {
		t.Errorf("a generation began after entry %d, and entry %d looks back by %d", before, r.index, r.lookback())
	}
	n.retire()
	if r.run(2 * time.Second); r.lookback() != 0 {
		t.Errorf("the host has left, and the lookback is %d", r.lookback())
	}
}

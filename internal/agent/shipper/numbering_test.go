package shipper

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// numberingWorld has a host that has landed one numbered block.
func numberingWorld(t *testing.T) (*world, *machine) {
	w, m := newTrackedWorld(t, 1)
	m.s.opt.OnFault = func(err error) { t.Error(err) }
	m.save(2)
	w.run(time.Second)
	w.wantNumbered("begins")
	return w, m
}

// wantNumbered describes each numbered block that has landed since the last call.
func (w *world) wantNumbered(want string) {
	w.t.Helper()
	var got []string
	for _, data := range w.store.numbered {
		got = append(got, map[bool]string{true: "begins", false: "continues"}[generation.Begins(data)])
	}
	if w.store.numbered = nil; strings.Join(got, ", ") != want {
		w.t.Fatalf("the numbered blocks are %q, want %q", got, want)
	}
	w.wantAllLanded()
}

func TestAGenerationGoesOnUnderANewLeaderThoughABlockWasLost(t *testing.T) {
	w, m := numberingWorld(t)
	m.save(2)
	for len(m.s.inFlight) == 0 {
		w.elapsed += LiveEvery
		_, _, err := m.s.Next(m.now()) // and the message is lost
		testkit.Check(t, err)
	}
	w.store.core.Lead(w.store.id.Life, w.store.clock())
	m.save(2)
	w.run(time.Second)
	w.wantNumbered("continues")
}

func TestALeaderThatHasRestartedAsksForANewGeneration(t *testing.T) {
	w, m := numberingWorld(t)
	m.hangUp()
	w.store.restore(w.store.survivor())
	m.save(2)
	w.run(time.Second)
	w.wantNumbered("begins")
}

func TestTheEventsAroundARestartGoInAnOrdinaryBlock(t *testing.T) {
	w, m := numberingWorld(t)
	m.save(2)
	m.reboot()
	m.save(2)
	w.run(time.Second)
	w.wantNumbered("")
	m.save(2)
	w.run(time.Second)
	w.wantNumbered("begins")
	if m.s.numbering.refused != 0 {
		t.Error("the store had to refuse a block")
	}
}

func TestBacklogGoesInOrdinaryBlocksAndLeavesTheGenerationOpen(t *testing.T) {
	w, m := numberingWorld(t)
	m.cut = true
	m.save(2)
	w.run(BacklogAge + time.Second)
	m.cut = false
	w.run(time.Second)
	w.wantNumbered("")
	m.save(2)
	w.run(time.Second)
	w.wantNumbered("continues")
}

func TestAHostEndsItsGenerationsBeforeTheLeaderDoes(t *testing.T) {
	w, m := numberingWorld(t)
	for range 400 {
		m.save(1)
		w.run(time.Second)
	}
	begun := 0
	for _, data := range w.store.numbered {
		if generation.Begins(data) {
			begun++
		}
	}
	if len(w.store.numbered) != 400 || begun < 3 || begun > 4 || m.s.numbering.refused != 0 {
		t.Errorf("%d numbered blocks begin %d generations, and those up to seq %d were refused", len(w.store.numbered), begun, m.s.numbering.refused)
	}
}

func TestEventsThatWereRefusedGoAgainInAnOrdinaryBlock(t *testing.T) {
	w, m := numberingWorld(t)
	w.store.reserve = 16 // so every batch must land in parts
	m.save(2)
	w.run(time.Second)
	w.wantNumbered("")
	if m.s.numbering.refused != 4 {
		t.Errorf("the events up to seq %d were refused", m.s.numbering.refused)
	}
}

// Otherwise the newest events could be refused on every connection, and take the queued batches with them.
func TestBug3800NothingIsNumberedUntilRefusedEventsHaveLanded(t *testing.T) {
	var n Numbering
	hear := func(landed uint64) { n.Hear(&wire.Down{Standing: &wire.Standing{Seq: landed}, GenerationMs: 1000}) }
	numbers := func(seq uint64) bool {
		b := &wire.Batch{FirstSeq: seq, Count: 1}
		testkit.Check(t, n.Number(b, eventtest.Columns([]event.Event{{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: start}}), event.Unset, 0))
		return generation.Is(b.Block)
	}
	if hear(0); !numbers(5) {
		t.Fatal("it numbers nothing")
	}
	n.Hear(&wire.Down{Refusal: &wire.Refusal{Kind: wire.RefusalKind_REFUSAL_RESYNC}})
	if hear(4); numbers(6) {
		t.Error("it numbers a later event while the refused one has yet to land")
	}
	if hear(5); !numbers(7) {
		t.Error("it does not number again")
	}
}

func TestABlockThatNumberingWouldEnlargeStaysAsItIs(t *testing.T) {
	events := make([]event.Event, 200)
	for i := range events {
		events[i] = event.Event{ID: fmt.Sprintf("a-long-prefix-that-compresses-%04d", i), Type: event.Renew, Tenant: "t", Sandbox: "s", Time: start}
	}
	var n Numbering
	n.Hear(&wire.Down{Standing: new(wire.Standing), GenerationMs: 1000})
	b := &wire.Batch{FirstSeq: 1, Count: uint32(len(events)), Block: block.Append(nil, eventtest.Columns(events))}
	if testkit.Check(t, n.Number(b, nil, event.Unset, 0)); generation.Is(b.Block) {
		t.Errorf("it takes %d bytes, numbered", len(b.Block))
	}
}

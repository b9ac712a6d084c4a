package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/clue"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP1ABatchThatIsSplitKeepsItsClues(t *testing.T) {
	r := newRig(t)
	h, times := r.enrol("a"), make([]event.Time, 500)
	var given clue.Set
	for i := range times {
		times[i] = t0 + event.Time(1000*i+i*7919%50_000)
		given.Keys = append(given.Keys, clue.Key{Seq: event.Seq(i + 1), Hash: uint64(i + 1)})
	}
	checker, whole := NewChecker(h.id, time.Second), h.batch(at(time.Second), times...)
	checker.Reserve, whole.Clues = int64(len(whole.Block)), given.Wire(1, len(times))
	r.leader.Receive(h.session, checker.Check(&wire.Up{Batch: whole}), r.now)
	r.run(flow.UsualBoundsEvery)
	e := r.log[len(r.log)-1]
	if len(e.Batches) < 10 {
		t.Fatalf("it has %d parts", len(e.Batches))
	}
	for _, b := range e.Batches {
		got := testkit.Must(clue.In(e, h.id, event.Seq(b.FirstSeq), int(b.Count)))
		if len(got.Keys) != int(b.Count) || got.Keys[0].Hash != b.FirstSeq {
			t.Errorf("the %d events from %d on have %v", b.Count, b.FirstSeq, got)
		}
	}
}

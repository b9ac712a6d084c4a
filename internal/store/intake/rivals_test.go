package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/checked"
	"github.com/larchpoint/plimsoll/internal/store/enrol"
)

func watching(hosts ...string) *rivalry {
	r := newRivalry()
	for _, host := range hosts {
		r.watches[host] = &watch{keys: map[event.Epoch]map[uint64]event.Seq{}}
	}
	return &r
}

func TestP1EventsAreStillComparedAfterManyRefusals(t *testing.T) {
	r, renew, meter := watching("h"), []checked.Key{{Hash: 1, Seq: 1}}, []checked.Key{{Hash: 2, Seq: 2}}
	r.note(event.Producer{Host: "h", Epoch: 1}, append(renew, meter...))
	for i := range 2 * enrol.FreeEpochs {
		if err := r.compare("h", renew, extent{1: 0}); err == nil {
			t.Fatalf("repeat %d gets %v", i+1, err)
		}
	}
	if r.compare("h", meter, extent{1: 1}) == nil || r.compare("h", meter, extent{1: 2}) != nil {
		t.Error("a meter must be refused just until its journal has read the first try")
	}
}

func TestTheLargestWatchMakesWay(t *testing.T) {
	r := watching("small", "large")
	r.note(event.Producer{Host: "large", Epoch: 1}, make([]checked.Key, maxWatchedKeys))
	r.note(event.Producer{Host: "small", Epoch: 1}, make([]checked.Key, 1))
	if r.watches["large"] != nil || r.watches["small"] == nil || r.size != 1 {
		t.Errorf("%d watches have %d keys", len(r.watches), r.size)
	}
}

func TestP1EachPartOfASplitBatchSaysWhatItsJournalHasRead(t *testing.T) {
	h := newRig(t).enrol("h")
	b := h.batch(t0, at(time.Second), at(time.Hour))
	b.Recalled = []*wire.EpochLanded{{Epoch: 2, Seq: 7}}
	checker := NewChecker(h.id, time.Second)
	checker.Retain = time.Minute
	m := checker.Check(&wire.Up{Batch: b})
	if m.err != nil || len(m.parts) != 2 {
		t.Fatalf("%d parts, and %v", len(m.parts), m.err)
	}
	for _, part := range m.parts {
		if got := extentOf(part.Recalled); got[2] != 7 {
			t.Errorf("the part at seq %d has read %v", part.FirstSeq, got)
		}
	}
}

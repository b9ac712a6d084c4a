package transcript

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

func encoded(highest event.Time) billing.Batch {
	return billing.Batch{
		Cell: 1, Producer: event.Producer{Host: "h", Epoch: 2}, FirstSeq: 3, Level: 3, Highest: highest,
		Encoded: reader.Encoded{Block: make([]byte, 100), Events: 4},
	}
}

func TestARecorderThatOverflowsBeginsAgainAfterAllThatItHasSeen(t *testing.T) {
	r, newFile := NewRecorder(1, 10, 250, PageBytes), func() int64 { return 7 }
	r.Add([]billing.Batch{encoded(30), encoded(20), encoded(20)})
	r.Add([]billing.Batch{encoded(40)})
	if _, whole := r.Flush(30, newFile); whole {
		t.Error("it claims an event that it has dropped")
	}
	if cut, whole := r.Flush(31, newFile); !whole || !reflect.DeepEqual(cut.Stretches[0].Files, []File{{7, 1, 40}}) {
		t.Error(cut.Stretches, whole)
	}
}

func TestARecorderGoesOnFromAnotherOnlyWithNoGapAndInTheSameLives(t *testing.T) {
	left := &Progress{From: 10, Lives: []uint64{1, 0}, Stretch: Stretch{Recorder: 2, Through: 32, Files: []File{{5, 1, 33}}}}
	for pages, want := range map[event.Time]bool{3: true, 4: true, 5: false} {
		r := NewRecorder(1, 10, 2*PageBytes+PageBytes/2, PageBytes)
		for n := range pages {
			batch := encoded(30 + n)
			batch.Encoded.Block = make([]byte, PageBytes)
			r.Add([]billing.Batch{batch})
		}
		r.Inherit(left)
		if cut, whole := r.Flush(10, func() int64 { return 7 }); whole != want || whole && !reflect.DeepEqual(cut.Stretches[0], left.Stretch) {
			t.Errorf("with the last two of %d pages, it has %v; whether that is all: %v", pages, cut.Stretches, whole)
		}
		r.Reach(40, []uint64{2, 1})
		if _, whole := r.Flush(10, nil); whole {
			t.Error("it goes on from the events of a cell's earlier life")
		}
	}
}

func FuzzReadBatches(f *testing.F) {
	f.Add(AppendBatch(nil, new(encoded(0))))
	f.Fuzz(func(t *testing.T, content []byte) {
		batches, err := ReadBatches(content, 2)
		if err != nil {
			return
		}
		var written []byte
		for i := range batches {
			written = AppendBatch(written, &batches[i])
		}
		if again, err := ReadBatches(written, 2); err != nil || !reflect.DeepEqual(again, batches) {
			t.Errorf("%+v came back as %+v: %v", batches, again, err)
		}
	})
}

func TestAFoldedBatchIsCopiedWithoutItsIDs(t *testing.T) {
	e := event.Event{ID: "a long id, which no bill needs", Type: event.Claim, Tenant: "t", Sandbox: "s", Time: 1}
	batches := []billing.Batch{{FirstSeq: 1, Encoded: reader.Encoded{Block: block.Append(nil, eventtest.Columns([]event.Event{e})), Events: 1}}}
	testkit.Must(billing.New(billing.Options{Cells: 1, Window: time.Hour, MaxBytes: 1 << 20}, 1).Folder().Fold(batches, 1))
	copied := testkit.Must(ReadBatches(AppendBatch(nil, &batches[0]), 1))
	e.ID = ""
	if want := block.Append(nil, eventtest.Columns([]event.Event{e})); !bytes.Equal(copied[0].Encoded.Block, want) {
		t.Errorf("got %q, want %q", copied[0].Encoded.Block, want)
	}
}

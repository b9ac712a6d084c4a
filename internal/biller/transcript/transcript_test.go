package transcript

import (
	"bytes"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// grid has windows of 100 µs, each of which is one leg.
var grid = fold.NewGrid(100*time.Microsecond, 0, 0)

func abridged(highest event.Time, bytes int) billing.Batch {
	return billing.Batch{
		Cell: 1, Producer: event.Producer{Host: "h", Epoch: 2}, FirstSeq: 3, Level: 3, Highest: highest,
		Abridged: make([]byte, bytes), Encoded: reader.Encoded{Events: 4},
	}
}

func newFile() int64 { return 7 }

func TestARecorderThatOverflowsBeginsAgainAfterAllThatItHasSeen(t *testing.T) {
	for _, leads := range []bool{false, true} {
		r := NewRecorder(1, grid, 10, 250, PageBytes)
		if leads {
			r.Lead(nil)
		}
		r.Add([]billing.Batch{abridged(30, 100), abridged(20, 100), abridged(20, 100)})
		r.Add([]billing.Batch{abridged(140, 100)})
		if _, whole := r.Flush(30, math.MaxInt, newFile); whole {
			t.Error("it claims an event that it has dropped")
		}
		if _, whole := r.Flush(31, math.MaxInt, newFile); whole {
			t.Error("it claims events that may link to one that it has dropped")
		}
		r.SkipTo(100)
		if cut, whole := r.Flush(100, math.MaxInt, newFile); !whole || !reflect.DeepEqual(cut.Stretches[0].Files, []File{{7, 1, 199}}) {
			t.Error(cut.Stretches, whole)
		}
	}
}

func TestARecorderGoesOnFromAnotherOnlyWithNoGapAndInTheSameLives(t *testing.T) {
	left := &Progress{From: 10, Lives: []uint64{1, 0}, Stretch: Stretch{Recorder: 2, Through: 32, Files: []File{{5, 1, 33}}}}
	for pages, want := range map[event.Time]bool{3: true, 4: true, 5: false} {
		r := NewRecorder(1, grid, 10, 2*PageBytes+PageBytes/2, PageBytes)
		for n := range pages {
			r.Add([]billing.Batch{abridged(30+n, PageBytes)})
		}
		r.Lead(left)
		if cut, whole := r.Flush(10, math.MaxInt, newFile); whole != want || whole && !reflect.DeepEqual(cut.Stretches[0], left.Stretch) {
			t.Errorf("with the last two of %d pages, it has %v; whether that is all: %v", pages, cut.Stretches, whole)
		}
		r.Supply(newFile)
		if _, progress := r.Pour(PageBytes); progress != nil && progress.From < grid.Length {
			t.Error("it offers a successor events that link to another's")
		}
		r.Reach(40, []uint64{2, 1})
		if _, whole := r.Flush(10, math.MaxInt, newFile); whole {
			t.Error("it goes on from the events of a cell's earlier life")
		}
	}
}

func TestAStandbyDoesNotGoOnFromALeaderThatBeganLaterInTheWindow(t *testing.T) {
	r := NewRecorder(1, grid, 10, 0, PageBytes)
	r.Add([]billing.Batch{abridged(25, 100)})
	r.Lead(&Progress{From: 20, Stretch: Stretch{Recorder: 2, Through: 32}})
	if _, whole := r.Flush(20, math.MaxInt, newFile); whole {
		t.Error("its events may link to some that neither has")
	}
	if since := r.Since(); since != 100 {
		t.Errorf("it claims the events since %d, so no save would be planned before the close", since)
	}
}

func TestASavedBookKeepsOnlyTheFilesOfItsWindow(t *testing.T) {
	r, number := NewRecorder(1, grid, 100, 2*PageBytes, PageBytes), int64(0)
	next := func() int64 { number++; return number }
	for at := event.Time(100); at < 300; at += 5 {
		r.Supply(next)
		r.Add([]billing.Batch{abridged(at, 100)})
		r.Pour(PageBytes)
	}
	cut, _ := r.Flush(100, math.MaxInt, next)
	for saved, want := range map[event.Time][]int64{199: {1, 2}, 200: {2}, 299: {2}, 300: nil} {
		if got := Numbers(Since(cut.Stretches, saved)...); !reflect.DeepEqual(got, want) {
			t.Errorf("a book of %d keeps %v", saved, got)
		}
	}
}

func FuzzReadPage(f *testing.F) {
	f.Add(appendAbridged(appendReached(nil, 5), new(abridged(0, 100))))
	f.Add(AppendBatch(nil, &billing.Batch{Cutoff: 5, Encoded: reader.Encoded{Block: make([]byte, 100), Events: 4}}))
	f.Fuzz(func(t *testing.T, content []byte) {
		page, err := ReadPage(content, 2)
		if err != nil {
			return
		}
		written := appendReached(nil, page.Reached)
		for i := range page.Batches {
			if b := &page.Batches[i]; b.Abridged == nil {
				written = AppendBatch(written, b)
			} else {
				written, b.Cutoff = appendAbridged(written, b), event.Unset
			}
		}
		if again, err := ReadPage(written, 2); err != nil || !reflect.DeepEqual(again, page) {
			t.Errorf("%+v came back as %+v: %v", page, again, err)
		}
	})
}

func TestAFoldedBatchIsCopiedWithoutItsIDs(t *testing.T) {
	e := event.Event{ID: "a long id, which no bill needs", Type: event.Claim, Tenant: "t", Sandbox: "s", Time: 1}
	batches := []billing.Batch{{FirstSeq: 1, Encoded: reader.Encoded{Block: block.Append(nil, eventtest.Columns([]event.Event{e})), Events: 1}}}
	testkit.Must(billing.New(billing.Options{Cells: 1, Window: time.Hour, MaxBytes: 1 << 20}, 1).Folder().Fold(batches, 1))
	copied := testkit.Must(ReadPage(AppendBatch(nil, &batches[0]), 1)).Batches
	e.ID = ""
	if want := block.Append(nil, eventtest.Columns([]event.Event{e})); !bytes.Equal(copied[0].Encoded.Block, want) {
		t.Errorf("got %q, want %q", copied[0].Encoded.Block, want)
	}
}

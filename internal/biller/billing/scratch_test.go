package billing

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
)

// Each round ends by clearing its worker's scratch space, whatever it has used of that.
func TestALargeRoundLeavesNoScratchSpaceToClear(t *testing.T) {
	const large = 100_000
	b := New(Options{Cells: 1, Window: time.Hour}, 1)
	_ = b.work(b.newRound(&fold.Slice{}, b.totals, party{}), 1, 0, func(w *worker, _ int) error {
		w.parts, w.pending, w.arrivals = make([][]byte, large), make([]pendingRecord, large), make([]fold.Arrival, large)
		return nil
	})
	if w := b.workers[0]; cap(w.parts)+cap(w.pending)+cap(w.arrivals) > large/10 {
		t.Errorf("every later round would clear %d parts, %d records and %d arrivals", cap(w.parts), cap(w.pending), cap(w.arrivals))
	}
}

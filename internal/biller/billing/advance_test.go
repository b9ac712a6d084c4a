package billing_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Each sandbox has its own dimensions, and lives for one beat.
func TestABusyWindowsEndLeavesOneShortSliceAndNoSweep(t *testing.T) {
	const window, beat, lag, perBeat = 30 * time.Second, 50 * time.Millisecond, 300 * time.Millisecond, 20
	book := billing.New(billing.Options{Cells: 1, Window: window, MaxBytes: 1 << 30, CutEvents: 200, Pages: new(memdb.DB)}, 1)
	folder, start, seq := book.Folder(), billingtest.Start, event.Seq(1)
	slices, sweeps := 0, 0
	for n, next := 0, start; next < start.Add(2*window); n++ {
		now := start.Add(time.Duration(n) * beat)
		var b event.Builder
		for i := n * perBeat; i < (n+1)*perBeat; i++ {
			b.Add(&event.Event{Type: event.Claim, Tenant: "t", Sandbox: fmt.Sprint(i), Time: now, Dimensions: []event.Label{{Name: "n", Text: fmt.Sprint(i)}}})
			b.Add(&event.Event{Type: event.Reap, Tenant: "t", Sandbox: fmt.Sprint(i - perBeat), Time: now})
		}
		testkit.Must(folder.Fold([]billing.Batch{{Producer: event.Producer{Host: "h", Epoch: 1}, FirstSeq: seq, Columns: &b.Columns}}, now.Add(-lag)))
		seq += event.Seq(b.Len())
		folder.CutIfDue(now, false)
		slice := folder.Seal(next, now.Add(-lag))
		if slice == nil {
			continue
		}
		sets := book.Sets.Len()
		testkit.Check(t, book.Advance(slice))
		if slices++; book.Sets.Len() < sets {
			if sweeps++; next != next.Window(window) {
				t.Errorf("the sets were swept after the slice from %v", next)
			}
		}
		if next = slice.End; next == next.Window(window) {
			testkit.Must(book.Close())
			if length := slice.End.Sub(slice.Start); length > 450*time.Millisecond {
				t.Errorf("a window's last slice is %v long", length)
			}
		}
	}
	if slices > 2*7 || sweeps == 0 {
		t.Errorf("two windows took %d slices and %d sweeps", slices, sweeps)
	}
}

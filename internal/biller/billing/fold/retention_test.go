package fold

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A worker's scratch space for shapes is as long as its largest batch, and a smaller batch overwrites only the start.
func TestBug1021ALargeBatchKeepsNoBilledSliceInMemory(t *testing.T) {
	grid, start := NewGrid(time.Second, 0, 0), event.Time(1e15)
	f := New(Config{Cells: 1, Grid: &grid, Names: new(ident.Names), Budget: &memory.Budget{MaxBytes: 1 << 30}, Billed: new(atomic.Int64)}, start)
	var billed []weak.Pointer[byte]
	for i, events := range []int{100, 10} {
		var b event.Builder
		for n := range events {
			b.Add(&event.Event{Type: event.Renew, Tenant: "t", Sandbox: fmt.Sprint(n), Time: start, Values: []event.Value{{Name: "tokens", Amount: 1}}})
		}
		testkit.Must(f.Fold([]Batch{{Producer: event.Producer{Host: fmt.Sprint(i), Epoch: 1}, FirstSeq: 1, Columns: &b.Columns}}, start))
		slice := f.Seal(start, start.Add(time.Second))
		testkit.Check(t, slice.Sort(f.config.Pool, 1<<30))
		slice.Release()
		start, billed = slice.End, append(billed, weak.Make(&slice.Segments[0].data[0]))
	}
	runtime.GC()
	if billed[0].Value() != nil {
		t.Error("the first slice is still in memory")
	}
	runtime.KeepAlive(f)
}

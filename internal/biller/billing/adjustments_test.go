package billing_test

import (
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Each tenant's claim is reported hundreds of windows late.
func TestBug5105AWindowsAdjustmentsNeedNotFitInMemory(t *testing.T) {
	const tenants, missed, maxBytes = 1000, 300, 8 << 20
	dir, now, before := t.TempDir(), billingtest.Start.Add(missed*time.Second), liveBytes()
	book := billing.New(billing.Options{
		Cells: 1, Window: time.Second, MaxBytes: maxBytes, MaxDormant: tenants, Pages: new(memdb.DB),
		Scratch: func() (billing.Scratch, error) { return os.CreateTemp(dir, "") },
	}, 1)
	defer book.Discard()
	book.Since = 1
	var claims event.Builder
	for i := range tenants {
		claims.Add(&event.Event{
			Type: event.Claim, Tenant: fmt.Sprintf("%04d", tenants-1-i), Sandbox: "s", Time: now, ReportedTime: billingtest.Start,
			Values: []event.Value{{Name: event.LeaseMS, Amount: 1e6}}, Sizes: []event.Value{{Name: "gpu", Amount: 2}}, Dimensions: []event.Label{{Name: "region", Text: "eu"}},
		})
	}
	folder := book.Folder()
	defer folder.Discard()
	testkit.Must(folder.Fold([]billing.Batch{{Producer: event.Producer{Host: "h", Epoch: 1}, FirstSeq: 1, Columns: &claims.Columns}}, now))
	testkit.Check(t, book.Advance(folder.Seal(now, now.Add(time.Second))))
	bill := testkit.Must(book.Close())
	if held := liveBytes() - before; held > 2*maxBytes {
		t.Errorf("the bill and its book hold %d MiB", held>>20)
	}

	bill.Adjustments.Drop(func(tenant string) bool { return tenant == "0999" })
	read, last := 0, map[string]event.Time{}
	for batch, err := range bill.Adjustments.Batches(256) {
		testkit.Check(t, err)
		for _, a := range batch {
			row := testkit.Must(a.RowWithLines(0, 0))
			if a.For != billingtest.Start.Add(time.Duration(read/(tenants-1))*time.Second) || last[a.Tenant] == a.For || a.Tenant >= "0999" ||
				row.RunningUS.Int64() != 1e6 || row.SizesUS["gpu"].Int64() != 2e6 || len(row.Lines) != 1 || row.Lines[0].Dimensions["region"] != "eu" {
				t.Fatalf("adjustment %d is for %v: %+v", read, a.For, row)
			}
			read, last[a.Tenant] = read+1, a.For
		}
	}
	if read != (tenants-1)*missed || len(last) != tenants-1 || bill.Adjustments.Len() != read {
		t.Errorf("%d of %d adjustments were read", read, bill.Adjustments.Len())
	}
}

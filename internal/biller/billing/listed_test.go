package billing_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Each sandbox gets one unresolved entry, however long its listing is.
func TestBug4400AListingCostsTheSameForAnyNumberOfWindows(t *testing.T) {
	if minute, hours := bytesToList(t, time.Minute), bytesToList(t, 3*time.Hour); hours > 4*minute {
		t.Errorf("three hours of unwatched time allocate %d bytes, and a minute %d", hours, minute)
	}
}

// bytesToList returns what is allocated to close a window of a second, in which a few sandboxes turn out to have been unwatched for so long.
func bytesToList(t *testing.T, unwatched time.Duration) uint64 {
	const sandboxes = 4
	now := billingtest.Start.Window(time.Second)
	var b event.Builder
	for n := range sandboxes {
		e := event.Event{Type: event.Claim, Tenant: "t", Sandbox: fmt.Sprint("s", n), Time: now, ReportedTime: now.Add(-unwatched), Tracked: true}
		e.Values = []event.Value{{Name: event.LeaseMS, Amount: 10_000}, {Name: event.MemoryMiB, Amount: 1}, {Name: event.VCPUMilli, Amount: 1}}
		b.Add(&e)
		e.Type, e.ReportedTime, e.Boot = event.Renew, event.Unset, event.Boot(strings.Repeat("b", event.BootBytes))
		b.Add(&e)
	}
	book := billing.New(billing.Options{Cells: 1, Window: time.Second, MaxBytes: 640 << 20, MaxDormant: 1 << 18, Pages: new(memdb.DB)}, 1)
	book.Since = 1
	folder := book.Folder()
	testkit.Must(folder.Fold([]billing.Batch{{Producer: event.Producer{Host: "h", Epoch: 1}, FirstSeq: 1, Columns: &b.Columns}}, now))

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	testkit.Check(t, book.Advance(folder.Seal(now, now.Add(time.Second))))
	bill := testkit.Must(book.Close())
	runtime.ReadMemStats(&after)

	if len(bill.Unresolved) != sandboxes {
		t.Fatalf("%d sandboxes were unwatched, and the bill lists %+v", sandboxes, bill.Unresolved)
	}
	for _, u := range bill.Unresolved {
		if u.Reason != billing.Unwatched || u.For != now.Add(-unwatched) || u.Detail != billing.Unwatched.Describe(unwatched.Microseconds()) {
			t.Fatalf("%v were unwatched, and the bill lists %+v", unwatched, u)
		}
	}
	return after.TotalAlloc - before.TotalAlloc
}

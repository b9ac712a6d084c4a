package billing_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A slow host, or a biller that is behind, has its renews joined in large batches. A stop that was held then comes among them.
func TestBug3500ALateStopAfterALargeLiveBatchReadsNoCell(t *testing.T) {
	const sandboxes, renews = 500, 20
	start := billingtest.Start.Window(time.Minute)
	j := billingtest.Journal{Producer: event.Producer{Host: "h", Epoch: 1}}
	for n := range sandboxes * renews {
		e := event.Event{Type: event.Renew, Tenant: "t", Sandbox: fmt.Sprint(n % sandboxes), Time: start.Add(time.Duration(n/sandboxes) * time.Second)}
		if e.Values = []event.Value{{Name: event.LeaseMS, Amount: 2000}}; n < sandboxes {
			e.Type = event.Claim
		}
		j.Events = append(j.Events, e)
	}
	j.Events = append(j.Events, event.Event{Type: event.Reap, Tenant: "t", Sandbox: "0", Time: start.Add(5500 * time.Millisecond)})
	book := billing.New(billing.Options{
		Cells: 1, Window: time.Minute, MaxBytes: 1 << 30, MaxDormant: 1 << 20, TrailBytes: 1,
		Now: func() event.Time { return start.Add(45 * time.Second) },
		Reread: func(int, event.Time, billing.Filter, func(billing.Batch) bool) error {
			return errors.New("the cell was read again")
		},
	}, 1)
	folder, renewing, late := book.Folder(), eventtest.Columns(j.Events[:sandboxes*renews]), eventtest.Columns(j.Events[sandboxes*renews:])
	testkit.Must(folder.Fold([]billing.Batch{{Producer: j.Producer, FirstSeq: 1, Columns: renewing}, {Producer: j.Producer, FirstSeq: 1 + sandboxes*renews, Columns: late}}, start))
	for sealed := start; sealed < start.Add(time.Minute); sealed = book.AsOf {
		testkit.Check(t, book.Advance(folder.Seal(sealed, start.Add(time.Minute))))
	}
	h := billingtest.History{Cells: 1, Window: time.Minute, End: start.Add(time.Minute), Journals: []billingtest.Journal{j}}
	got, want := billingtest.RowsOf(testkit.Must(book.Close()).Lines, start, h.End), h.Close(start).Rows
	if billingtest.Text(got) != billingtest.Text(want) {
		t.Errorf("got %s, want %s", billingtest.Text(got), billingtest.Text(want))
	}
}

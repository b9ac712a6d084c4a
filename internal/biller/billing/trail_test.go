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

// The Book has no trail, as after a restart. The renews are a second apart, but for a pause, which makes the first readings too short.
func TestBug5906ALateStopReadsOnlyTheEndOfALongStep(t *testing.T) {
	const renews, late = 3000, 4500 * time.Millisecond
	for pause, most := range map[time.Duration]time.Duration{0: 20 * time.Second, 100 * time.Second: 10 * time.Minute} {
		start, j := billingtest.Start.Window(time.Hour), billingtest.Journal{Producer: event.Producer{Host: "h", Epoch: 1}}
		e := event.Event{Type: event.Claim, Tenant: "t", Sandbox: "s", Time: start, Values: []event.Value{{Name: event.LeaseMS, Amount: 200_000}}}
		for n := range renews {
			j.Events = append(j.Events, e)
			if e.Type, e.Time = event.Renew, e.Time.Add(time.Second); n == renews-3 {
				e.Time = e.Time.Add(pause)
			}
		}
		end, earliest := start.Add(time.Hour), event.MaxTime
		j.Events = append(j.Events, event.Event{Type: event.Reap, Tenant: "t", Sandbox: "s", Time: end - 1, ReportedTime: e.Time.Add(-late - time.Second)})
		all := billing.Batch{Producer: j.Producer, FirstSeq: 1, Columns: eventtest.Columns(j.Events)}
		book := billing.New(billing.Options{
			Cells: 1, Window: time.Hour, MaxBytes: 1 << 30, MaxDormant: 1 << 20,
			Reread: func(_ int, since event.Time, _ billing.Filter, visit func(billing.Batch) bool) error {
				earliest = min(earliest, since)
				visit(all)
				return nil
			},
		}, 1)
		folder := book.Folder()
		testkit.Must(folder.Fold([]billing.Batch{all}, start))
		for sealed := start; sealed < end; sealed = book.AsOf {
			testkit.Check(t, book.Advance(folder.Seal(sealed, end)))
		}
		h, bill := billingtest.History{Cells: 1, Window: time.Hour, End: end, Journals: []billingtest.Journal{j}}, testkit.Must(book.Close())
		got, want := billingtest.Text(billingtest.RowsOf(bill.Lines, start, end)), billingtest.Text(h.Close(start).Rows)
		if back := e.Time.Sub(earliest); got != want || bill.UnresolvedCount() > 0 || back < 0 || back > most {
			t.Errorf("it read %v back, and billed %s with %v, and not %s", back, got, bill.Unresolved, want)
		}
	}
}

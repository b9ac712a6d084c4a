package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// The last checkpoint is inside an hour that has closed, and a recovery loses one of that hour's earlier events.
// The biller saves again inside that hour, and restarts. The difference must be unresolved, and billing go on.
func TestBillingGoesOnAfterARestartInsideAResealedWindow(t *testing.T) {
	h := billingtest.History{Cells: 1, Window: time.Hour, End: minute(120)}
	kept := billingtest.Journal{Producer: event.Producer{Host: "kept", Epoch: 1}}
	for n := range 120 {
		kept.Events = append(kept.Events, event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: minute(n)})
	}
	lost := billingtest.Journal{Producer: event.Producer{Host: "lost", Epoch: 1}, Events: []event.Event{{Type: event.Reap, Tenant: "t", Sandbox: "x", Time: minute(0)}}}
	x := newTrial(t, h, 0)
	// bill reads a life's log up to a minute, with a checkpoint at another, and is then killed.
	bill := func(life uint64, journals []billingtest.Journal, saveAt, killAt int) error {
		b := testkit.Must(x.db.Start(x.config))
		defer b.Discard()
		var tally event.Tally
		for n := 0; n <= killAt; n++ {
			page := reader.Page{Cursor: cell.Cursor{Cell: 1, Life: life, Index: uint64(n)}}
			for _, j := range journals {
				if n == 0 || n > len(j.Events) {
					continue
				}
				var builder event.Builder
				builder.Add(&j.Events[n-1])
				batch := reader.Batch{Producer: j.Producer, FirstSeq: event.Seq(n), Columns: &builder.Columns}
				for _, own := range batch.Tallies(batch.DigestKey(), batch.FirstSeq, time.Hour) {
					tally.Add(own)
				}
				page.Batches, page.Watermark = append(page.Batches, batch), minute(n)
			}
			if n > 0 && n%60 == 0 {
				page.Sealed, tally = []cell.Manifest{{Start: minute(n - 60), End: minute(n), Sealed: true, Tally: tally}}, event.Tally{}
			}
			if err := b.Read(0, &page); err != nil {
				return err
			}
			if n == saveAt {
				testkit.Check(t, b.Save())
			}
		}
		return nil
	}
	both := []billingtest.Journal{kept, lost}
	testkit.Check(t, bill(1, both, 30, 61))
	testkit.Check(t, bill(2, slices.Clone(both[:1]), 45, 46))
	for range 2 {
		if err := bill(2, both[:1], -1, 120); err != nil {
			t.Errorf("closed through %v, and the biller exits: %v", x.db.ClosedThrough, err)
		}
	}
	if x.db.ClosedThrough != h.End {
		t.Errorf("closed through %v", x.db.ClosedThrough)
	}
}

// A recovered cell seals closed windows again, a page at a time. The biller saves after each, the cell drops all
// before its cursor, and the biller restarts. Some of those pages have events of the windows that are still open.
func TestP7ARestartWhileACellSealsClosedWindowsAgainLosesNothing(t *testing.T) {
	testkit.Slow(t)
	h := billingtest.History{Cells: 1, Window: time.Minute, End: minute(12)}
	for _, host := range []string{"a", "b", "c"} {
		j := billingtest.Journal{Producer: event.Producer{Host: host, Epoch: 1}}
		for at := minute(0); at < h.End; at = at.Add(20 * time.Second) {
			j.Events = append(j.Events, event.Event{Type: event.Renew, Tenant: "t", Sandbox: host, Time: at})
		}
		h.Journals = append(h.Journals, j)
	}
	var moved int
	for life := uint64(2); life < 40; life++ {
		x := newTrial(t, h, 0)
		b := testkit.Must(x.db.Start(x.config))
		testkit.Check(t, b.Read(0, &reader.Page{Cursor: cell.Cursor{Cell: 1, Life: 1}}))
		for _, page := range h.Pages(0, 1, 1) {
			if page.Watermark < minute(10) {
				testkit.Check(t, b.Read(0, &page))
			}
			if x.db.ClosedThrough == b.Book().AsOf {
				testkit.Check(t, b.Save())
			}
		}
		b.Discard()
		x.db.Rewind()
		saved, pages := x.db.Checkpoints[0].AsOf, h.Pages(0, 1, life)
		for end := 1; end <= len(pages); end++ {
			b := testkit.Must(x.db.Start(x.config))
			opening := reader.Page{Cursor: cell.Cursor{Cell: 1, Life: life}}
			if from := x.db.Cursors(0, b.Book().AsOf)[0]; from.Life == life && from.Index > 0 {
				opening.Cursor, opening.Watermark = from, pages[from.Index-1].Watermark
				if b.Book().AsOf == saved {
					moved++
				}
			}
			for _, page := range append([]reader.Page{opening}, pages[opening.Cursor.Index:end]...) {
				testkit.Check(t, b.Read(0, &page))
			}
			testkit.Check(t, b.Save())
			b.Discard()
		}
		x.check(fmt.Sprint("life ", life))
	}
	if moved == 0 {
		t.Error("no cursor moved before the cell was back")
	}
}

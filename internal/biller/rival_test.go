package biller

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// Each biller that loads the last checkpoint finds its archive due a merge, and then needs three seconds
// of reading before the next window. The first wait for a rival is far shorter than that.
func TestTwoBillersCloseAWindowBehindABacklog(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	const windows, dueAMerge, backlog = 40, 8, 300
	h := billingtest.History{Cells: 1, Window: time.Minute, End: minute(windows), Journals: []billingtest.Journal{{Producer: event.Producer{Host: "h", Epoch: 1}}}}
	for n := range windows {
		for i, kind := range []event.Type{event.Claim, event.Reap} {
			h.Journals[0].Events = append(h.Journals[0].Events, event.Event{Type: kind, Tenant: "t", Sandbox: fmt.Sprint("s", n), Time: minute(n) + event.Time(i)})
		}
	}
	config, closed := tempDB(t), billingtest.Start
	upTo := func(end event.Time) *fakeCell {
		part := h
		part.End, part.Journals = end, slices.Clone(h.Journals)
		part.Journals[0].Events = h.Journals[0].Events[:2*end.Sub(billingtest.Start)/time.Minute]
		return cellsOf(part, uint64(end))[0] // in a life of its own, so that it is read from its start
	}
	for runs := 0; runs < dueAMerge; {
		closed = closed.Add(h.Window)
		billUntilSaved(t, config, []*fakeCell{upTo(closed)}, closed)
		runs = len(testkit.Must(openDB(t, config.DB).Load(t.Context())).Saved().Checkpoint.Runs)
	}
	h.End, config.deference = closed.Add(h.Window), 200*time.Millisecond
	var billers sync.WaitGroup
	for range 2 {
		c := upTo(h.End)
		c.pace = 10 * time.Millisecond
		c.pages = slices.Insert(c.pages, 0, slices.Repeat([]reader.Page{{Watermark: billingtest.Start}}, backlog)...)
		for i := range c.pages {
			c.pages[i].Cursor = cell.Cursor{Cell: c.id, Life: c.life, Index: uint64(1 + i)}
		}
		billers.Go(func() {
			if err := billUntil(t.Context(), config, []*fakeCell{c}, h.End); err != nil {
				t.Error(err)
			}
		})
	}
	billers.Wait()
	checkBills(t, config.DB, h, billingtest.Start)
}

// The state is so large that no checkpoint is due while the biller catches up, which takes it past the end
// of an hour and into the next.
func TestABillerThatCatchesUpLetsAFullCellFreeTheClosedWindows(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h, config := steady(), tempDB(t)
	h.Cells, h.Journals = 1, append(h.Journals[:1], billingtest.Journal{Producer: event.Producer{Host: "wide", Epoch: 1}})
	for i := range 500 {
		name := noise(i, 8<<10)
		lease := []event.Value{{Name: event.LeaseMS, Amount: 1e9}}
		h.Journals[1].Events = append(h.Journals[1].Events, event.Event{Type: event.Claim, Tenant: "t", Sandbox: name, Time: minute(1) + event.Time(i), Values: lease})
	}
	billUntilSaved(t, config, []*fakeCell{stalledAt(cellsOf(h, 1)[0], minute(10))}, minute(10))
	full := stalledAt(cellsOf(h, 1)[0], minute(150))
	full.heldBy = []cell.Holder{{Reason: cell.Backlog, Cause: cell.CauseStoreFull}}
	billWhile(t, config, []*fakeCell{full}, func(db *billdb.DB) bool { return testkit.Must(db.Reach(t.Context())).Base == minute(120) })
	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 1), h.End))
	checkBills(t, config.DB, h, billingtest.Start)
}

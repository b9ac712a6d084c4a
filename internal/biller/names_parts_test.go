package biller

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// twoTenants has events of tenant a in the first cell, and of b in the second, in the given minutes.
func twoTenants(end int, a, b []int) billingtest.History {
	h := billingtest.History{Cells: 2, Window: time.Minute, End: minute(end)}
	for i, minutes := range [][]int{a, b} {
		name := "ab"[i : i+1]
		j := billingtest.Journal{Cell: i, Producer: event.Producer{Host: name, Epoch: 1}}
		for _, m := range minutes {
			j.Events = append(j.Events, event.Event{Type: event.Reap, Tenant: name, Sandbox: "s", Time: minute(m) + 1})
		}
		h.Journals = append(h.Journals, j)
	}
	return h
}

// holding has a cell give two pages, and seal nothing. The first holds its tenant, and the second has that
// tenant's only event. A third tenant stays held.
func holding(c *fakeCell, tenant string) *fakeCell {
	landed := c.pages[slices.IndexFunc(c.pages, func(p reader.Page) bool { return len(p.Batches[0].Times) > 0 })]
	c.pages = []reader.Page{
		{Early: &cell.Early{Frontier: minute(1), HeldTenants: map[string]event.Time{tenant: minute(0), "held": minute(0)}}},
		{Early: &cell.Early{Frontier: minute(1), HeldTenants: map[string]event.Time{"held": minute(0)}}, Batches: landed.Batches},
	}
	for i := range c.pages {
		c.pages[i].Watermark, c.pages[i].Cursor = minute(0), cell.Cursor{Cell: c.id, Life: c.life, Index: uint64(1 + i)}
	}
	batch := landed.Batches[0]
	for _, tally := range batch.Tallies(batch.DigestKey(), batch.FirstSeq, c.window) {
		c.pages[1].Early.Add(tally)
	}
	return c
}

// The first run closes a's part, and is killed. The second closes b's before it has read a's event again.
func TestP7APartThatClosesAfterARestartAddsItsNamesToTheEarlierParts(t *testing.T) {
	t.Parallel()
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h, config := twoTenants(1, []int{0}, []int{0}), Config{DB: fresh(), ByTenant: true, neverSaves: true}
		for turn, tenant := range []string{"a", "b"} {
			cells := cellsOf(h, 1)
			holding(cells[0], "a")
			holding(cells[1], "b")
			cells[1-turn].pages = cells[1-turn].pages[:1]
			billWhile(t, config, cells, func(db *billdb.DB) bool {
				closed, err := db.Closed(t.Context())
				return err == nil && closed.Tenants.Of(tenant) == h.End
			})
		}
		for _, c := range cellsOf(h, 1) {
			record := testkit.Must(openDB(t, config.DB).BilledNames(t.Context(), c.id))
			if names := record.Partly[h.End].Count(); record.From > minute(0) || names != 1 || len(record.Runs) != 1 {
				t.Errorf("cell %d has %d names in %d runs from %v, want one from %v", c.id, names, len(record.Runs), record.From, minute(0))
			}
		}
	})
}

// leavingCell gives all its pages, and answers no request for names until it is back.
type leavingCell struct {
	*fakeCell
	back    atomic.Bool
	refused atomic.Int32
}

func (c *leavingCell) Names(ctx context.Context, request cell.NamesRequest) (cell.Names, error) {
	if !c.back.Load() {
		c.refused.Add(1)
		return cell.Names{}, cell.Errorf(cell.Unavailable, "no replica answers")
	}
	return c.fakeCell.Names(ctx, request)
}

func TestP7ACellThatIsAwayHoldsNoWindowBeforeItsFirstEvent(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h, config := twoTenants(8, []int{0, 1, 2, 3, 4, 5, 6, 7}, []int{5}), tempDB(t)
	cells := cellsOf(h, 1)
	away := &leavingCell{fakeCell: cells[1]}
	config.OnClosed = func(start, _ event.Time) {
		if start == minute(0) {
			time.Sleep(300 * time.Millisecond) // so that the next windows share a commit
		}
	}
	db := testkit.Must(billdb.Open(t.Context(), config.DB))
	defer db.Close()
	ctx, stop := context.WithCancel(t.Context())
	var biller sync.WaitGroup
	defer biller.Wait()
	defer stop()
	biller.Go(func() { _ = run(ctx, config, []source{cells[0], away}) })
	closed := func() event.Time { through, _ := db.ClosedThrough(ctx); return through }
	testkit.Eventually(t, "the windows that have none of its events", func() bool { return closed() >= minute(5) })
	asked := away.refused.Load()
	testkit.Eventually(t, "another request", func() bool { return away.refused.Load() > asked })
	if got := closed(); got != minute(5) {
		t.Errorf("closed through %v without the names of %v", got, minute(5))
	}
	away.back.Store(true)
	testkit.Eventually(t, "the rest", func() bool { return closed() == h.End })
	stop()
	biller.Wait()
	checkBills(t, config.DB, h, billingtest.Start)
	for i, c := range cells {
		record := testkit.Must(db.BilledNames(t.Context(), c.id))
		if want := uint64(len(h.Journals[i].Events)); record.From != minute(0) || record.Names.Count() != want {
			t.Errorf("cell %d has %d names from %v, want %d from %v", c.id, record.Names.Count(), record.From, want, minute(0))
		}
	}
}

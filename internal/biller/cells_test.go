package biller

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// second is the name of the second of cellsOf.
const second = "e"

// withTenure leaves a history's last cell only its events in [from, until).
func withTenure(h billingtest.History, from, until event.Time) billingtest.History {
	h.Journals = slices.Clone(h.Journals)
	for i, j := range h.Journals {
		if j.Cell == h.Cells-1 {
			h.Journals[i].Events = slices.DeleteFunc(slices.Clone(j.Events), func(e event.Event) bool { return e.Time < from || e.Time >= until })
		}
	}
	return h
}

// twoCellHistories have sandboxes that move between the cells, and events that come late.
func twoCellHistories(n int) (histories []billingtest.History) {
	for seed := uint64(0); len(histories) < n; seed++ {
		h := []func(uint64) billingtest.History{billingtest.Generate, billingtest.GenerateLives}[len(histories)%2](seed)
		if h.Cells == 2 && spansTheMiddle(h) {
			histories = append(histories, h.AmongTenants(4))
		}
	}
	return histories
}

// spansTheMiddle reports whether both cells have events well before the middle, and after it.
func spansTheMiddle(h billingtest.History) bool {
	middle := middleOf(h)
	early, late := withTenure(h, 0, middle.Add(-2*h.Window)), withTenure(h, middle, h.End)
	return len(early.Pages(1, 1, 1)) > 0 && len(late.Pages(1, 1, 1)) > 0 && firstWindowOf(late) < middle.Add(-2*h.Window)
}

func firstWindowOf(h billingtest.History) event.Time {
	first := h.End
	for _, j := range h.Journals {
		for _, e := range j.Events {
			first = min(first, e.Time)
		}
	}
	return first.Window(h.Window)
}

func middleOf(h billingtest.History) event.Time {
	return ((billingtest.Start + h.End) / 2).Window(h.Window)
}

// stalledAt ends a cell's pages with a watermark of t.
func stalledAt(c *fakeCell, t event.Time) *fakeCell {
	c.pages = c.pages[:c.sealing(t)]
	last := &c.pages[len(c.pages)-1]
	last.Watermark, last.Early = t, nil
	last.Sealed = slices.DeleteFunc(slices.Clone(last.Sealed), func(m cell.Manifest) bool { return m.End > t })
	c.life = 7 // as the page differs from that of the whole log
	for i := range c.pages {
		c.pages[i].Cursor.Life = c.life
	}
	return c
}

// billWhile runs a biller until the database is as wanted.
func billWhile(t *testing.T, config Config, cells []*fakeCell, done func(*billdb.DB) bool) {
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	var biller sync.WaitGroup
	defer biller.Wait()
	defer stop()
	db := testkit.Must(billdb.Open(ctx, config.DB))
	defer func() { _ = db.Close() }()
	biller.Go(func() {
		if err := billUntil(ctx, config, cells, event.MaxTime); err != nil && !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	testkit.Eventually(t, "the database to be as wanted", func() bool { return t.Failed() || done(db) })
}

func hasDropped(db *billdb.DB) bool {
	pin, _ := db.Pinned(context.Background())
	return slices.ContainsFunc(pin.Cells, func(c billdb.Cell) bool { return c.Dropped() })
}

// remembering raises the first cell to the level that --add-cell needs.
func remembering(cells []*fakeCell) []*fakeCell {
	cells[0].memory = witnessing()
	return cells
}

func TestP7ACellThatIsAddedIsBilledAsIfItHadAlwaysBeenThere(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		for i, h := range twoCellHistories(8) {
			middle := middleOf(h)
			h = withTenure(h, middle, h.End)
			config := Config{DB: fresh(), ByTenant: i%4 >= 2}
			testkit.Check(t, billUntil(t.Context(), config, []*fakeCell{stalledAt(cellsOf(h, 1)[0], middle)}, middle))
			config.AddCells = []string{second, second}
			var billers sync.WaitGroup
			for _, end := range []event.Time{middle.Add(h.Window), h.End} {
				billers.Go(func() {
					cells := remembering(cellsOf(h, 1))
					for _, c := range cells {
						h.AddEarly(c.pages, rand.New(rand.NewPCG(uint64(i), c.id)))
					}
					if err := billUntil(t.Context(), config, cells, end); err != nil {
						t.Error(err)
					}
				})
			}
			billers.Wait()
			checkBills(t, config.DB, h, firstWindowOf(h))
		}
	})
}

// The last checkpoint has part of an open hour, in which the new cell has earlier events.
func TestP7ACellIsAddedBehindTheLastCheckpoint(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h := upgradedHistory()
		h.Window = 200 * time.Second
		open := billingtest.Start.Add(h.Window)
		h = withTenure(h, open, h.End)
		config := Config{DB: fresh()}
		first := cut(cellsOf(h, 1)[:1], open.Add(h.Window-2*time.Second))
		billWhile(t, config, first, func(db *billdb.DB) bool {
			reach, _ := db.Reach(t.Context())
			return reach.Last > open.Add(10*time.Second)
		})
		config.AddCells = []string{second}
		testkit.Check(t, billUntil(t.Context(), config, remembering(cellsOf(h, 1)), h.End))
		checkBills(t, config.DB, h, billingtest.Start)
	})
}

func TestP7ACellIsAddedToADatabaseOfFormat2AsItIsUpgraded(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h, config := upgradedHistory(), tempDB(t)
	thaw(t, "testdata/bills-v2-two-cells.db.gz", config.DB)
	at := upgradedAt.Add(h.Window)
	h.Cells, h.Journals = 3, append(h.Journals, billingtest.Journal{Cell: 2, Producer: event.Producer{Host: "new", Epoch: 1}, Events: []event.Event{
		{Type: event.Adopt, Tenant: "t\x00\\2", Sandbox: "sb2", Time: at}, {Type: event.Reap, Tenant: "t\x00\\2", Sandbox: "sb2", Time: at.Add(time.Second)},
	}})
	cells := remembering(cellsOf(h, 1))
	cells[1].id, cells[1].memory = 99, witnessing() // its id is as when the database was made
	config.AddCells = []string{"f"}
	testkit.Check(t, billUntil(t.Context(), config, cells, h.End))
	checkBills(t, config.DB, h, billingtest.Start)
}

func TestP7ChangesOfCellsThatWouldLoseEventsAreRefused(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h := twoCellHistories(1)[0]
	middle := middleOf(h)
	// Only some tenants' windows are closed beyond the start.
	early := cellsOf(h, 1)[:1]
	early[0].pages = []reader.Page{{
		Cursor: cell.Cursor{Cell: 100, Life: 1, Index: 1}, Watermark: billingtest.Start,
		Early: &cell.Early{Frontier: middle, HeldTenants: map[string]event.Time{"held": billingtest.Start}},
	}}
	byTenant, whole := tempDB(t), tempDB(t)
	byTenant.ByTenant = true
	billWhile(t, byTenant, early, func(db *billdb.DB) bool {
		closed, _ := db.Closed(t.Context())
		return closed.Tenants.Through == middle && closed.Whole <= billingtest.Start
	})
	testkit.Check(t, billUntil(t.Context(), whole, []*fakeCell{stalledAt(cellsOf(h, 1)[0], middle)}, middle))

	for _, config := range []Config{whole, byTenant} {
		refused := func(words string, cells []*fakeCell, add, drop string) {
			t.Helper()
			config.AddCells, config.DropCells = strings.Fields(add), strings.Fields(drop)
			if err := billUntil(t.Context(), config, remembering(cells), event.MaxTime); err == nil || !strings.Contains(err.Error(), words) {
				t.Errorf("got %v, want %q", err, words)
			}
		}
		refused("would never be billed", cellsOf(withTenure(h, billingtest.Start.Add(h.Window), h.End), 1), second, "")
		truncated := cellsOf(h, 1)
		truncated[1].dropped = truncated[1].sealing(middle)
		refused("retention has dropped", truncated, second, "")
		refused("give --add-cell e", cellsOf(h, 1), "", "")
		refused("no --store names a cell", cellsOf(h, 1)[:1], "typo", "")
		refused("has 0 cells of that name", cellsOf(h, 1)[:1], "", "typo")
		refused("leave the database no cell", cellsOf(h, 1)[:1], "", "d")
		if pin := testkit.Must(openDB(t, config.DB).Pinned(t.Context())); len(pin.Cells) != 1 {
			t.Errorf("the pin is now %+v", pin)
		}
	}
}

func TestP7ACellThatIsDroppedKeepsItsHistory(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		for i, h := range twoCellHistories(4) {
			middle := middleOf(h)
			h = withTenure(h, 0, middle.Add(-2*h.Window))
			config := Config{DB: fresh(), ByTenant: i >= 2, DropCells: []string{second}}
			cells := cellsOf(h, 1)
			stalledAt(cells[0], middle)
			billWhile(t, config, cells, hasDropped)

			cells = cellsOf(h, 1)
			h.AddEarly(cells[0].pages, rand.New(rand.NewPCG(1, 1)))
			if i%2 == 1 { // otherwise it is still named
				cells = cells[:1]
			}
			testkit.Check(t, billUntil(t.Context(), config, cells, h.End))
			checkBills(t, config.DB, h, firstWindowOf(h))
			unexpected := func(u billdb.Unresolved) bool {
				followsRecovery := h.MayBeRetry(u.Unresolved, u.Start) && u.For < middle && u.Start >= middle // stalledAt gave the cell another life
				return u.Reason != billing.NotRetained && !followsRecovery
			}
			if got := unresolvedIn(t, config.DB); slices.ContainsFunc(got, unexpected) {
				t.Errorf("unresolved: %+v", got)
			}
		}
	})
}

func TestP7ACellIsNotDroppedWhileItHasAHostOrAnythingToBill(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h := twoCellHistories(1)[0]
	middle := middleOf(h)
	idle := withTenure(h, 0, middle.Add(-2*h.Window))
	for name, c := range map[string]struct {
		h     billingtest.History
		state cell.State
	}{"a host": {idle, cell.StateLive}, "a fenced host": {idle, cell.StateFenced}, "a loss": {idle, cell.StateLost}, "events": {h, cell.StateRetired}} {
		t.Run(name, func(t *testing.T) {
			config, cells := tempDB(t), cellsOf(c.h, 1)
			config.DropCells = []string{second}
			cells[1].hosts, cells[1].clock = []cell.Host{{State: c.state}}, middle.Add(h.Window)
			stalledAt(cells[0], middle)
			var settledAt time.Time
			billWhile(t, config, cells, func(db *billdb.DB) bool {
				if reach, _ := db.Reach(t.Context()); reach.Base < middle {
					settledAt = time.Now()
				}
				return hasDropped(db) || time.Since(settledAt) > 2*pinInterval
			})
			if hasDropped(openDB(t, config.DB)) {
				t.Error("it was dropped")
			}
		})
	}
}

func TestHostsInACellThatWasDroppedAreReported(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h := twoCellHistories(1)[0]
	middle := middleOf(h)
	h = withTenure(h, 0, middle.Add(-2*h.Window))
	config, cells := tempDB(t), cellsOf(h, 1)
	config.DropCells = []string{second}
	stalledAt(cells[0], middle)
	billWhile(t, config, cells, hasDropped)

	var unbilled sync.Map
	config.OnUnbilled = func(cell string, hosts int) { unbilled.Store(cell, hosts) }
	cells[1].hosts = []cell.Host{{State: cell.StateRetired}, {State: cell.StateLive}}
	billWhile(t, config, cells, func(*billdb.DB) bool {
		hosts, _ := unbilled.Load(second)
		return hosts == 1
	})
}

// The standby has no flag, and makes no commit that could tell it: it is waiting for the cell.
func TestP7AStandbyStopsWaitingForACellThatAnotherHasDropped(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h := twoCellHistories(1)[0]
	middle := middleOf(h)
	h = withTenure(h, 0, middle.Add(-2*h.Window))
	config, stuck := tempDB(t), cellsOf(h, 1)
	stuck[1].pages = nil
	var standby sync.WaitGroup
	standby.Go(func() {
		if err := billUntil(t.Context(), config, stuck, h.End); err != nil {
			t.Error(err)
		}
	})
	testkit.Eventually(t, "the standby to wait for the cell", func() bool {
		stuck[1].mu.Lock()
		defer stuck[1].mu.Unlock()
		return len(stuck[1].starts) > 0
	})
	cells := cellsOf(h, 1)
	stalledAt(cells[0], middle)
	billWhile(t, Config{DB: config.DB, DropCells: []string{second}}, cells, hasDropped)
	standby.Wait()
	if closed := testkit.Must(openDB(t, config.DB).ClosedThrough(t.Context())); closed != h.End {
		t.Errorf("closed through %v of %v", closed, h.End)
	}
}

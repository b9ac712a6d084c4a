package biller

import (
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A cell that has no room for all the windows which it must seal again needs the biller to move on meanwhile.
// One of those has other events than were billed, and is dropped before the biller restarts.
func TestABillerLetsARecoveredCellDropClosedWindowsThatItHasSealedAgain(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h, config := steady(), tempDB(t)
	hour := func(n int) event.Time { return billingtest.Start.Add(time.Duration(n) * h.Window) }
	billEachWindow(t, h, config, hour(9))
	cells := cut(cellsOf(h, 1), hour(10)) // all that has been served, since a checkpoint may have reached any of it
	c := cellsOf(h, 1)[0]
	c.life, c.shared = 2, c.sealing(hour(2))
	for i := range c.pages {
		c.pages[i].Cursor.Life = c.life
		for j, m := range c.pages[i].Sealed {
			if m.Start == hour(3) {
				c.pages[i].Sealed[j].Events--
			}
		}
	}
	all := c.pages
	c.pages, cells[0] = all[:c.sealing(hour(8))], c // it gets no further
	billWhile(t, config, cells, func(*billdb.DB) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return len(c.registered) > 0 && c.registered[len(c.registered)-1].Index >= c.sealing(hour(5))
	})

	c.pages, c.dropped = all, c.registered[len(c.registered)-1].Index
	testkit.Check(t, billUntil(t.Context(), config, []*fakeCell{c, cellsOf(h, 1)[1]}, h.End))
	checkBills(t, config.DB, h, billingtest.Start)
	if got := unresolvedIn(t, config.DB); !slices.EqualFunc(got, []event.Time{hour(3)}, func(u billdb.Unresolved, window event.Time) bool {
		return u.Reason == billing.Resealed && u.For == window
	}) {
		t.Errorf("unresolved: %+v", got)
	}
}

// The biller closes windows of a cell's new life, and is killed before any checkpoint knows of that life.
func TestBug940ARestartAfterARecoveryListsOnlyMetersFromBeforeIt(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	journal := billingtest.Journal{Producer: event.Producer{Host: "h", Epoch: 1}}
	for n := range 12 {
		e := event.Event{Type: event.Usage, Tenant: "t", Sandbox: "s", Time: minute(n), Values: []event.Value{{Name: "tokens", Amount: 1}}}
		journal.Events = append(journal.Events, e)
	}
	journal.Events[9].Sandbox, journal.Events[9].ReportedTime = "before", minute(1)
	journal.Events[10].Sandbox, journal.Events[10].ReportedTime = "after", minute(5)
	h := billingtest.History{Cells: 1, Window: time.Minute, End: minute(12), Journals: []billingtest.Journal{journal}}
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		config := Config{DB: fresh()}
		billUntilSaved(t, config, []*fakeCell{stalledAt(cellsOf(h, 1)[0], minute(3))}, minute(3))
		config.neverSaves = true
		testkit.Check(t, billUntil(t.Context(), config, cut(cellsOf(h, 2), minute(9)), minute(6)))
		testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 2), h.End))
		if got := unresolvedIn(t, config.DB); len(got) != 1 || got[0].Reason != billing.MaybeBilled || got[0].Sandbox != "before" {
			t.Errorf("unresolved: %+v", got)
		}
	})
}

package biller

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/witness"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// usageOnceClosed runs a biller until /v1/usage has a tenant closed through a time, and returns the reply for a range.
func usageOnceClosed(t *testing.T, config Config, cells []*fakeCell, tenant string, from, through event.Time) (u bills.Usage) {
	ask := serveUsage(&config)
	billWhile(t, config, cells, func(*billdb.DB) bool {
		reply := ask(fmt.Sprintf("tenant=%s&from=%v", tenant, from))
		u = bills.Usage{}
		return reply.Code == http.StatusOK && json.Unmarshal(reply.Body.Bytes(), &u) == nil && u.ClosedThrough >= through
	})
	return u
}

func TestBug2030RowsThatCloseEarlyHaveTheirLossesAndDrops(t *testing.T) {
	t.Parallel()
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h, config := twoTenants(1, []int{0}, []int{0}), Config{DB: fresh(), ByTenant: true}
		cells := cellsOf(h, 1)
		early := holding(cells[0], "a").pages[1].Early
		early.Losses = []cell.Loss{{From: minute(0), To: minute(0) + 1, Reason: "fire"}, {From: minute(1), To: minute(2), Reason: "a later one"}}
		early.Drops = []cell.Drop{{From: minute(0), To: minute(0) + 1}}
		holding(cells[1], "b")
		if u := usageOnceClosed(t, config, cells, "a", minute(0), h.End); len(u.Losses) != 1 || u.Losses[0].Reason != "fire" || len(u.Drops) != 1 {
			t.Errorf("the losses are %+v, and the drops %+v", u.Losses, u.Drops)
		}
	})
}

func TestBug2044LiveUsageSaysThatItsRangeHasWindowsThatWereLeftOut(t *testing.T) {
	t.Parallel()
	h := twoTenants(4, []int{0, 3}, []int{0})
	for _, c := range []struct{ billsFrom, asksFrom, want event.Time }{
		{minute(2), minute(0), minute(2)}, {minute(2), minute(2), event.Unset}, {event.Unset, minute(-5), event.Unset},
	} {
		config := tempDB(t)
		config.From = c.billsFrom
		for range 2 { // also after a restart
			if u := usageOnceClosed(t, config, cellsOf(h, 1), "a", c.asksFrom, h.End); u.LeftOutBefore != c.want {
				t.Errorf("%+v gives %v", c, u.LeftOutBefore)
			}
		}
	}
}

func TestBug2042ACellIsDroppedOnlyAfterTheWindowsThatItsLossesAndDropsTouch(t *testing.T) {
	t.Parallel()
	h, config := withTenure(steady(), 0, minute(60)), tempDB(t)
	cells := cellsOf(h, 1)
	billUntilSaved(t, config, []*fakeCell{stalledAt(cells[0], minute(180)), stalledAt(cells[1], minute(180))}, minute(180))
	config.patience, config.Memory = patience, DefaultMemory
	b := &biller{Config: config, db: testkit.Must(billdb.Open(t.Context(), config.DB)), sources: []source{cells[0], cells[1]}, window: h.Window}
	defer b.db.Close()
	b.pin = testkit.Must(b.db.Pinned(t.Context()))
	for _, c := range []struct {
		state   cell.State
		clock   event.Time
		next    cell.Manifest
		dropped bool
	}{
		{state: cell.StateDropped, clock: minute(181)},
		{state: cell.StateLost, clock: minute(180) - 2, next: cell.Manifest{Losses: make([]cell.Loss, 1)}},
		{state: cell.StateLost, clock: minute(170), dropped: true},
	} {
		cells[1].hosts, cells[1].clock, cells[1].manifest = []cell.Host{{State: c.state}}, c.clock, c.next
		if err := (&departure{biller: b, slot: 1}).try(t.Context()); (err == nil) != c.dropped {
			t.Fatalf("%+v gives %v", c, err)
		}
	}
}

func TestBug2250OnlyADatabaseWithNoCellsIsCheckedAsNew(t *testing.T) {
	t.Parallel()
	h, first, mistyped := twoTenants(2, []int{0}, []int{0}), tempDB(t), tempDB(t)
	f := newFleet(h)
	f.bill(t, first, minute(1), 0, 1)
	for range 2 { // a supervisor starts it again
		wantRefusal(t, billUntil(t.Context(), mistyped, f.cells(h.End, 0, 1), h.End), "check --db")
	}
	replacing := mistyped
	replacing.Intent = witness.Replace
	f.bill(t, replacing, minute(1), 0, 1)
	f.bill(t, mistyped, h.End, 0, 1)
}

func TestBug2256ACellWithALossInAClosedWindowCannotBeAdded(t *testing.T) {
	t.Parallel()
	h, config := twoTenants(4, []int{0}, []int{3}), tempDB(t)
	testkit.Check(t, billUntil(t.Context(), config, []*fakeCell{stalledAt(cellsOf(h, 1)[0], minute(2))}, minute(2)))
	cells := remembering(cellsOf(h, 1))
	sealing := &cells[1].pages[cells[1].sealing(minute(2))-1]
	sealing.Sealed = append(sealing.Sealed, cell.Manifest{Start: minute(1), End: minute(2), Losses: make([]cell.Loss, 1)})
	config.AddCells = []string{second}
	if err := billUntil(t.Context(), config, cells, h.End); err == nil || !strings.Contains(err.Error(), "has lost one") {
		t.Error(err)
	}
}

func TestBug2258ALostCellsLossLastsToTheOtherCellsPresent(t *testing.T) {
	t.Parallel()
	h, config, ahead := twoTenants(3, []int{0}, []int{0}), tempDB(t), event.TimeOf(time.Now()).Add(time.Hour)
	cells := cellsOf(h, 1)
	testkit.Check(t, billUntil(t.Context(), config, []*fakeCell{cells[0], stalledAt(cells[1], minute(1))}, minute(1)))
	config.LostCells, cells[0].clock = []string{second}, ahead
	testkit.Check(t, billUntil(t.Context(), config, cells[:1], h.End))
	if until := testkit.Must(openDB(t, config.DB).Pinned(t.Context())).Cells[1].Until; until != ahead {
		t.Errorf("the loss ends at %v, and the cells' clock shows %v", until, ahead)
	}
}

func TestBug2287ACellWithADropInAClosedWindowCannotBeAdded(t *testing.T) {
	t.Parallel()
	h, config := twoTenants(4, []int{0}, []int{3}), tempDB(t)
	testkit.Check(t, billUntil(t.Context(), config, []*fakeCell{stalledAt(cellsOf(h, 1)[0], minute(2))}, minute(2)))
	cells := remembering(cellsOf(h, 1))
	sealing := &cells[1].pages[cells[1].sealing(minute(2))-1]
	sealing.Sealed = append(sealing.Sealed, cell.Manifest{Start: minute(1), End: minute(2), Drops: make([]cell.Drop, 1)})
	config.AddCells = []string{second}
	wantRefusal(t, billUntil(t.Context(), config, cells, h.End), "dropped a host")
}

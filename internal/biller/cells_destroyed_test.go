package biller

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// wantLossFrom fails unless the second cell's loss is recorded in just the windows from a time on.
func wantLossFrom(t *testing.T, db *billdb.DB, from event.Time) {
	t.Helper()
	for w, err := range db.Windows(t.Context(), 0, 0) {
		testkit.Check(t, err)
		if recorded := len(w.Losses) == 1 && w.Losses[0].Cell == second; recorded != (w.Start >= from) {
			t.Errorf("window %v has the losses %+v, and the cell was billed up to %v", w.Start, w.Losses, from)
		}
	}
}

func TestDroppingACellThatWasDestroyed(t *testing.T) {
	t.Parallel()
	billingtest.Databases(t, func(t *testing.T, fresh func() string) {
		h, config := withTenure(steady(), 0, minute(60)), Config{DB: fresh()}
		cells := cellsOf(h, 1)
		testkit.Check(t, billUntil(t.Context(), config, []*fakeCell{stalledAt(cells[0], minute(180)), stalledAt(cells[1], minute(180))}, minute(180)))
		config.LostCells = []string{second}
		for _, end := range []event.Time{minute(300), h.End} { // the flag may stay
			testkit.Check(t, billUntil(t.Context(), config, []*fakeCell{stalledAt(cellsOf(h, 1)[0], end)}, end))
		}
		checkBills(t, config.DB, h, billingtest.Start)
		db := openDB(t, config.DB)
		defer func() { _ = db.Close() }()
		wantLossFrom(t, db, minute(180))
	})
}

// A cell whose --store is left out may be alive, so it is not given up.
func TestBug2285ACellCanBeLostWhileItIsStillToBeAdded(t *testing.T) {
	t.Parallel()
	for stores := 1; stores <= 2; stores++ {
		synctest.Test(t, func(t *testing.T) {
			h, config := withTenure(steady(), 0, minute(60)), tempDB(t)
			cells := cellsOf(h, 1)
			testkit.Check(t, billUntil(t.Context(), config, []*fakeCell{stalledAt(cells[0], minute(180)), stalledAt(cells[1], minute(180))}, minute(180)))
			config.AddCells, config.LostCells = []string{second}, []string{second}
			ctx, stop := context.WithTimeout(t.Context(), 2*cellPatience)
			defer stop()
			err := run(ctx, config, []source{cellsOf(h, 1)[0], late{source: cells[1]}}[:stores])
			closed := testkit.Must(openDB(t, config.DB).ClosedThrough(t.Context()))
			if stores == 1 && (closed > minute(180) || !strings.Contains(err.Error(), "give that cell's --store")) || stores == 2 && closed < h.End {
				t.Errorf("with %d stores it closed through %v, and gave %v", stores, closed, err)
			}
		})
	}
}

// Closed windows are billed again from the checkpoint, now without the cell. Their bills stand, and each is reported once.
func TestP7ALostCellChangesNoClosedWindowAndNoOtherCellsBills(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	for _, byTenant := range []bool{false, true} {
		h, config := upgradedHistory(), tempDB(t)
		config.ByTenant = byTenant
		for _, j := range h.Journals {
			for i := range j.Events {
				j.Events[i].Tenant = []string{"stays", "goes"}[j.Cell]
			}
		}
		lostAt := billingtest.Start.Add(200 * time.Second)
		cells := cellsOf(h, 1)
		config.neverSaves = true
		testkit.Check(t, billUntil(t.Context(), config, []*fakeCell{stalledAt(cells[0], lostAt), stalledAt(cells[1], lostAt)}, lostAt))
		db := openDB(t, config.DB)
		saved := testkit.Must(db.Reach(t.Context())).Last
		if saved >= lostAt {
			t.Fatalf("a checkpoint at %v has all the closed windows", saved)
		}
		config.LostCells, config.neverSaves = []string{second}, false
		for _, end := range []event.Time{lostAt.Add(h.Window), h.End} {
			testkit.Check(t, billUntil(t.Context(), config, []*fakeCell{stalledAt(cellsOf(h, 1)[0], end)}, end))
		}

		var got, want []billing.Row
		unknown := func(r billing.Row) bool { return r.Tenant == "goes" && r.Start >= lostAt }
		for start := billingtest.Start; start < h.End; start = start.Add(h.Window) {
			want = append(want, slices.DeleteFunc(h.Close(start).Rows, unknown)...)
		}
		for row, err := range db.Rows(t.Context(), 0, 0) {
			testkit.Check(t, err)
			got = append(got, row)
		}
		if got = slices.DeleteFunc(got, unknown); billingtest.Text(got) != billingtest.Text(want) {
			t.Errorf("got\n%swant\n%s", billingtest.Text(got), billingtest.Text(want))
		}
		wantLossFrom(t, db, lostAt)
		next := max(saved, h.Journals[2].Events[0].Time).Window(h.Window) // the cell has nothing before that event
		for u, err := range db.Unresolved(t.Context(), 0, 0) {
			if testkit.Check(t, err); u.For != next || u.Cell != second || u.Reason != billing.Resealed {
				t.Fatalf("found %+v where window %v belongs", u, next)
			}
			next = next.Add(h.Window)
		}
		if next != lostAt {
			t.Errorf("the windows from %v to %v are not reported", next, lostAt)
		}
		testkit.Check(t, db.Close())
	}
}

// destroyed is a source that never answers.
type destroyed struct {
	source
	name string
}

func (c destroyed) Cell() string { return c.name }

func (destroyed) Status(ctx context.Context) (cell.Status, error) {
	<-ctx.Done()
	return cell.Status{}, cell.Errorf(cell.Unavailable, "no replica answers")
}

func TestACellIsLostBeforeTheFirstCheckpointWithItsStoreStillNamed(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	h, config := steady(), tempDB(t)
	cells := cellsOf(h, 1)
	cells[1].pages = nil
	billWhile(t, config, cells, func(db *billdb.DB) bool {
		pin, _ := db.Pinned(t.Context())
		return len(pin.Cells) == 2
	})
	config.LostCells = []string{second}
	ctx, stop := context.WithCancel(testkit.Context(t))
	defer stop()
	config.OnClosed = func(_, end event.Time) {
		if end == h.End {
			stop()
		}
	}
	t.Log(run(ctx, config, []source{cellsOf(h, 1)[0], destroyed{name: second}}))
	checkBills(t, config.DB, withTenure(h, 0, 0), billingtest.Start)
}

func TestOnlyASilentCellOfTheDatabaseCanBeLost(t *testing.T) {
	t.Parallel()
	h, config := steady(), tempDB(t)
	testkit.Check(t, billUntil(t.Context(), config, cut(cellsOf(h, 1), minute(200)), minute(60)))
	for name, want := range map[string]string{second: "that cell answers", "other": "0 cells of that name"} {
		config.LostCells = []string{name}
		if err := billUntil(t.Context(), config, cellsOf(h, 1), h.End); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("losing %s gives %v", name, err)
		}
	}
}

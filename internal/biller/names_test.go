package biller

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestWindowsCloseWithoutTheirNamesAndARestartAsksAgain(t *testing.T) {
	t.Parallel()
	h, config := billingtest.Generate(5), tempDB(t)
	half := billingtest.Start.Add(h.End.Sub(billingtest.Start) / 2).Window(h.Window)
	cells := cut(cellsOf(h, 1), half.Add(h.Window))
	cells[0].mute = true
	testkit.Check(t, billUntil(t.Context(), config, cells, half))
	db := openDB(t, config.DB)
	if named := testkit.Must(db.BilledNames(t.Context(), cells[0].id)); named.Names.Count() > 0 || named.From != half {
		t.Fatalf("a cell that gave no names has %d from %v", named.Names.Count(), named.From)
	}

	testkit.Check(t, billUntil(t.Context(), config, cellsOf(h, 1), h.End))
	checkBills(t, config.DB, h, billingtest.Start)
	for _, c := range cellsOf(h, 1) {
		var events uint64
		for _, page := range c.pages {
			for _, m := range page.Sealed {
				events += m.Events
			}
		}
		named := testkit.Must(db.BilledNames(t.Context(), c.id))
		if named.From != billingtest.Start || named.Closed.Through != h.End || named.Names.Count() != events {
			t.Errorf("%d names from %v to %v, want %d for all the windows", named.Names.Count(), named.From, named.Closed.Through, events)
		}
	}
}

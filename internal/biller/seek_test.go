package biller

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A cell refuses a range that retention has cut into. The biller must take what is left of it.
func TestP9RenewsThatBeginBeforeTheOldestEventAreUnresolved(t *testing.T) {
	t.Parallel()
	h, config := script("a 0 claim lease=30"+renews("a", 10, 100)+"; a 45 reap at=400"), tempDB(t)
	config.noTrails = true
	cells := cellsOf(h, 1)
	cells[0].forgets, cells[0].refuses = true, true
	testkit.Check(t, billUntil(t.Context(), config, cells, h.End))
	if got := unresolvedIn(t, config.DB); len(got) != 1 || got[0].Reason != billing.NotRetained {
		t.Errorf("%+v are unresolved", got)
	}
}

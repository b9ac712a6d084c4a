package biller

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestDroppingACellThatWasDestroyed(t *testing.T) {
	t.Parallel()
	h, config := withTenure(steady(), 0, minute(60)), tempDB(t)
	cells := cellsOf(h, 1)
	testkit.Check(t, billUntil(t.Context(), config, []*fakeCell{stalledAt(cells[0], minute(180)), cells[1]}, minute(180)))
	config.DropCells = []string{second}
	testkit.KnownBug(t, 125, billUntil(t.Context(), config, cellsOf(h, 1)[:1], h.End))
}

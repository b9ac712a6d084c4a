package biller

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug2286OnlyADroppedCellsOwnAddressMayBeSilent(t *testing.T) {
	t.Parallel()
	for silent, goesOn := range map[string]bool{"dropped": true, "added": false} {
		synctest.Test(t, func(t *testing.T) {
			config, cells := tempDB(t), cellsOf(leaseInSecond(""), 1)
			config.DropCells, config.Stores = []string{second}, [][]string{{"first"}, {"replica", "dropped"}}
			billWhile(t, config, []*fakeCell{stalledAt(cells[0], minute(2)), cells[1]}, hasDropped)
			config.Stores[1] = []string{silent}
			ctx, stop := context.WithTimeout(t.Context(), 2*cellPatience)
			defer stop()
			err := run(ctx, config, []source{cellsOf(leaseInSecond(""), 1)[0], late{}})
			if closed := testkit.Must(openDB(t, config.DB).ClosedThrough(t.Context())); ctx.Err() == nil || closed > minute(2) != goesOn {
				t.Errorf("with %q silent, it closed through %v and gave %v", silent, closed, err)
			}
		})
	}
}

func TestBug2287ACellWithADropInAClosedWindowCannotBeAdded(t *testing.T) {
	t.Parallel()
	h, config := twoTenants(4, []int{0}, []int{3}), tempDB(t)
	testkit.Check(t, billUntil(t.Context(), config, []*fakeCell{stalledAt(cellsOf(h, 1)[0], minute(2))}, minute(2)))
	cells := cellsOf(h, 1)
	sealing := &cells[1].pages[cells[1].sealing(minute(2))-1]
	sealing.Sealed = append(sealing.Sealed, cell.Manifest{Start: minute(1), End: minute(2), Drops: make([]cell.Drop, 1)})
	config.AddCells = []string{second}
	if err := billUntil(t.Context(), config, cells, h.End); err == nil || !strings.Contains(err.Error(), "dropped a host") {
		t.Error(err)
	}
}

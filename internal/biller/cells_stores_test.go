package biller

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug2286OnlyADroppedCellsOwnAddressMayBeSilent(t *testing.T) {
	t.Parallel()
	for silent, goesOn := range map[string]bool{"dropped": true, "added": false} {
		synctest.Test(t, func(t *testing.T) {
			config, cells := tempDB(t), cellsOf(leaseInSecond(""), 1)
			config.DropCells, config.Stores = []string{second}, []roster.Target{{Addrs: []string{"first"}}, {Addrs: []string{"replica", "dropped"}}}
			billWhile(t, config, []*fakeCell{stalledAt(cells[0], minute(2)), cells[1]}, hasDropped)
			config.Stores[1].Addrs = []string{silent}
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

func TestBug2293ALostCellsAddressDoesNotPassForACellWithNone(t *testing.T) {
	t.Parallel()
	pin := billdb.Pin{
		Cells:  []billdb.Cell{{ID: 1}, {ID: 2, Name: "lost"}, {ID: 3, Name: "old", Tenure: core.Tenure{Until: minute(1)}}},
		Stores: map[uint64][]string{1: {"first"}, 2: {"lost"}},
	}
	for silent, goesOn := range map[string]bool{"lost": true, "unknown": false} {
		var b biller
		b.LostCells, b.Stores = []string{"lost"}, []roster.Target{{Addrs: []string{"first"}}, {Addrs: []string{silent}}}
		b.roll = rollCall{answers: make(chan named, 2), heard: []named{{status: cell.Status{CellID: 1}}}}
		if only, doubtful := b.lacksOnlyDropped(pin); (only && len(doubtful) == 0) != goesOn {
			t.Errorf("with %q silent, it lacks only dropped cells: %v, and doubts %v", silent, only, doubtful)
		}
	}
}

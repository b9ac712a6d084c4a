package biller

import (
	"context"
	"slices"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
)

// A silent source may be a cell that was dropped and shut down, or one whose addition a restore has undone.
// Only its addresses tell those apart.

func overlap(a, b []string) bool {
	return slices.ContainsFunc(a, func(address string) bool { return slices.Contains(b, address) })
}

// mayBeSilent reports whether a cell can be one of the sources that have not answered.
func (b *biller) mayBeSilent(pin billdb.Pin, c billdb.Cell) bool {
	for i, addresses := range b.Stores {
		if overlap(addresses, pin.Stores[c.ID]) && !slices.ContainsFunc(b.roll.heard, func(n named) bool { return n.index == i }) {
			return true
		}
	}
	return pin.Stores[c.ID] == nil // release 0.4 recorded none
}

// noteStores records the cells that have answered at new addresses.
func (b *biller) noteStores(ctx context.Context) error {
	moved := map[uint64][]string{}
	for _, n := range b.roll.heard {
		if n.index < len(b.Stores) && !slices.Equal(b.Stores[n.index], b.pin.Stores[n.status.CellID]) {
			moved[n.status.CellID] = b.Stores[n.index]
		}
	}
	if len(moved) == 0 {
		return nil
	}
	return b.ask(ctx, func(ctx context.Context) error { return b.db.NoteStores(ctx, moved) })
}

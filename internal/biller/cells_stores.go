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
// Release 0.4 recorded no addresses, so a cell with none can be any source that is not at another silent cell's.
func (b *biller) mayBeSilent(pin billdb.Pin, c billdb.Cell) bool {
	if addresses := pin.Stores[c.ID]; addresses != nil {
		return b.silentAt(addresses) > 0
	}
	var others []string
	for id, addresses := range pin.Stores {
		if b.roll.find(id) < 0 {
			others = append(others, addresses...)
		}
	}
	return b.silentAt(others) < b.roll.silent()
}

// silentAt counts the sources that have one of the addresses, and have not answered.
func (b *biller) silentAt(addresses []string) (count int) {
	for i, store := range b.Stores {
		if overlap(store.Addrs, addresses) && !slices.ContainsFunc(b.roll.heard, func(n named) bool { return n.index == i }) {
			count++
		}
	}
	return count
}

// noteStores records the cells that have answered at new addresses.
func (b *biller) noteStores(ctx context.Context) error {
	moved := map[uint64][]string{}
	for _, n := range b.roll.heard {
		if n.index < len(b.Stores) && !slices.Equal(b.Stores[n.index].Addrs, b.pin.Stores[n.status.CellID]) {
			moved[n.status.CellID] = b.Stores[n.index].Addrs
		}
	}
	if len(moved) == 0 {
		return nil
	}
	return b.ask(ctx, func(ctx context.Context) error { return b.db.NoteStores(ctx, moved) })
}

package biller

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
)

func (b *biller) isToBeLost(c billdb.Cell) bool {
	return !c.Dropped() && slices.Contains(b.LostCells, c.Name)
}

// checkLost refuses to give up what is not one cell of the database, or one that answers.
func (b *biller) checkLost() error {
	for _, name := range b.LostCells {
		c, err := b.pinnedAs("--lost-cell", name)
		if err != nil {
			return err
		}
		if !c.Dropped() && b.roll.find(c.ID) >= 0 {
			return fmt.Errorf("--lost-cell %s: that cell answers, so it is not destroyed; use --drop-cell, which bills all of it first", name)
		}
	}
	return nil
}

// pinnedAs returns the database's cell that a flag names.
func (b *biller) pinnedAs(flag, name string) (billdb.Cell, error) {
	found := slices.DeleteFunc(slices.Clone(b.pin.Cells), func(c billdb.Cell) bool { return c.Name != name })
	if len(found) != 1 {
		return billdb.Cell{}, fmt.Errorf("%s %s: the database has %d cells of that name", flag, name, len(found))
	}
	return found[0], nil
}

// loseCell drops a cell with whatever it had that no checkpoint has, unless the database's cells have changed.
func (b *biller) loseCell(ctx context.Context, slot int) error {
	now := event.TimeOf(time.Now())
	for _, n := range b.roll.heard { // this machine's clock may be slow
		asking, cancel := context.WithTimeout(ctx, cellPatience)
		w, _ := n.Watermark(asking)
		cancel()
		now = max(now, w.CellClock)
	}
	lost, err := query(ctx, b, func(ctx context.Context) (bool, error) {
		return b.db.LoseCell(ctx, b.pin, slot, now)
	})
	if lost {
		b.Log.Warn("gave up a destroyed cell; each window up to now that is still open will record the loss", "cell", b.pin.Cells[slot].Name)
	}
	return err
}

package biller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/witness"
)

// checkLost refuses to give up a cell that has not been seen to be silent.
func (b *biller) checkLost() error {
	for _, name := range b.LostCells {
		slot := b.pin.Named(name)
		switch {
		case slot >= 0 && b.pin.Cells[slot].Dropped(), slices.Contains(b.roll.silent, name):
		case slot >= 0 && b.roll.find(b.pin.Cells[slot].ID) >= 0:
			return fmt.Errorf("--lost-cell %s: that cell answers, so it is not destroyed; use --drop-cell, which bills all of it first", name)
		case b.roll.hasHeard(name):
			return fmt.Errorf("--lost-cell %s: a cell of that name answers, which the database does not bill; add it, or stop it if it has taken a destroyed cell's name", name)
		default:
			return fmt.Errorf("--lost-cell %s: give that cell's --store too, so that it is given up only if it is silent", name)
		}
	}
	return nil
}

// loseCell drops a cell with whatever it had that the database lacks, unless the database's cells have changed.
func (b *biller) loseCell(ctx context.Context, name string) error {
	if err := b.awaitRescues(ctx); err != nil {
		return err
	}
	slot := b.pin.Named(name)
	lose := func(ctx context.Context) (bool, error) { return b.db.LoseCell(ctx, b.pin, slot, b.now(ctx)) }
	if forgotten, found, err := b.findForgotten(ctx, name); err != nil {
		return err
	} else if found {
		lose = func(ctx context.Context) (bool, error) {
			return b.db.AddCell(ctx, b.pin, b.lostCell(ctx, forgotten), cell.Cursor{}, event.MaxTime)
		}
	} else if err := b.checkOneNamed("--lost-cell", name); err != nil {
		return err
	}
	lost, err := query(ctx, b, lose)
	if lost {
		b.Log.Warn("gave up a destroyed cell; each open window that may lack its events will record the loss", "cell", name)
	}
	return err
}

// findForgotten asks the cells for one that the database had added before it went back.
func (b *biller) findForgotten(ctx context.Context, name string) (c cell.BilledCell, found bool, err error) {
	for i := 0; b.pin.Named(name) < 0 && i < len(b.roll.heard) && !found && err == nil; i++ {
		var t cell.Testimony
		t, err = b.awaitTestimony(ctx, b.roll.heard[i], cell.WitnessRequest{})
		c, found = witness.Forgotten(b.own(b.pin, billdb.Closed{}).Database, t, name)
	}
	return c, found, err
}

// lostCell returns a cell of which the database has nothing, and will read nothing.
func (b *biller) lostCell(ctx context.Context, c cell.BilledCell) billdb.Cell {
	return billdb.Cell{ID: c.ID, Name: c.Name, Tenure: core.Tenure{Lost: true, Until: cmp.Or(c.Until, b.now(ctx))}}
}

// now returns the latest of the clocks, since this machine's may be slow.
func (b *biller) now(ctx context.Context) event.Time {
	now := event.TimeOf(time.Now())
	for _, n := range b.roll.heard {
		asking, cancel := context.WithTimeout(ctx, cellPatience)
		w, _ := n.Watermark(asking)
		cancel()
		now = max(now, w.CellClock)
	}
	return now
}

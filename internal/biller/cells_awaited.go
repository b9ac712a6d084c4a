package biller

import (
	"context"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/reader"
)

// A biller that starts while one of its cells is down can close nothing. It reads the others all the same, so
// that it serves their live usage. It begins again once the cell answers.

// mayStartWithout reports whether a silent source is a cell that the database bills, and another such cell has answered.
// No cell may be waiting to come or leave, since that needs the answers.
func (b *biller) mayStartWithout(pin billdb.Pin) bool {
	bills := func(name string) bool { return pin.Named(name) >= 0 && !pin.Cells[pin.Named(name)].Dropped() }
	isNew := func(name string) bool { return pin.Named(name) < 0 }
	if slices.ContainsFunc(slices.Concat(b.LostCells, b.DropCells), bills) || slices.ContainsFunc(b.AddCells, isNew) {
		return false
	}
	return slices.ContainsFunc(b.roll.silent, bills) && slices.ContainsFunc(b.roll.heard, func(n named) bool { return bills(n.status.Cell) })
}

// awaitedCell stands in the slot of such a cell.
type awaitedCell struct{ source }

func (b *biller) awaitsCell() bool { return slices.Contains(b.sources, source(awaitedCell{})) }

var errAwaited = cell.Errorf(cell.Unavailable, "the cell has not answered since the biller started")

func (awaitedCell) Watermark(context.Context) (cell.Watermark, error) {
	return cell.Watermark{}, errAwaited
}

func (awaitedCell) Names(context.Context, cell.NamesRequest) (cell.Names, error) {
	return cell.Names{}, errAwaited
}

func (awaitedCell) each(ctx context.Context, _ reader.StreamOptions, _ func(*reader.Page) error) error {
	<-ctx.Done()
	return ctx.Err()
}

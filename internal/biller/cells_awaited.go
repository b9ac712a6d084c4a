package biller

import (
	"context"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/reader"
)

// A biller that starts while one of its cells is down can close nothing. It reads the others all the same, so
// that it serves their live usage. It begins again once the cell answers.

// mayStartWithout reports whether the database's cells that have not answered can all be sources which have been silent for a
// while. No cell may be waiting to leave, since that needs the answers.
func (b *biller) mayStartWithout(pin billdb.Pin) bool {
	unheard := 0
	for _, c := range pin.Cells {
		switch {
		case c.Dropped():
		case b.isToBeLost(c) || slices.Contains(b.DropCells, c.Name):
			return false
		case b.roll.find(c.ID) < 0:
			unheard++
		}
	}
	isBilled := func(n named) bool { return pin.Slot(n.status.CellID) >= 0 && !pin.HasDropped(n.status.CellID) }
	return 0 < unheard && unheard <= b.roll.silent() && slices.ContainsFunc(b.roll.heard, isBilled) && time.Since(b.roll.began) > cellPatience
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

func (awaitedCell) RegisterClosed(context.Context, string, cell.Cursor, event.Time) error { return nil }

func (awaitedCell) each(ctx context.Context, _ reader.StreamOptions, _ func(*reader.Page) error) error {
	<-ctx.Done()
	return ctx.Err()
}

package biller

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/reader"
)

// beginning is what the start of a cell's log shows.
type beginning struct {
	cursor    cell.Cursor // its very start
	first     event.Time  // the earliest event or loss read, or MaxTime
	watermark event.Time
}

// empty is a time before which the cell will never have an event.
func (s beginning) empty() event.Time { return min(s.first, s.watermark) }

// addCell has the database bill a cell that has no event in a window that is closed. It returns nil also if
// another biller has changed the cells meanwhile.
func (b *biller) addCell(ctx context.Context, n named) error {
	name := n.status.Cell
	if err := b.checkWitnesses(ctx); err != nil {
		return fmt.Errorf("--add-cell %s: %w", name, err)
	}
	for warnedAt := time.Now(); ; {
		reach, err := query(ctx, b, b.db.Reach)
		if err != nil {
			return err
		}
		start, err := b.readBeginning(ctx, n, reach.Settled, reach.Last)
		if err != nil {
			return fmt.Errorf("--add-cell %s: %w", name, err)
		}
		if start.first < reach.Settled {
			return b.refuseLate(ctx, n, start.first, reach.Settled)
		}
		added, err := query(ctx, b, func(ctx context.Context) (bool, error) {
			return b.db.AddCell(ctx, b.pin, n.cell(), start.cursor, start.empty())
		})
		if added {
			b.Log.Info("added a cell", "cell", name)
		}
		if moved, pinErr := b.pinHasMoved(ctx); moved || err != nil || pinErr != nil {
			return errors.Join(err, pinErr)
		}
		if time.Since(warnedAt) > cellPatience {
			warnedAt = time.Now()
			b.Log.Warn("another biller closes windows before the new cell's watermark reaches them; restart that one with the new cell too", "cell", name)
		}
		clock.Sleep(ctx, pinInterval/10)
	}
}

// checkWitnesses fails if a cell that the database bills could not remember a new one, which a restore would then forget.
func (b *biller) checkWitnesses(ctx context.Context) error {
	for _, n := range b.roll.heard {
		if id := n.status.CellID; b.pin.Slot(id) < 0 || b.pin.HasDropped(id) {
			continue
		}
		t, err := b.awaitTestimony(ctx, n, cell.WitnessRequest{})
		if err != nil {
			return err
		}
		if t.Level < cell.WitnessLevel {
			return fmt.Errorf("cell %q is below level %d, so it cannot record which cells the database bills, and a restore could forget the new one; "+
				"nothing was changed. Run `cell upgrade` on that cell first", n.status.Cell, cell.WitnessLevel)
		}
	}
	return nil
}

// refuseLate refuses a cell whose first event is too early, unless that is because another biller has added it and billed that event.
func (b *biller) refuseLate(ctx context.Context, n named, first, settled event.Time) error {
	if moved, err := b.pinHasMoved(ctx); moved || err != nil {
		return err
	}
	return fmt.Errorf("--add-cell %s: it has an event at %v, or has lost one or dropped a host then, and the database is closed through %v, so that would never be billed; "+
		"nothing was changed. Bill this cell with a --db of its own, or move its hosts to a new cell that is added before they start", n.status.Cell, first, settled)
}

func (b *biller) pinHasMoved(ctx context.Context) (bool, error) {
	pin, err := query(ctx, b, b.db.Pinned)
	return err == nil && !pin.Matches(b.pin), err
}

// readBeginning reads a cell from its start, until it finds an event before settled or knows that none will come.
// It goes on to the last checkpoint, which can then be kept, unless an event is before that.
func (b *biller) readBeginning(ctx context.Context, n named, settled, checkpoint event.Time) (beginning, error) {
	slow := time.AfterFunc(cellPatience, func() {
		b.Log.Warn("waiting for a new cell's watermark; `plimsoll status` says why", "cell", n.status.Cell, "needs", max(settled, checkpoint))
	})
	defer slow.Stop()
	start := beginning{first: event.MaxTime}
	err := n.each(ctx, reader.StreamOptions{Follow: true, Bare: true}, func(page *reader.Page) error {
		defer page.Release()
		if start.cursor.IsZero() {
			if page.Watermark != event.Unset {
				return errors.New("retention has dropped the start of its log, which may have had events in closed windows")
			}
			start.cursor = page.Cursor
		}
		for _, batch := range page.Batches {
			if batch.Len() > 0 {
				start.first = min(start.first, slices.Min(batch.Times))
			}
		}
		for _, m := range page.Sealed {
			if len(m.Losses)+len(m.Drops) > 0 { // a closed window could not record that
				start.first = min(start.first, m.Start)
			}
		}
		start.watermark = max(start.watermark, page.Watermark)
		if start.first < settled || start.watermark >= min(start.first, max(settled, checkpoint)) {
			return io.EOF
		}
		return nil
	})
	if errors.Is(err, io.EOF) {
		return start, nil
	}
	return start, err
}

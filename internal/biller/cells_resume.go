package biller

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A host may return to a cell that was dropped. Only the database that dropped the cell can bill it rightly,
// since that one has gone on charging the leases of the host's sandboxes.

func (b *biller) isToBeResumed(c billdb.Cell) bool {
	return c.Dropped() && slices.Contains(b.ResumeCells, c.Name)
}

// checkResumed refuses what is not one cell of the database that can be read again.
func (b *biller) checkResumed() error {
	for _, name := range b.ResumeCells {
		switch c, err := b.pinnedAs("--resume-cell", name); {
		case err != nil:
			return err
		case c.Lost:
			return fmt.Errorf("--resume-cell %s: that cell was given up as destroyed, so windows have closed without its events", name)
		case b.roll.find(c.ID) < 0:
			return fmt.Errorf("--resume-cell %s: no --store names that cell", name)
		case slices.Contains(b.DropCells, name):
			return fmt.Errorf("--resume-cell %s: take that cell out of --drop-cell first", name)
		}
	}
	return nil
}

// mayHaveBeenResumed reports whether only the cell itself can show that it is still dropped. A database that has lost
// the commit which resumed it, as in a restore, has no trace of that.
func (b *biller) mayHaveBeenResumed(c billdb.Cell) bool {
	return c.Dropped() && !c.Lost && !slices.Contains(b.DropCells, c.Name)
}

func (b *biller) warnOfSilentDropped(names ...string) {
	b.Log.Warn("no window closes while a --store is silent that may be a dropped cell, since a restored database forgets --resume-cell; "+
		"if its cell is gone for good, take out that --store", "dropped", strings.Join(names, ","))
}

// checkStillDropped refuses to close the window of a dropped cell's first new event, which could then never be billed.
// It waits for the cell at the start, and once the database has lost commits. At other times the cell may have been shut down.
func (b *biller) checkStillDropped(ctx context.Context) error {
	for slot, c := range b.pin.Cells {
		if !c.Dropped() || c.Lost || b.roll.find(c.ID) < 0 {
			continue
		}
		closed, err := query(ctx, b, b.db.Closed)
		if err != nil {
			return err
		}
		tail, err := b.readDropped(ctx, slot, b.mayHaveBeenResumed(c) && (!b.dropsChecked || closed.Commit < b.lastCommit))
		if err != nil {
			return err
		}
		reach, err := query(ctx, b, b.db.Reach)
		if err != nil {
			return err
		}
		if tail.first != event.MaxTime && tail.first >= max(reach.Settled, reach.Last) {
			return fmt.Errorf("the database has dropped cell %q, which has an event at %v, as after a restore from before the cell was resumed; "+
				"start once with --resume-cell %[1]s, or take out its --store if another database bills it", c.Name, tail.first)
		}
	}
	b.dropsChecked = !b.awaitsCell()
	return nil
}

// readDropped reads a cell from its drop on. Unless it is to wait, it takes silence for the end.
func (b *biller) readDropped(ctx context.Context, slot int, wait bool) (logTail, error) {
	c := b.pin.Cells[slot]
	if wait {
		defer func(dropped source) { b.sources[slot] = dropped }(b.sources[slot])
		b.sources[slot] = b.roll.heard[b.roll.find(c.ID)].source
		defer time.AfterFunc(cellPatience, func() { b.warnOfSilentDropped(c.Name) }).Stop()
	}
	return b.readTail(ctx, slot, c.Until)
}

// resumeCell has the database bill a dropped cell again. It returns nil also if another biller has changed the cells meanwhile.
func (b *biller) resumeCell(ctx context.Context, slot int) error {
	c := b.pin.Cells[slot]
	b.sources[slot] = b.roll.heard[b.roll.find(c.ID)].source
	b.Log.Info("resuming a cell, once its watermark has passed all that is billed", "cell", c.Name)
	for {
		resumed, err := b.tryResuming(ctx, slot)
		if err != nil {
			return fmt.Errorf("--resume-cell %s: %w", c.Name, err)
		}
		if resumed {
			b.Log.Info("resumed a cell; let its hosts in with `DELETE /v1/cell/dropped`", "cell", c.Name)
		}
		if moved, err := b.pinHasMoved(ctx); moved || err != nil {
			return err
		}
		clock.Sleep(ctx, pinInterval/10)
	}
}

// tryResuming reports false if the cell's watermark is behind the database.
func (b *biller) tryResuming(ctx context.Context, slot int) (bool, error) {
	w, err := b.sources[slot].Watermark(ctx) // first, since any event that the reading misses is then at this time or later
	if err != nil {
		return false, err
	}
	tail, err := b.readTail(ctx, slot, b.pin.Cells[slot].Until)
	if err != nil {
		return false, err
	}
	reach, err := query(ctx, b, b.db.Reach)
	if err != nil {
		return false, err
	}
	if err := b.checkNothingMissed(ctx, slot, tail, max(reach.Settled, reach.Last)); err != nil {
		return false, err
	}
	return query(ctx, b, func(ctx context.Context) (bool, error) {
		return b.db.ResumeCell(ctx, b.pin, slot, b.Name, min(tail.first, tail.lossEnd-1, w.Watermark))
	})
}

// checkNothingMissed refuses a cell that may have had an event or a loss between its drop and the time billed.
func (b *biller) checkNothingMissed(ctx context.Context, slot int, tail logTail, billed event.Time) error {
	const advice = "nothing was changed. Bill it with a --db of its own"
	dropped := b.pin.Cells[slot].Until
	switch {
	case tail.first < billed:
		return fmt.Errorf("it has taken an event at %v, since it was dropped; %s", tail.first, advice)
	case tail.lossEnd <= billed:
		return fmt.Errorf("it has declared a loss in window %v, since it was dropped; %s", tail.lossEnd.Add(-b.window), advice)
	case tail.opening <= dropped:
		return nil
	}
	hosts, err := b.sources[slot].Hosts(ctx) // a cell remembers its hosts for longer than its log
	for _, h := range hosts {
		if h.Bound >= dropped && (h.LandedSeq > 0 || h.State == cell.StateLost) {
			return fmt.Errorf("retention has deleted some of its log since it was dropped, which may have had events or a loss of %v; %s", h.Producer, advice)
		}
	}
	return err
}

// watchMarked complains for as long as a cell that is billed refuses hosts. Windows still close, since that is also
// how a cell with no hosts looks while another biller drops it.
func (b *biller) watchMarked(ctx context.Context, s source) error {
	for warnedAt := (time.Time{}); ; {
		asking, cancel := context.WithTimeout(ctx, cellPatience)
		status, _ := s.Status(asking) // no window closes while it is silent
		cancel()
		if status.DroppedBy != "" && time.Since(warnedAt) > time.Minute {
			warnedAt = time.Now()
			b.Log.Warn("a cell that is billed is marked as dropped, so windows close without the hosts that it refuses; "+
				"let them in with `DELETE /v1/cell/dropped`, or give --drop-cell", "cell", status.Cell, "dropped_by", status.DroppedBy)
		}
		if !clock.Sleep(ctx, cellPatience) {
			return ctx.Err()
		}
	}
}

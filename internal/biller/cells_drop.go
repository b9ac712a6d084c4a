package biller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/reader"
)

// droppedCell stands in the slot of a cell that was dropped. Its source is nil unless it is still named.
type droppedCell struct{ source }

func (droppedCell) Names(context.Context, cell.NamesRequest) (cell.Names, error) {
	return cell.Names{}, errors.New("the cell was dropped")
}

// each gives nothing new. What a late event needs read again is as if not retained, unless the cell is still there.
func (c droppedCell) each(ctx context.Context, options reader.StreamOptions, visit func(*reader.Page) error) error {
	if options.Follow {
		<-ctx.Done()
		return ctx.Err()
	}
	if c.source == nil {
		return io.EOF
	}
	options.GiveUp = cellPatience
	if err := c.source.each(ctx, options, visit); cell.CodeOf(err) != cell.Unavailable || ctx.Err() != nil {
		return err
	}
	return io.EOF
}

// announceDropped logs each cell that was billed under an earlier pin, and is dropped now. That may be another
// biller's doing, or that of a commit whose reply was lost. At the start it logs those that it was told
// to drop, since the biller that did so may have been killed before it could.
func (b *biller) announceDropped(was billdb.Pin) {
	for slot, c := range b.pin.Cells {
		awaited := slices.Contains(b.DropCells, c.Name)
		if slot < len(was.Cells) {
			awaited = !was.Cells[slot].Dropped()
		}
		if awaited && c.Dropped() {
			b.logDropped(slot, c.Until)
		}
	}
}

// logDropped does so once for each cell.
func (b *biller) logDropped(slot int, until event.Time) {
	if _, logged := b.loggedDrops.LoadOrStore(slot, true); !logged {
		b.Log.Info("dropped a cell, which may now be shut down", "cell", b.pin.Cells[slot].Name, "until", until)
	}
}

// departure is the dropping of one cell, which goes on beside the billing.
type departure struct {
	*biller
	slot int
	// So many producers were all seen to have left. The cell has something to bill up to until, at least.
	producers int
	until     event.Time
}

// dropCell returns errRepinned once the cell's hosts have left, all of it is billed, and it has been dropped.
func (b *biller) dropCell(ctx context.Context, slot int) error {
	d, name := departure{biller: b, slot: slot}, b.pin.Cells[slot].Name
	var said string
	var saidAt time.Time
	for {
		err := d.try(ctx)
		if err == nil {
			b.logDropped(slot, d.until)
			return errRepinned
		}
		if why := err.Error(); ctx.Err() == nil && (why != said && time.Since(saidAt) > cellPatience || time.Since(saidAt) > time.Minute) {
			said, saidAt = why, time.Now()
			b.Log.Warn("a cell cannot be dropped yet, and is still billed", "cell", name, "why", why)
		}
		if !clock.Sleep(ctx, pinInterval) {
			return ctx.Err()
		}
	}
}

// try drops the cell, or says why not.
func (d *departure) try(ctx context.Context) error {
	if _, err := d.look(ctx); err != nil {
		return err
	}
	reach, err := query(ctx, d.biller, d.db.Reach)
	if err != nil {
		return err
	}
	if err := d.checkBase(reach.Base); err != nil {
		return err
	}
	if err := d.checkManifest(ctx, reach.Base); err != nil {
		return err
	}
	if err := d.checkTail(ctx, reach.Base); err != nil {
		return err
	}
	if err := d.markDropped(ctx, d.sources[d.slot]); err != nil {
		return err
	}
	if again, err := d.look(ctx); again || err != nil {
		return cmp.Or(err, errors.New("another host has come and gone"))
	}
	dropped, err := query(ctx, d.biller, func(ctx context.Context) (bool, error) { return d.db.DropCell(ctx, d.pin, d.slot, d.until) })
	if err == nil && !dropped {
		err = errors.New("the database has changed")
	}
	return err
}

// markDropped has a cell refuse new hosts.
func (b *biller) markDropped(ctx context.Context, s source) error {
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	if err := s.MarkDropped(ctx, b.Name); err != nil {
		return fmt.Errorf("telling it to refuse new hosts: %w", err)
	}
	return nil
}

// look fails while the cell has a host. It reports whether any has left since it last looked.
func (d *departure) look(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	hosts, err := d.sources[d.slot].Hosts(ctx)
	if err != nil {
		return false, err
	}
	if err := checkLeft(hosts); err != nil || d.until != event.Unset && len(hosts) == d.producers {
		return false, err
	}
	w, err := d.sources[d.slot].Watermark(ctx) // a recovered cell, whose hosts may be on their way back, gives none
	if err != nil {
		return true, err
	}
	d.producers, d.until = len(hosts), max(d.until, event.Unset+1)
	for _, h := range hosts {
		if h.State == cell.StateLost || h.State == cell.StateDropped {
			d.until = max(d.until, w.CellClock+1, w.Watermark+1, h.Bound+1) // the windows up to then may have to record that
		}
	}
	return true, nil
}

func stillThere(hosts []cell.Host) []cell.Host {
	return slices.DeleteFunc(slices.Clone(hosts), func(h cell.Host) bool { return h.State.Left() })
}

func checkLeft(hosts []cell.Host) error {
	if present := stillThere(hosts); len(present) > 0 {
		return fmt.Errorf("%d of its hosts have not left, such as %v; use `plimsoll host retire`", len(present), present[0].Producer)
	}
	return nil
}

// checkManifest fails if a loss or a drop lasts into the window after the base checkpoint. A loss reaches past its declaration.
func (d *departure) checkManifest(ctx context.Context, base event.Time) error {
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	m, err := d.sources[d.slot].Window(ctx, base.Window(d.window))
	if err == nil && len(m.Losses)+len(m.Drops) > 0 {
		return fmt.Errorf("its hosts have left, and it waits for window %v to close, which must record a loss or a drop", m.Start)
	}
	return err
}

// checkTail fails if the cell has an event that the base checkpoint lacks.
func (d *departure) checkTail(ctx context.Context, base event.Time) error {
	until := base
	err := d.readSince(ctx, d.slot, base, reader.StreamOptions{}, func(page *reader.Page) error {
		defer page.Release()
		for _, batch := range page.Batches {
			if batch.Len() > 0 {
				until = max(until, d.pin.CloseAt.Due(slices.Max(batch.Times), batch.Cutoff)+1)
			}
		}
		return nil
	})
	if !errors.Is(err, io.EOF) {
		return err
	}
	d.until = until
	return d.checkBase(base)
}

func (d *departure) checkBase(base event.Time) error {
	if base < d.until {
		return fmt.Errorf("its hosts have left, and it waits for a window to close that has a checkpoint after %v", d.until)
	}
	return nil
}

// checkNoHosts refuses a cell that the database has dropped, and that an operator has opened to hosts which now use it.
func (b *biller) checkNoHosts(ctx context.Context) error {
	for _, n := range b.roll.heard {
		slot := b.pin.Slot(n.status.CellID)
		if c := b.pin.Cells[slot]; !c.Dropped() || c.Lost || n.status.DroppedBy != "" || slices.Contains(b.DropCells, c.Name) {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, cellPatience)
		hosts, _ := n.Hosts(asking) // it may have been shut down
		cancel()
		if len(stillThere(hosts)) > 0 {
			return fmt.Errorf("the database has dropped cell %q, which has hosts again: bill it with a --db of its own and take out its --store, "+
				"or if this database was restored from before the cell was resumed, restore a later backup", n.status.Cell)
		}
	}
	return nil
}

// watchDropped lets go of a dropped cell that is still named, and complains for as long as a host uses it.
func (b *biller) watchDropped(ctx context.Context, n named) error {
	for released := false; ; {
		asking, cancel := context.WithTimeout(ctx, cellPatience)
		if !released {
			_, err := n.Witness(asking, cell.WitnessRequest{Database: new(b.own(b.pin, *b.reached.Load()).Database)})
			released = err == nil && n.Unregister(asking, cell.OwnedName(b.Name, b.owner)) == nil
		}
		hosts, _ := n.Hosts(asking) // it may have been shut down
		cancel()
		if err := checkLeft(hosts); err != nil {
			b.Log.Error("a cell that was dropped has hosts again, whose events are not billed", "cell", n.status.Cell, "why", err)
		}
		if b.OnUnbilled != nil && ctx.Err() == nil {
			b.OnUnbilled(n.status.Cell, len(stillThere(hosts)))
		}
		if !clock.Sleep(ctx, time.Minute) {
			return ctx.Err()
		}
	}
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

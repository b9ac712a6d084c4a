package biller

import (
	"context"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
)

// lossWatch stores a cell's losses and drops as it reads of them, so that they are known while the cell is down.
// It also notes when a lost epoch's journal turns up.
type lossWatch struct {
	*biller
	slot int
	lost billdb.LostHosts // of this cell; nil until it has been read
}

func (w *lossWatch) note(ctx context.Context, notices []cell.Notice) error {
	name := w.pin.Cells[w.slot].Name
	if err := w.noteDrops(ctx, name, notices); err != nil {
		return err
	}
	if w.lost == nil && len(notices) > 0 {
		known, err := query(ctx, w.biller, w.db.LostHosts)
		if err != nil {
			return err
		}
		w.lost = slices.DeleteFunc(append(billdb.LostHosts{}, known...), func(h billdb.LostHost) bool { return h.Cell != name })
	}
	var changed billdb.LostHosts
	for _, n := range notices {
		if n.Kind == cell.NoticeLost && n.Loss != nil {
			// This also takes back a return that a second reading has made of an enrolment from before the loss.
			lost := billdb.LostHost{Loss: billdb.Loss{Cell: name, Loss: *n.Loss}}
			w.lost = append(slices.DeleteFunc(w.lost, func(h billdb.LostHost) bool { return h.Producer == n.Producer }), lost)
			changed = append(changed, lost)
		}
		for i := 0; n.Kind == cell.NoticeEnrolled && i < len(w.lost); i++ {
			if lost := &w.lost[i]; lost.Host == n.Host && lost.ReturnedAt == event.Unset && w.goesOnFrom(ctx, n.Producer, lost.Epoch) {
				lost.ReturnedAt = w.now(ctx)
				changed = append(changed, *lost)
			}
		}
	}
	if len(changed) == 0 {
		return nil
	}
	return w.ask(ctx, func(ctx context.Context) error { return w.db.NoteLostHosts(ctx, changed) })
}

func (w *lossWatch) noteDrops(ctx context.Context, name string, notices []cell.Notice) error {
	var drops []cell.Drop
	closed := w.reached.Load().Whole
	for _, n := range notices {
		if n.Drop != nil && n.Drop.To >= closed {
			drops = append(drops, *n.Drop)
		}
	}
	if len(drops) == 0 {
		return nil
	}
	return w.ask(ctx, func(ctx context.Context) error { return w.db.NoteDrops(ctx, name, drops, closed) })
}

// goesOnFrom reports whether the cell says that an epoch has the journal of an earlier one.
func (w *lossWatch) goesOnFrom(ctx context.Context, id event.Producer, earlier event.Epoch) bool {
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	hosts, _ := w.sources[w.slot].Hosts(ctx) // the loss then stays as it was declared
	return slices.ContainsFunc(hosts, func(h cell.Host) bool { return h.Producer == id && h.BranchOf == earlier })
}

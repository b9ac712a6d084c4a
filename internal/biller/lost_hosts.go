package biller

import (
	"context"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
)

// lossWatch stores a cell's losses and drops as it reads of them, so that they are known while the cell is down.
// It also notes when a lost epoch's journal turns up. A standby stores them only when it takes over: if it froze in a write
// to SQLite, it would stop the leader.
type lossWatch struct {
	*biller
	slot int
	lost billdb.LostHosts // of this cell; nil until it has been read

	mu       sync.Mutex
	standsBy bool
	drops    []cell.Drop      // that it has yet to store
	changed  billdb.LostHosts // likewise
}

func (p *pass) newLossWatches(standsBy bool) (watches []*lossWatch) {
	for slot := range p.pin.Cells {
		watches = append(watches, &lossWatch{biller: p.biller, slot: slot, standsBy: standsBy})
	}
	return watches
}

func (w *lossWatch) note(ctx context.Context, notices []cell.Notice) error {
	if len(notices) == 0 {
		return nil
	}
	name := w.pin.Cells[w.slot].Name
	if w.lost == nil {
		known, err := query(ctx, w.biller, w.db.LostHosts)
		if err != nil {
			return err
		}
		w.lost = slices.DeleteFunc(append(billdb.LostHosts{}, known...), func(h billdb.LostHost) bool { return h.Cell != name })
	}
	var drops []cell.Drop
	var changed billdb.LostHosts
	for _, n := range notices {
		if n.Drop != nil {
			drops = append(drops, *n.Drop)
		}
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
	w.mu.Lock()
	defer w.mu.Unlock()
	w.drops, w.changed = append(w.drops, drops...), append(w.changed, changed...)
	return w.store(ctx)
}

// lead stores what a standby has gathered. It must come before a checkpoint that has read past that.
func (w *lossWatch) lead(ctx context.Context) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.standsBy = false
	return w.store(ctx)
}

// store is called under the lock.
func (w *lossWatch) store(ctx context.Context) (err error) {
	closed := w.reached.Load().Whole
	if w.drops = slices.DeleteFunc(w.drops, func(d cell.Drop) bool { return d.To < closed }); w.standsBy {
		return nil
	}
	if len(w.drops) > 0 {
		err = w.ask(ctx, func(ctx context.Context) error { return w.db.NoteDrops(ctx, w.pin.Cells[w.slot].Name, w.drops, closed) })
	}
	if err == nil && len(w.changed) > 0 {
		err = w.ask(ctx, func(ctx context.Context) error { return w.db.NoteLostHosts(ctx, w.changed) })
	}
	w.drops, w.changed = nil, nil
	return err
}

// goesOnFrom reports whether the cell says that an epoch has the journal of an earlier one.
func (w *lossWatch) goesOnFrom(ctx context.Context, id event.Producer, earlier event.Epoch) bool {
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	hosts, _ := w.sources[w.slot].Hosts(ctx) // the loss then stays as it was declared
	return slices.ContainsFunc(hosts, func(h cell.Host) bool { return h.Producer == id && h.BranchOf == earlier })
}

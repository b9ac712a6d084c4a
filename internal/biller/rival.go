package biller

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
)

// Every commit makes another biller of the database start again from a checkpoint. So a biller that has
// been overtaken takes over at once only with a window or a part, which is progress for both. Until it has
// taken over it merges and sweeps nothing, and its pages and checkpoints wait for the other to fall silent.
// That wait doubles for as long as taking over has led to nothing, so it ends up longer than any backlog.
//
// Billing one slice can outlast many such waits, if it reads a cell again or asks much of a distant database,
// and none of that can be saved. So the biller that leads does not fall silent in one: it commits a sign of
// life for as long as answers arrive. One whose reading hangs gives no sign, and is replaced.

// deference is that wait, at first.
const deference = 5 * time.Second

// rivalry is what a biller knows of others.
type rivalry struct {
	hasRival  bool // another biller has overtaken this one
	overtaken bool // in the last pass
	wrote     bool // whether the last pass committed
	doublings int
	// How far the database had come when the last pass began.
	loaded billdb.Closed
	saved  event.Time
}

// deferenceFor returns how long a pass that begins with a session leaves the database to others.
func (r *rivalry) deferenceFor(session *billdb.Session, first time.Duration) time.Duration {
	const maxDoublings = 16
	closed, saved := session.Closed(), event.Unset
	if last := session.Saved().Checkpoint; last != nil {
		saved = last.AsOf
	}
	if saved > r.saved || !r.loaded.Includes(closed) {
		r.doublings = 0
	} else if r.wrote {
		r.doublings = min(r.doublings+1, maxDoublings)
	}
	r.loaded, r.saved, r.wrote = closed, saved, false
	if !r.overtaken {
		return 0
	}
	return first << r.doublings
}

// beginBilling and endBilling enclose the billing of a slice or a part. One that is soon over gives no sign.
func (w *writer) beginBilling() { w.silentSince.Store(new(time.Now())) }
func (w *writer) endBilling()   { w.silentSince.Store(nil) }

// noteAnswer is called for each answer that the book gets from a cell or the database.
func (w *writer) noteAnswer() {
	const perDeference = 4
	since := w.silentSince.Load()
	if since != nil && time.Since(*since) >= w.deference/perDeference && w.leads.Load() && w.silentSince.CompareAndSwap(since, new(time.Now())) {
		_ = w.update(w.ctx, nil, func() { w.signOwed = true })
	}
}

// awaitSilence keeps a biller that does not lead from reading a whole cell again in vain. Its pass ends
// instead, if the other commits during the wait.
func (w *writer) awaitSilence(ctx context.Context) error {
	if w.leads.Load() {
		return nil
	}
	if err := w.update(ctx, func() bool { return !w.deferring }, func() { w.signOwed = true }); err != nil {
		return err
	}
	return w.update(ctx, func() bool { return !w.signOwed }, nil)
}

// exchangeSign gives a sign of life if the biller leads, and otherwise looks for the other's.
func (w *writer) exchangeSign(ctx context.Context) error {
	leads, request := w.leads.Load(), w.session.Verify
	if leads {
		request = w.session.Touch
	}
	if err := w.ask(ctx, request); err != nil {
		return err
	}
	w.wrote = w.wrote || leads
	return w.update(ctx, nil, func() { w.signOwed = false })
}

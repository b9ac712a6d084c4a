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
// A second reading of a cell can outlast many such waits, and none of it can be saved. So the biller that
// leads does not fall silent in one: it commits a sign of life for as long as pages arrive. One whose
// reading hangs gives no sign, and is replaced.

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

// signsOfLife returns what one second reading calls for each of its pages.
func (w *writer) signsOfLife() func() {
	const perDeference = 4
	last := time.Now()
	return func() {
		if time.Since(last) >= w.deference/perDeference && w.leads.Load() {
			last = time.Now()
			_ = w.update(w.ctx, nil, func() { w.signOwed = true })
		}
	}
}

func (w *writer) giveSign(ctx context.Context) error {
	if err := w.ask(ctx, w.session.Touch); err != nil {
		return err
	}
	w.wrote = true
	return w.update(ctx, nil, func() { w.signOwed = false })
}

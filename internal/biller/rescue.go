package biller

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/vigil"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// When a cell falls silent, the leader may have the only copy of its latest events. It rescues them: it stores the cell's tail, and
// saves the sealed slices. That can take minutes, and the operator's next step would end it. So a biller that is told to stop
// first finishes its rescue, and one that is given --lost-cell first waits for the others'.

// A rescue is waited for until it has come no nearer for rescuePatience, as long as its requests have. That is shorter while those fail.
const rescuePatience, failingRescuePatience = patience, 15 * time.Second

type rescue struct {
	through atomic.Int64 // which a checkpoint must reach
	storing atomic.Bool  // a tail
}

// beginRescue takes the end of the sealed slices. The function that it returns says that the tail is stored.
func (w *writer) beginRescue(through event.Time) (stored func()) {
	w.labour.writing.advance()
	w.rescue.through.Store(int64(through))
	w.rescue.storing.Store(true)
	return func() { w.rescue.storing.Store(false) }
}

func (w *writer) owesRescue() bool {
	return w.rescue.storing.Load() || w.keptThrough.Load() < w.rescue.through.Load()
}

// isRescuing reports whether a rescue is unfinished, and has lately come nearer.
func (w *writer) isRescuing() bool {
	within := rescuePatience
	if time.Since(time.Unix(0, w.failedAt.Load())) < failingRescuePatience {
		within = failingRescuePatience
	}
	return w.owesRescue() && (w.labour.writing.hasAdvanced(within) || w.labour.billing.hasAdvanced(within))
}

// awaitStop returns once the process has been told to stop and no rescue is under way, or once ctx ends.
func (b *biller) awaitStop(ctx, process context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-process.Done():
	}
	w := b.writing.Load()
	if w == nil {
		return
	}
	if w.isRescuing() {
		b.Log.Warn("stopping once all that was read of a silent cell is saved; if that cell is destroyed, a kill now loses some of its events")
	}
	for w.isRescuing() && b.writing.Load() == w && clock.Sleep(ctx, vigil.Interval/4) {
	}
	if w.owesRescue() {
		b.Log.Error("stopping before all that was read of a silent cell could be saved; if that cell is destroyed, some of its events are lost")
	}
}

// awaitRescues waits until no other biller is working. One that lacks a cell soon has no other work than its rescue.
// It returns errRepinned once a silent cell has answered, since that must not be given up.
func (b *biller) awaitRescues(ctx context.Context) error {
	for toldAt := (time.Time{}); ; clock.Sleep(ctx, vigil.Interval) {
		working, err := query(ctx, b, func(ctx context.Context) (bool, error) { return vigil.AnyIsWorking(ctx, b.db) })
		if err == nil && len(b.roll.answers) > 0 {
			err = errRepinned
		}
		if err != nil || !working {
			return cmp.Or(err, ctx.Err())
		}
		if time.Since(toldAt) > time.Minute {
			toldAt = time.Now()
			b.Log.Warn("--lost-cell waits for another biller, which is still billing or saving what it has read")
		}
	}
}

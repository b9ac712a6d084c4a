package service

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

// saveLagEvery is the most by which a restart can overstate the lag.
const saveLagEvery = 10 * time.Second

// lag knows when the billing database last had nothing more to deliver. It keeps that in the state, so that a restart clears no alert.
// Only seconds may be called from another goroutine.
type lag struct {
	store    *state.Store
	caughtUp atomic.Pointer[time.Time] // at first, when the delivery began
	saved    time.Time                 // zero until the state has been read
	isSeen   bool                      // this process has itself caught up
}

func newLag(store *state.Store) *lag {
	l := &lag{store: store}
	l.caughtUp.Store(new(time.Now()))
	return l
}

func (l *lag) seconds() float64 { return time.Since(*l.caughtUp.Load()).Seconds() }

// load does nothing once it has succeeded.
func (l *lag) load(ctx context.Context) error {
	if !l.saved.IsZero() {
		return nil
	}
	at, err := l.store.CaughtUp(ctx)
	if err != nil {
		return err
	}
	l.noteWaiting(at)
	return l.save(ctx)
}

// noteWaiting takes a time from before this process since which bills may have waited.
func (l *lag) noteWaiting(since event.Time) {
	if !l.isSeen && since != event.Unset && since.Std().Before(*l.caughtUp.Load()) {
		l.caughtUp.Store(new(since.Std()))
	}
}

func (l *lag) noteCaughtUp(ctx context.Context) error {
	l.caughtUp.Store(new(time.Now()))
	if l.isSeen = true; time.Since(l.saved) < saveLagEvery {
		return nil
	}
	return l.save(ctx)
}

func (l *lag) save(ctx context.Context) error {
	at := *l.caughtUp.Load()
	err := l.store.NoteCaughtUp(ctx, event.TimeOf(at))
	if err == nil {
		l.saved = at
	}
	return err
}

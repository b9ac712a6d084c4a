package biller

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// The cells retain all that follows the base checkpoint, and a full one seals nothing until it has freed
// the closed windows. If the book has by then gone on into the open window, no checkpoint of it can be a
// base. That happens only to windows that release 0.4 or earlier closed, with no checkpoint at their end.
// The biller then goes back, and saves the book as it passes the end of the last closed window.

// errMakeRoom asks for that.
var errMakeRoom = errors.New("a cell may be waiting to free the closed windows, so their end needs a checkpoint")

// watchRoom sets needsRoom while the base lags behind the closed windows in a stall, if a cell says that it
// is full or the stall is long. A cell names only some of what holds it up.
func (p *pass) watchRoom(ctx context.Context, w *writer) {
	const interval, leastStall, longStall = time.Second, 3 * time.Second, time.Minute
	var stood time.Duration
	for low := p.low.Load(); clock.Sleep(ctx, interval); {
		if now := p.low.Load(); now != low {
			low, stood = now, 0
		} else {
			stood += interval
		}
		p.needsRoom.Store(w.baseLags.Load() && stood >= leastStall && p.mayNeedRoom(ctx, stood >= longStall))
	}
}

// mayNeedRoom is false while a cell is down, since going back would drop the only copy of what that cell gave of the open window.
func (b *biller) mayNeedRoom(ctx context.Context, stoodLong bool) bool {
	answers, gone := b.watermarks(ctx), 0
	for _, c := range b.pin.Cells {
		if c.Dropped() && c.Until <= event.Time(b.published.Load()) {
			gone++
		}
	}
	if len(answers)+gone < len(b.pin.Cells) {
		return false
	}
	return stoodLong || slices.ContainsFunc(answers, func(w cell.Watermark) bool {
		return slices.ContainsFunc(w.HeldBy, func(h cell.Holder) bool { return h.Cause == cell.CauseStoreFull })
	})
}

package biller

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// The cells retain all that follows the base checkpoint, and a full one seals nothing until it has freed
// the closed windows. If the book has by then gone on into the open window, no checkpoint of it can be a
// base. The biller then goes back, and saves the book as it passes the end of the last closed window.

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
		p.needsRoom.Store(w.baseLags.Load() && stood >= leastStall && (stood >= longStall || p.anyCellIsFull(ctx)))
	}
}

func (b *biller) anyCellIsFull(ctx context.Context) bool {
	return slices.ContainsFunc(b.watermarks(ctx), func(w cell.Watermark) bool {
		return slices.ContainsFunc(w.HeldBy, func(h cell.Holder) bool { return h.Cause == cell.CauseStoreFull })
	})
}

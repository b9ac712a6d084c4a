package biller

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// This file has the log say what the bills are waiting for.

// watchWaits names what the database is holding a request up for, since the request itself can only time out.
func (b *biller) watchWaits(ctx context.Context) {
	long := b.patience / 6
	for rest := long; clock.Sleep(ctx, rest); {
		asking, cancel := context.WithTimeout(ctx, b.patience)
		waits, _ := b.db.LongWaits(asking, long) // other requests tell of a database that fails
		cancel()
		rest = long
		for _, w := range waits {
			rest = b.patience
			b.Log.Warn("the billing database is holding up a request", "waits_for", w.For, "held_by", w.Holders, "query", w.Query)
		}
	}
}

// watchStall warns each minute while the lowest watermark stands still.
func (p *pass) watchStall(ctx context.Context, intake *core.Intake) {
	for low, quietFrom := p.low.Load(), time.Now(); clock.Sleep(ctx, time.Second); {
		if now := p.low.Load(); now != low {
			low, quietFrom = now, time.Now()
		}
		if time.Since(quietFrom) < time.Minute {
			continue
		}
		for slot, c := range p.pin.Cells {
			if read := intake.PositionOf(slot).Low; read <= event.Time(low) && !c.Dropped() {
				p.explainStall(ctx, slot, read)
			}
		}
		quietFrom = time.Now()
	}
}

// explainStall takes how far a cell that holds up the others has been read.
func (p *pass) explainStall(ctx context.Context, slot int, read event.Time) {
	asking, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	w, err := p.sources[slot].Watermark(asking)
	switch log := p.Log.With("cell", p.pin.Cells[slot].Name); {
	case ctx.Err() != nil:
	case p.tails[slot].hasUnfolded():
		log.Warn("the biller has yet to bill what it has read of a cell, and reads no more meanwhile", "read_through", read)
	case err != nil:
		log.Warn("waiting for a cell that does not answer", "error", err)
	case p.pin.CloseAt.Due(w.Watermark, w.Cutoff) > read.Add(cellPatience):
		log.Warn("cannot read a cell's stream, although the cell answers and its watermark has moved on; check the network to it", "read_through", read, "watermark", w.Watermark)
	default:
		log.Warn("waiting for a cell's watermark; `plimsoll status` says why", "watermark", w.Watermark)
	}
}

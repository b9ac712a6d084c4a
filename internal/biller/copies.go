package biller

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A database that is found in a new home has been restarted, restored or copied. Only a copy needs a position of
// its own, lest retention pass the slower of the two. It shows by the original's biller, which goes on registering.

// RunningFor is a little longer than a cell goes on calling a reader running after it has stopped.
const RunningFor = 11 * time.Second

// findOwner sets the owner of the database's position.
func (b *biller) findOwner(ctx context.Context) error {
	for began := time.Now(); ; {
		owner, err := query(ctx, b, func(ctx context.Context) (string, error) { return b.db.Owner(ctx, b.pin) })
		if err != nil {
			return err
		}
		home, err := query(ctx, b, b.db.Home)
		if err != nil {
			return err
		}
		if home == b.pin.Home {
			if b.owner != "" && b.copyMark != b.pin.Copy { // it was cut off from its database, and so was taken for another's biller
				b.formerOwner = b.owner
			}
			b.owner, b.copyMark = owner, b.pin.Copy
			return nil
		}
		var copied bool
		if b.owner == "" && b.pin.Home != "" && b.OwnerRuns != nil {
			copied = b.OwnerRuns(ctx, owner)
		}
		if copied && time.Since(began) < RunningFor {
			clock.Sleep(ctx, pinInterval/4)
		} else if err := b.ask(ctx, func(ctx context.Context) error { return b.db.Settle(ctx, b.pin.Home, home, copied) }); err != nil {
			return err
		} else if copied {
			b.Log.Warn("this database is a copy of one whose biller still runs, so it takes a position of its own in each cell; "+
				"if you give up the original, remove its position, which retention waits for", "original", owner)
		}
		pin, err := query(ctx, b, b.db.Pinned)
		if err != nil {
			return err
		}
		b.pin.Home, b.pin.Copy = pin.Home, pin.Copy
	}
}

// noteHome records that the database which this biller has been using all along is no copy.
func (b *biller) noteHome(ctx context.Context, recorded string) {
	if home, err := b.db.Home(ctx); err == nil && home != recorded {
		_ = b.db.Settle(ctx, recorded, home, false) // the next look tries again
	}
}

package host

import (
	"context"
	"errors"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const lockRetry = 20 * time.Millisecond

// ErrInUse is in the chain of Open's error if another process has the journal open.
var ErrInUse = disk.ErrLocked

// OpenWhenFree is Open for an upgrade in place: it waits until the old process has closed the
// journal or died. If ctx ends first, the error is both ErrInUse and ctx's.
func OpenWhenFree(ctx context.Context, o Options) (*Journal, error) {
	for {
		j, err := Open(o)
		if !errors.Is(err, ErrInUse) {
			return j, err
		}
		if !clock.Sleep(ctx, lockRetry) {
			return nil, errors.Join(err, ctx.Err())
		}
	}
}

package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/archive/bucket"
)

// guarded is a bucket that is written to only while it has the cell's archive. An unmount leaves an
// empty directory, which would take every write.
type guarded struct {
	bucket.Bucket
	cell identity
	// passedAt is when the check after a write last passed.
	passedAt *atomic.Pointer[time.Time]
}

// checkLasts is how long the check after one write also serves as the check before the next. It is less than a request takes.
const checkLasts = 2 * time.Millisecond

func guard(b bucket.Bucket, cell identity) guarded {
	return guarded{b, cell, new(atomic.Pointer[time.Time])}
}

func (g guarded) check(ctx context.Context) error {
	a := Archive{g.Bucket, g.cell.Cell}
	var found identity
	err := a.getJSON(ctx, a.identityKey(), &found)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("the archive is gone, as %s is missing: if it is on a volume, mount that again", a.identityKey())
	case err == nil && found != g.cell:
		return errOtherCell(found.Cell)
	}
	return err
}

func errOtherCell(name string) error {
	return fmt.Errorf("the archive is of another cell named %q: give another place, or bring that cell back with `plimsoll cell recover --from`", name)
}

// Put also looks afterwards, since a write can take minutes.
func (g guarded) Put(ctx context.Context, key string, write func(io.Writer) error) error {
	if at := g.passedAt.Load(); at == nil || time.Since(*at) > checkLasts {
		if err := g.check(ctx); err != nil {
			return err
		}
	}
	if err := g.Bucket.Put(ctx, key, write); err != nil {
		return err
	}
	if err := g.check(ctx); err != nil {
		return err
	}
	g.passedAt.Store(new(time.Now()))
	return nil
}

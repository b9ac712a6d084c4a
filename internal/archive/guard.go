package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/larchpoint/plimsoll/internal/archive/bucket"
)

// guarded is a bucket that is written to only while it has the cell's archive. An unmount leaves an
// empty directory, which would take every write.
type guarded struct {
	bucket.Bucket
	cell identity
}

func (g guarded) check(ctx context.Context) error {
	a := Archive{g.Bucket, g.cell.Cell}
	var found identity
	err := a.getJSON(ctx, a.identityKey(), &found)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("the archive is gone, as %s is missing: if it is on a volume, mount that again", a.identityKey())
	case err == nil && found != g.cell:
		return fmt.Errorf("the archive is of another cell named %q: give another place, or bring that cell back with `plimsoll cell recover --from`", found.Cell)
	}
	return err
}

// Put also looks afterwards, since a write can take minutes.
func (g guarded) Put(ctx context.Context, key string, write func(io.Writer) error) error {
	if err := g.check(ctx); err != nil {
		return err
	}
	if err := g.Bucket.Put(ctx, key, write); err != nil {
		return err
	}
	return g.check(ctx)
}

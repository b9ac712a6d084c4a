package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/backup"
)

// extent is the range of the windows that have been archived, so that Verify misses the first and the last too.
// It is written after them. Releases up to 0.4.0 wrote none.
type extent struct {
	From event.Time `json:"from"`
	To   event.Time `json:"to"`
}

func (e extent) with(other extent) extent {
	return extent{min(cmp.Or(e.From, other.From), cmp.Or(other.From, e.From)), max(e.To, other.To)}
}

func (a Archive) readExtent(ctx context.Context) (e extent, err error) {
	if err = a.getJSON(ctx, a.extentKey(), &e); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return e, err
}

// saveExtent adds to the archive's extent the windows that the task has written or found.
func (t *windowTask) saveExtent(ctx context.Context) error {
	had, err := t.archive.readExtent(ctx)
	if err != nil && !errors.Is(err, backup.ErrDamaged) {
		return err
	}
	if next := had.with(t.extent); next != had {
		return t.archive.putJSON(ctx, t.archive.extentKey(), next)
	}
	return nil
}

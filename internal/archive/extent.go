package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/backup"
)

// extent is the range of the windows that have been archived, so that Verify misses the first and the last too.
// It begins empty, before any contents that have an Index, and grows after its windows are written. Releases up to 0.4.0 wrote none.
type extent struct {
	From event.Time `json:"from,omitzero"`
	To   event.Time `json:"to,omitzero"`
}

func (e extent) with(other extent) extent {
	return extent{min(cmp.Or(e.From, other.From), cmp.Or(other.From, e.From)), max(e.To, other.To)}
}

// readExtent returns an empty extent for an archive that has never had one.
func (a Archive) readExtent(ctx context.Context) (e extent, err error) {
	c, _ := a.readContents(ctx) // first, as it is written second; its faults are reported with the checkpoints'
	switch err = a.getJSON(ctx, a.extentKey(), &e); {
	case !errors.Is(err, fs.ErrNotExist):
		return e, err
	case c.Index != 0:
		return e, fmt.Errorf("%s is missing", a.extentKey())
	}
	return e, nil
}

// extend adds to the archive's extent, and writes that anew if it is missing or damaged.
func (a Archive) extend(ctx context.Context, by extent) error {
	var had extent
	err := a.getJSON(ctx, a.extentKey(), &had)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, backup.ErrDamaged) {
		return err
	}
	if next := had.with(by); next != had || err != nil {
		return a.putJSON(ctx, a.extentKey(), next)
	}
	return nil
}

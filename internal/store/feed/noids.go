package feed

import (
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// cutShrinkage is about how many times smaller an entry is without its ids.
const cutShrinkage = 4

var scratchColumns = sync.Pool{New: func() any { return new(event.Columns) }}

// cutIDs takes the ids out of the entries, on up to so many cores: finding them means decoding the rest.
func cutIDs(entries []*wire.Logged, cores int) error {
	var group errgroup.Group
	group.SetLimit(max(cores, 1))
	for _, logged := range entries {
		group.Go(func() (err error) {
			scratch := scratchColumns.Get().(*event.Columns)
			defer scratchColumns.Put(scratch)
			logged.Entry, err = entry.WithoutIDs(logged.Entry, scratch)
			return err
		})
	}
	return group.Wait()
}

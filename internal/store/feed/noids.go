package feed

import (
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

var scratchColumns = sync.Pool{New: func() any { return new(event.Columns) }}

// worthCutting reports whether the blocks that would lose their ids are most of the entry. Cutting copies all of the entry,
// and in a large cell nearly every live entry has a few such blocks.
func (s span) worthCutting() bool {
	bytes := 0
	for _, l := range s.Landings {
		if l.WorthCutting() {
			bytes += len(l.Block)
		}
	}
	return 2*bytes > len(s.Data)
}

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

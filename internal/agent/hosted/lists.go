package hosted

import (
	"io"
	"slices"

	"github.com/larchpoint/plimsoll/internal/agent/tracker"
)

// The most of a list that is in memory at once.
const batchItems, batchBytes = 500, 1 << 20

// batch gathers the items of a list as they are decoded.
type batch[T any] struct {
	body   Body
	use    func(items []T, before int) error // before is how many items earlier batches had
	items  []T
	before int
	start  int64 // how much of the body had been read when the batch began
}

func newBatch[T any](body Body, use func(items []T, before int) error) *batch[T] {
	return &batch[T]{body: body, use: use}
}

func (b *batch[T]) add(item T) error {
	offset, err := b.body.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	if len(b.items) == 0 {
		b.start = offset
	}
	b.items = append(b.items, item)
	if len(b.items) < batchItems && offset-b.start < batchBytes {
		return nil
	}
	return b.flush()
}

func (b *batch[T]) flush() error {
	items, before := b.items, b.before
	if len(items) == 0 {
		return nil
	}
	b.items, b.before = nil, before+len(items) // the tracker may still have the slice
	return b.use(items, before)
}

// stoppedSet gathers the first of a request's sandboxes that do not run.
type stoppedSet struct {
	run   *run
	names []tracker.Name
	has   map[tracker.Name]bool
}

func (s *stoppedSet) add(name tracker.Name) {
	if len(s.names) == maxNamed || s.has[name] || s.run.Runs(name) {
		return
	}
	if s.has == nil {
		s.has = map[tracker.Name]bool{}
	}
	s.names, s.has[name] = append(s.names, name), true
}

func (s *stoppedSet) addChanges(changes []tracker.Change) {
	for i := range changes {
		s.add(changes[i].Name)
	}
}

// reply leaves out the sandboxes that a later batch has started again.
func (s *stoppedSet) reply() Reply {
	return Reply{Stopped: append([]tracker.Name{}, slices.DeleteFunc(s.names, s.run.Runs)...)}
}

package ledger

import (
	"iter"
	"slices"

	"github.com/google/btree"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// departed is the producers that have left, in order. They are kept for ever and never change, so
// copies of the table share them, and a copy takes no time.
type departed struct {
	tree          *btree.BTreeG[*Producer]
	lost, dropped int
}

func newDeparted() departed {
	const degree = 32
	return departed{tree: btree.NewG(degree, func(a, b *Producer) bool { return compareNames(a, b) < 0 })}
}

func compareNames(a, b *Producer) int { return a.Compare(b.Producer) }

func (d *departed) add(p *Producer) {
	d.tree.ReplaceOrInsert(p)
	switch p.State {
	case wire.State_STATE_LOST:
		d.lost++
	case wire.State_STATE_DROPPED:
		d.dropped++
	}
}

func (d *departed) clone() departed { return departed{d.tree.Clone(), d.lost, d.dropped} }

func (d *departed) from(first event.Producer) iter.Seq[*Producer] {
	return func(yield func(*Producer) bool) { d.tree.AscendGreaterOrEqual(&Producer{Producer: first}, yield) }
}

// Snapshot is a ledger at one moment. Taking it costs nothing for the producers that have left,
// and it may then be used from another goroutine, one at a time.
type Snapshot struct {
	rest     *wire.LedgerState // all but the producers
	members  []*Producer       // copies
	departed departed
}

// Snapshot returns the present state.
func (l *Ledger) Snapshot() *Snapshot {
	s := &Snapshot{rest: l.state(), departed: l.departed.clone(), members: make([]*Producer, len(l.minimum))}
	for i, p := range l.minimum {
		s.members[i] = new(*p)
	}
	return s
}

// Producers yields the producers by host and epoch, from first on. Those that have left are
// included only if withDeparted.
func (s *Snapshot) Producers(first event.Producer, withDeparted bool) iter.Seq[*Producer] {
	return func(yield func(*Producer) bool) {
		slices.SortFunc(s.members, compareNames)
		at, _ := slices.BinarySearchFunc(s.members, &Producer{Producer: first}, compareNames)
		members := s.members[at:]
		if withDeparted {
			for p := range s.departed.from(first) {
				for len(members) > 0 && compareNames(members[0], p) < 0 {
					if !yield(members[0]) {
						return
					}
					members = members[1:]
				}
				if !yield(p) {
					return
				}
			}
		}
		slices.Values(members)(yield)
	}
}

// Level is the cell's level.
func (s *Snapshot) Level() int { return wire.LevelOf(s.rest.Level) }

// Departed counts the producers that have retired, and those that were declared lost.
func (s *Snapshot) Departed() (retired, lost int) {
	return s.departed.tree.Len() - s.departed.lost - s.departed.dropped, s.departed.lost
}

// Dropped counts the producers that were dropped.
func (s *Snapshot) Dropped() int { return s.departed.dropped }

package ledger

import (
	"iter"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/departed"
)

func compareNames(a, b *Producer) int { return a.Compare(b.Producer) }

// Snapshot is a ledger at one moment. Taking it costs nothing for the producers that have left,
// and it may then be used from another goroutine, one at a time.
type Snapshot struct {
	rest     *wire.LedgerState // all but the producers
	members  []*Producer       // copies
	departed *departed.Table
}

// Snapshot returns the present state.
func (l *Ledger) Snapshot() *Snapshot { return l.SnapshotOf(l.minimum) }

// SnapshotOf is Snapshot with only some of the producers that are in the minimum.
func (l *Ledger) SnapshotOf(members []*Producer) *Snapshot {
	s := &Snapshot{rest: l.state(), departed: l.departed.Clone(), members: make([]*Producer, len(members))}
	for i, p := range members {
		s.members[i] = new(*p)
	}
	return s
}

// Producers yields the producers by host and epoch, from first on. Those that have left are
// included only if withDeparted.
func (s *Snapshot) Producers(first event.Producer, withDeparted bool) iter.Seq[*Producer] {
	return s.ProducersWith(first, func(wire.State) bool { return withDeparted })
}

// ProducersWith is Producers with only those departed producers whose state is wanted. The others are not decoded.
func (s *Snapshot) ProducersWith(first event.Producer, wanted func(wire.State) bool) iter.Seq[*Producer] {
	states := slices.DeleteFunc(s.departed.States(), func(state wire.State) bool { return !wanted(state) })
	return func(yield func(*Producer) bool) {
		slices.SortFunc(s.members, compareNames)
		at, _ := slices.BinarySearchFunc(s.members, &Producer{Producer: first}, compareNames)
		members := s.members[at:]
		for r := range s.departed.From(first) {
			if len(states) == 0 {
				break
			}
			if !slices.Contains(states, r.State) {
				continue
			}
			p := fromRow(r)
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
		slices.Values(members)(yield)
	}
}

// Level is the cell's level.
func (s *Snapshot) Level() int { return wire.LevelOf(s.rest.Level) }

// Departed counts the producers that have retired, and those that were declared lost.
func (s *Snapshot) Departed() (retired, lost int) {
	return s.departed.Count(wire.State_STATE_RETIRED), s.departed.Count(wire.State_STATE_LOST)
}

// Dropped counts the producers that were dropped.
func (s *Snapshot) Dropped() int { return s.departed.Count(wire.State_STATE_DROPPED) }

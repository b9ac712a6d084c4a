package ledger

import (
	"sort"

	"github.com/larchpoint/plimsoll/event"
)

// LandedBy returns a time by which the entry at index had been written, as the marks have it.
func (l *Ledger) LandedBy(index uint64) event.Time {
	next := sort.Search(len(l.marks), func(i int) bool { return l.marks[i].Index >= index })
	if next == len(l.marks) {
		return l.clock
	}
	return event.Time(l.marks[next].Time)
}

package ledger

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Marks tie log indexes to times. They thin out with age, so that a few thousand cover centuries
// and still give an entry's age to within one part in markPrecision.
const (
	markEvery     = time.Second
	markPrecision = 64
)

// Keep returns the first entry that retention must keep: the earliest that is younger than retain,
// that a registered reader has not passed, or that has an event of an unsealed window.
func (l *Ledger) Keep(retain time.Duration) uint64 {
	keep := l.KeepWithoutReaders(retain)
	for _, r := range l.readers {
		keep = min(keep, r.Index)
	}
	return keep
}

// KeepWithoutReaders is what Keep would be if no reader were registered.
func (l *Ledger) KeepWithoutReaders(retain time.Duration) uint64 {
	var keep uint64
	for _, m := range l.marks {
		if event.Time(m.Time) > l.clock.Add(-retain) {
			break
		}
		keep = m.Index
	}
	for _, w := range l.open {
		keep = min(keep, w.FirstIndex)
	}
	return keep
}

// Recent returns the earliest entry, from first on, that is known to be no older than limit, and its age. The age is zero if there is none.
func (l *Ledger) Recent(first uint64, limit time.Duration) (index uint64, age time.Duration) {
	for _, m := range l.marks {
		if age := l.clock.Sub(event.Time(m.Time)); m.Index >= first && age <= limit {
			return m.Index, age
		}
	}
	return first, 0
}

func (l *Ledger) mark(index uint64) {
	now := int64(l.clock)
	if len(l.marks) > 0 && now-l.marks[len(l.marks)-1].Time < markEvery.Microseconds() {
		return
	}
	all := append(l.marks, &wire.LedgerMark{Index: index, Time: now})
	kept := all[:1]
	for i := 1; i < len(all); i++ {
		if i == len(all)-1 || all[i+1].Time-kept[len(kept)-1].Time > (now-all[i+1].Time)/markPrecision {
			kept = append(kept, all[i])
		}
	}
	l.marks = kept
}

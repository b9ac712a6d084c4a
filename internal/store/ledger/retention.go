package ledger

import (
	"sort"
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
// that a registered reader has not passed or may read again, or that has an event of an unsealed window.
func (l *Ledger) Keep(retain time.Duration) uint64 {
	keep := l.KeepWithoutReaders(retain)
	for _, r := range l.readers {
		keep = min(keep, r.Index)
		if l.closesAtCutoff(r.Owner) {
			keep = min(keep, l.firstUnsealedAt(r.Index))
		}
	}
	return keep
}

// firstUnsealedAt returns an entry from before the windows that were unsealed at index, or index if no host was passed there.
// A biller at the cutoff has closed those windows. But to bill their late events it may read them again, as waiting would not have to.
func (l *Ledger) firstUnsealedAt(index uint64) uint64 {
	const lead = 10 * time.Second // by which an event can land before its time
	next := sort.Search(len(l.marks), func(i int) bool { return l.marks[i].Index > index })
	for _, near := range l.marks[max(next-1, 0):min(next+1, len(l.marks))] {
		if near.Unsealed != 0 {
			after := sort.Search(len(l.marks), func(i int) bool { return event.Time(l.marks[i].Time).Add(lead) > event.Time(near.Unsealed) })
			return min(index, l.marks[max(after-1, 0)].Index)
		}
	}
	return index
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

func (l *Ledger) mark(index uint64, window time.Duration) {
	now := int64(l.clock)
	if len(l.marks) > 0 && now-l.marks[len(l.marks)-1].Time < markEvery.Microseconds() {
		return
	}
	m := &wire.LedgerMark{Index: index, Time: now}
	if l.cutoff.at != event.Unset {
		m.Unsealed = int64(l.watermark.Window(window))
	}
	all := append(l.marks, m)
	kept := all[:1]
	for i := 1; i < len(all); i++ {
		if i == len(all)-1 || all[i+1].Time-kept[len(kept)-1].Time > (now-all[i+1].Time)/markPrecision {
			kept = append(kept, all[i])
		}
	}
	l.marks = kept
}

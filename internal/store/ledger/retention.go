package ledger

import (
	"cmp"
	"math"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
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
// A negative retain says that even the last entry is too old, marked or not. If nothing else needs an entry, Keep is then math.MaxUint64.
func (l *Ledger) Keep(retain time.Duration) uint64 {
	return l.keep(retain, l.NeededAtCutoff)
}

// keep is Keep, with what a biller at the cutoff needs.
func (l *Ledger) keep(retain time.Duration, needs func(*wire.ReaderPosition) uint64) uint64 {
	keep := l.KeepWithoutReaders(retain)
	for _, r := range l.readers {
		if l.billsLateEvents(r.Owner, event.Time(l.firstUnbilledPassing(r).GetUnsealed())) {
			keep = min(keep, needs(r))
		} else {
			keep = min(keep, r.Index)
		}
	}
	return keep
}

// NeededAtCutoff returns the first entry that a biller at the cutoff needs. It has closed some windows that were unsealed.
// But to bill their late events it may read them again, as waiting would not have to.
func (l *Ledger) NeededAtCutoff(r *wire.ReaderPosition) uint64 {
	if m := l.firstUnbilledPassing(r); m != nil {
		return min(r.Index, cmp.Or(m.OpenFrom, l.before(event.Time(m.Unsealed))))
	}
	return r.Index
}

// firstUnbilledPassing returns the first mark after which late events could fall due in a window that r has not closed, or nil.
// Where the reader or the marks do not say that, it goes by the reader's position.
func (l *Ledger) firstUnbilledPassing(r *wire.ReaderPosition) *wire.LedgerMark {
	next := sort.Search(len(l.marks), func(i int) bool { return l.marks[i].Index > r.Index })
	for i, m := range l.marks {
		near := i == next-1 || i == next
		if told := m.DueIn != 0 && r.ClosedThrough != 0; told && m.DueIn >= r.ClosedThrough || !told && near && m.Unsealed != 0 {
			return m
		}
	}
	return nil
}

// before returns an entry that precedes every event from a time on. The ledger must have a mark.
// For a time in an absence, that entry also precedes the whole return.
func (l *Ledger) before(from event.Time) uint64 {
	const lead = 10 * time.Second // by which an event can land before its time
	after := sort.Search(len(l.marks), func(i int) bool { return event.Time(l.marks[i].Time).Add(lead) > from })
	return l.marks[max(after-1, 0)].Index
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
	if retain < 0 {
		keep = math.MaxUint64
	}
	return l.openFrom(keep)
}

// openFrom returns the first entry that has an event of an unsealed window, or limit if that is earlier.
func (l *Ledger) openFrom(limit uint64) uint64 {
	for _, w := range l.open {
		limit = min(limit, w.FirstIndex)
	}
	return limit
}

// DefinedFrom returns an entry from which the log has every definition that a reader at index needs. It may be earlier than necessary, by one mark.
func (l *Ledger) DefinedFrom(index uint64) uint64 {
	next := sort.Search(len(l.marks), func(i int) bool { return l.marks[i].Index > index })
	if next == 0 || l.marks[next-1].DefinedFrom == 0 {
		return index
	}
	return min(index, l.marks[next-1].DefinedFrom)
}

// markLookback follows mark, for an entry that is applied.
func (l *Ledger) markLookback(index uint64, e *entry.Entry) {
	if last := &l.marks[len(l.marks)-1]; (*last).DefinedFrom == 0 && (e.Lookback > 0 || e.HasNumbered("")) {
		*last = withDefinedFrom(*last, e.DefinedFrom(index))
	}
}

// withDefinedFrom returns a copy, since snapshots share the marks.
func withDefinedFrom(m *wire.LedgerMark, index uint64) *wire.LedgerMark {
	m = proto.CloneOf(m)
	m.DefinedFrom = index
	return m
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

// mark also marks each change of Unsealed or DueIn, since a return can fill a small store within markEvery.
func (l *Ledger) mark(index uint64, window time.Duration) {
	now := int64(l.clock)
	var unsealed, dueIn int64
	if l.cutoff.at != event.Unset {
		unsealed, dueIn = int64(l.watermark.Window(window)), int64(l.cutoff.at.Window(window))
	}
	if n := len(l.marks); n > 0 {
		if last := l.marks[n-1]; now-last.Time < markEvery.Microseconds() && unsealed == last.Unsealed && dueIn == last.DueIn {
			return
		}
	}
	m := &wire.LedgerMark{Index: index, Time: now, Unsealed: unsealed, DueIn: dueIn}
	if unsealed != 0 {
		m.OpenFrom = min(l.openFrom(index), l.beforePassing(unsealed))
	}
	all := append(l.marks, m)
	kept := all[:1]
	for i := 1; i < len(all); i++ {
		if i == len(all)-1 || all[i+1].Time-kept[len(kept)-1].Time > (now-all[i+1].Time)/markPrecision {
			kept = append(kept, all[i])
		} else {
			kept[len(kept)-1] = covering(kept[len(kept)-1], all[i])
		}
	}
	l.marks = kept
}

// beforePassing returns an entry from some seconds before a pass began, until the watermark leaves that window. A late stop may be dated there.
// A pass that begins with an older watermark is in a return, which such an entry would pin.
func (l *Ledger) beforePassing(unsealed int64) uint64 {
	const passedWithin = 10 * time.Second
	if len(l.marks) == 0 {
		return math.MaxUint64
	}
	switch last := l.marks[len(l.marks)-1]; {
	case last.Unsealed == 0 && l.clock.Sub(l.watermark) < passedWithin, last.Unsealed == unsealed && last.OpenFrom == 0:
		return l.before(event.Time(unsealed))
	case last.Unsealed == unsealed:
		return last.OpenFrom
	}
	return math.MaxUint64
}

// covering returns m, or a copy of it that also keeps what the next mark did.
func covering(m, next *wire.LedgerMark) *wire.LedgerMark {
	if m.DefinedFrom == 0 && next.DefinedFrom != 0 {
		m = withDefinedFrom(m, next.DefinedFrom)
	}
	if next.Unsealed != 0 {
		m = proto.CloneOf(m)
		if m.DueIn = next.DueIn; m.Unsealed == 0 {
			m.Unsealed, m.OpenFrom = next.Unsealed, next.OpenFrom
		}
	}
	return m
}

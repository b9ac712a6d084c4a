// Package runs gives every event one name for good.
//
// Each opening of a journal draws a random run id, and numbers the events that it saves 1, 2, … under
// that id. No copy of the journal, later epoch or recovery of the cell changes such a name, though
// each may give the event another epoch and seq. So "has this event landed?" is a question about sets
// of names, and nobody compares events.
//
// A Table says which name each seq of one epoch has. A Set is a set of names. Ranges is a set of seqs.
package runs

import (
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
)

// ID names a run.
type ID uint64

// MaxForked is how many forked runs a journal remembers, and tells its cell.
const MaxForked = 16

// Derived is an id that every copy of a journal computes alike from the id of an epoch's journal.
// With no purpose, it is the one run of an epoch from before there were runs.
func Derived(journalID []byte, purpose string) ID {
	return ID(xxh3.Hash(append(slices.Clip(journalID), purpose...)))
}

// Span says that the events after seq After, up to the next span, are those of Run that follow its first Skip.
type Span struct {
	Run   ID        `json:"run,string"`
	After event.Seq `json:"after,omitzero"`
	Skip  event.Seq `json:"skip,omitzero"`
}

// Table names the events of an epoch. Its spans are in order, and the last has no end. A span is
// empty if its run saved nothing. No method changes a table in place.
type Table []Span

// Unnamed is the table of an epoch from before there were runs.
func Unnamed(journalID []byte) Table { return Table{{Run: Derived(journalID, "")}} }

// Tip is the latest run.
func (t Table) Tip() ID { return t[len(t)-1].Run }

// Has reports whether the journal has been through a run.
func (t Table) Has(run ID) bool {
	return slices.ContainsFunc(t, func(s Span) bool { return s.Run == run })
}

// Runs is how many different runs it has.
func (t Table) Runs() int {
	seen := map[ID]bool{}
	for _, s := range t {
		seen[s.Run] = true
	}
	return len(seen)
}

// Seqs is the events of span i.
func (t Table) Seqs(i int) Range {
	if i+1 == len(t) {
		return Range{t[i].After, End}
	}
	return Range{t[i].After, t[i+1].After}
}

// Of is the events of a run.
func (t Table) Of(run ID) Ranges { return t.Find(Set{run: Between(0, End)}) }

// spanAfter is the index of the span that holds the event after seq, or -1 if the table begins later.
func (t Table) spanAfter(seq event.Seq) int {
	return sort.Search(len(t), func(i int) bool { return t[i].After > seq }) - 1
}

// at returns the span as it would be if it began after seq.
func (s Span) at(seq event.Seq) Span { return Span{s.Run, seq, s.number(seq)} }

// number is what the run calls the event at seq.
func (s Span) number(seq event.Seq) event.Seq {
	if seq == End {
		return End
	}
	return min(seq-s.After+s.Skip, End)
}

// numbers is number for some events.
func (s Span) numbers(seqs Range) Range { return Range{s.number(seqs.After), s.number(seqs.Through)} }

// seq is the inverse of number.
func (s Span) seq(number event.Seq) event.Seq {
	if number == End {
		return End
	}
	return min(number-s.Skip+s.After, End)
}

// Begin returns the table with a new run, whose first event follows seq.
func (t Table) Begin(run ID, seq event.Seq) Table {
	t = slices.Clone(t)
	for i := range t {
		t[i].After = min(t[i].After, seq) // the disk may have lost events that it had synced
	}
	return append(t, Span{Run: run, After: seq})
}

// Thin returns the table with only so many of its first and last empty spans.
func (t Table) Thin(first, last int) Table {
	var empty []int
	for i := range t {
		if seqs := t.Seqs(i); seqs.After == seqs.Through {
			empty = append(empty, i)
		}
	}
	if len(empty) <= first+last {
		return t
	}
	dropped := empty[first : len(empty)-last]
	var kept Table
	for i, span := range t {
		if _, drop := slices.BinarySearch(dropped, i); !drop {
			kept = append(kept, span)
		}
	}
	return kept
}

// pieces calls visit with each stretch of seqs that lies in one span.
func (t Table) pieces(seqs Ranges, visit func(Span, Range)) {
	for _, r := range seqs {
		for i := max(t.spanAfter(r.After), 0); i < len(t) && t[i].After < r.Through; i++ {
			own := t.Seqs(i)
			piece := Range{max(own.After, r.After), min(own.Through, r.Through)}
			if piece.After < piece.Through {
				visit(t[i], piece)
			}
		}
	}
}

// Names returns the names of some events.
func (t Table) Names(seqs Ranges) Set {
	names := Set{}
	t.pieces(seqs, func(s Span, r Range) {
		if numbers := s.numbers(r); numbers.After < numbers.Through {
			names[s.Run] = append(names[s.Run], numbers)
		}
	})
	for run, numbers := range names {
		names[run] = Union(numbers)
	}
	return names
}

// Find returns the events that have one of the names.
func (t Table) Find(names Set) Ranges {
	var found Ranges
	for i, s := range t {
		own := Between(s.Skip, s.number(t.Seqs(i).Through))
		for _, r := range own.Within(names[s.Run]) {
			found.Add(s.seq(r.After), s.seq(r.Through))
		}
	}
	return found
}

// Select returns the table of an epoch that holds only some of these events, numbered from after+1.
func (t Table) Select(seqs Ranges, after event.Seq) Table {
	var selected Table
	t.pieces(seqs, func(s Span, r Range) {
		selected = append(selected, Span{s.Run, after, s.number(r.After)})
		after += r.Through - r.After
	})
	return selected
}

// From returns the spans that name the events after seq, without the empty ones.
func (t Table) From(seq event.Seq) Table {
	var tail Table
	t.pieces(Between(seq, End), func(s Span, r Range) { tail = append(tail, s.at(r.After)) })
	return tail
}

// Splice returns the table with tail in the place of all that it says from there on.
func (t Table) Splice(tail Table) Table {
	kept := t[:sort.Search(len(t), func(i int) bool { return t[i].After >= tail[0].After })]
	if len(kept) > 0 && kept[len(kept)-1].at(tail[0].After) == tail[0] {
		tail = tail[1:]
	}
	return slices.Concat(kept, tail)
}

// RunEnd is the last event of the span that holds the one at seq.
func (t Table) RunEnd(seq event.Seq) event.Seq { return t.Seqs(max(t.spanAfter(seq-1), 0)).Through }

// Shared is the last seq up to which two tables name every event alike. If one has forgotten its
// oldest spans, the comparison begins where both are known.
func (t Table) Shared(other Table) event.Seq {
	start := max(t[0].After, other[0].After)
	for seq := start; seq < End; {
		i, k := t.spanAfter(seq), other.spanAfter(seq)
		switch {
		case t[i].at(seq) == other[k].at(seq):
			seq = min(t.Seqs(i).Through, other.Seqs(k).Through)
		case seq == start:
			return 0
		default:
			return seq
		}
	}
	return End
}

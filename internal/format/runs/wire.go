package runs

import (
	"errors"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Wire returns the ranges' ends, in order.
func (rs Ranges) Wire() []uint64 {
	var ends []uint64
	for _, r := range rs {
		ends = append(ends, uint64(r.After), uint64(r.Through))
	}
	return ends
}

// RangesOf is the inverse of Ranges.Wire. It leaves out a range that is out of order.
func RangesOf(ends []uint64) Ranges {
	var rs Ranges
	var last event.Seq
	for ; len(ends) >= 2; ends = ends[2:] {
		after, through := event.Seq(ends[0]), event.Seq(ends[1])
		if last <= after && after < through && through <= End {
			rs.Add(after, through)
			last = through
		}
	}
	return rs
}

// Wire returns the set in order of its runs, so that equal sets give equal bytes.
func (s Set) Wire() []*wire.RunRanges {
	var all []*wire.RunRanges
	for _, run := range slices.Sorted(maps.Keys(s)) {
		all = append(all, &wire.RunRanges{Run: uint64(run), Ends: s[run].Wire()})
	}
	return all
}

// SetOf is the inverse of Set.Wire.
func SetOf(all []*wire.RunRanges) Set {
	s := Set{}
	for _, r := range all {
		s.Add(ID(r.Run), RangesOf(r.Ends))
	}
	return s
}

// Wire returns the table as hellos, entries and checkpoints hold it.
func (t Table) Wire() []*wire.Span {
	var spans []*wire.Span
	for _, s := range t {
		spans = append(spans, &wire.Span{Run: uint64(s.Run), After: uint64(s.After), Skip: uint64(s.Skip)})
	}
	return spans
}

// TableOf is the inverse of Table.Wire.
func TableOf(spans []*wire.Span) (Table, error) {
	var t Table
	for i, s := range spans {
		if s.After >= uint64(End) || s.Skip >= uint64(End) || (i > 0 && s.After < spans[i-1].After) {
			return nil, errors.New("the runs of an epoch are out of order")
		}
		t = append(t, Span{ID(s.Run), event.Seq(s.After), event.Seq(s.Skip)})
	}
	if len(t) == 0 {
		return nil, errors.New("an epoch has no run")
	}
	return t, nil
}

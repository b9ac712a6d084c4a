package runs

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/larchpoint/plimsoll/event"
)

// End is a Range's Through for all the events that there will be.
const End = event.Seq(math.MaxInt64)

// Range is the events after After, up to and including Through.
type Range struct {
	After   event.Seq `json:"after"`
	Through event.Seq `json:"through"`
}

// Ranges is a set of events, in order and with no overlap. Only Add changes one in place.
type Ranges []Range

// Between is the events after one seq, up to and including another.
func Between(after, through event.Seq) Ranges {
	var rs Ranges
	rs.Add(after, through)
	return rs
}

// Add takes events that come after all the others.
func (rs *Ranges) Add(after, through event.Seq) {
	switch n := len(*rs); {
	case after >= through:
	case n > 0 && (*rs)[n-1].Through == after:
		(*rs)[n-1].Through = through
	default:
		*rs = append(*rs, Range{after, through})
	}
}

// Union is the events of some ranges, which may overlap and be in any order. It sorts them.
func Union(some []Range) Ranges {
	slices.SortFunc(some, func(a, b Range) int { return cmp.Compare(a.After, b.After) })
	var all Ranges
	var end event.Seq
	for _, r := range some {
		all.Add(max(r.After, end), r.Through)
		end = max(end, r.Through)
	}
	return all
}

// from returns the ranges that have an event after seq.
func (rs Ranges) from(seq event.Seq) Ranges {
	return rs[sort.Search(len(rs), func(i int) bool { return rs[i].Through > seq }):]
}

// Without returns the events that are not among others. It passes over few of those if rs is narrow.
func (rs Ranges) Without(others Ranges) Ranges {
	var rest Ranges
	for _, r := range rs {
		others = others.from(r.After)
		for len(others) > 0 && others[0].Through <= r.Through {
			rest.Add(r.After, others[0].After)
			r.After = max(r.After, others[0].Through)
			others = others[1:]
		}
		if len(others) > 0 {
			r.Through = min(r.Through, others[0].After)
		}
		rest.Add(r.After, r.Through)
	}
	return rest
}

// Within returns the events that are also among others.
func (rs Ranges) Within(others Ranges) Ranges { return rs.Without(rs.Without(others)) }

// With returns the events that are in either set.
func (rs Ranges) With(others Ranges) Ranges {
	all := Between(0, End)
	return all.Without(all.Without(rs).Without(others))
}

// Through returns the events up to seq.
func (rs Ranges) Through(seq event.Seq) Ranges { return rs.Without(Between(seq, End)) }

// Count is the number of events.
func (rs Ranges) Count() event.Seq {
	var count event.Seq
	for _, r := range rs {
		count += r.Through - r.After
	}
	return count
}

// Has reports whether the event at seq is in the set.
func (rs Ranges) Has(seq event.Seq) bool { return seq > 0 && rs.Reach(seq-1) >= seq }

// Reach is the last event of the unbroken stretch that follows seq. It is seq if the next is not in the set.
func (rs Ranges) Reach(seq event.Seq) event.Seq {
	if rs = rs.from(seq); len(rs) > 0 && rs[0].After <= seq {
		return rs[0].Through
	}
	return seq
}

// Before is the seq before the set's first event after seq, or End if it has none.
func (rs Ranges) Before(seq event.Seq) event.Seq {
	if rs = rs.from(seq); len(rs) > 0 {
		return max(rs[0].After, seq)
	}
	return End
}

// Renumber returns the seqs that some events have if those of rs are numbered from after+1.
func (rs Ranges) Renumber(events Ranges, after event.Seq) Ranges {
	var seqs Ranges
	for _, r := range rs {
		for _, e := range Between(r.After, r.Through).Within(events) {
			seqs.Add(after+(e.After-r.After), after+(e.Through-r.After))
		}
		after += r.Through - r.After
	}
	return seqs
}

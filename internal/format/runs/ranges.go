package runs

import (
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

// Without returns the events that are not among others.
func (rs Ranges) Without(others Ranges) Ranges {
	var rest Ranges
	for _, r := range rs {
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
	i := sort.Search(len(rs), func(i int) bool { return rs[i].Through > seq })
	if i == len(rs) || rs[i].After > seq {
		return seq
	}
	return rs[i].Through
}

// Before is the seq before the set's first event after seq, or End if it has none.
func (rs Ranges) Before(seq event.Seq) event.Seq {
	i := slices.IndexFunc(rs, func(r Range) bool { return r.Through > seq })
	if i < 0 {
		return End
	}
	return max(rs[i].After, seq)
}

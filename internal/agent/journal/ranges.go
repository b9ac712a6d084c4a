package journal

import "github.com/larchpoint/plimsoll/event"

// Range is the events after After, up to and including Through.
type Range struct {
	After   event.Seq `json:"after"`
	Through event.Seq `json:"through"`
}

// Ranges is a set of events, in order and with no overlap.
type Ranges []Range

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
func (rs Ranges) Without(others Ranges) (rest Ranges) {
	for _, r := range rs {
		for ; len(others) > 0 && others[0].Through <= r.Through; others = others[1:] {
			rest.Add(r.After, others[0].After)
			r.After = max(r.After, others[0].Through)
		}
		if len(others) > 0 {
			r.Through = min(r.Through, others[0].After)
		}
		rest.Add(r.After, r.Through)
	}
	return rest
}

// Through returns the events up to seq.
func (rs Ranges) Through(seq event.Seq) Ranges { return rs.Without(Ranges{{seq, End}}) }

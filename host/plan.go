package host

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// crowd is fewer sandboxes than the journal's list can hold, however long their names.
const crowd = 1000

// plan returns up to limit events to save next, all dated by one clock. Nothing comes of them until their done is called, in order.
func (l *lifecycles) plan(limit int) (steps []step) {
	var kept []*tracked
	n, until := 0, l.abreast()
	for ; n < len(l.ready) && len(steps) < limit && (len(steps) == 0 || l.ready[n].waits <= until); n++ {
		s := l.ready[n]
		s.waits = 0
		next := l.next(s, limit-len(steps))
		for i, step := range next {
			if len(steps) > 0 && step.basis != steps[0].basis || i > 0 && step.at > until {
				break
			}
			steps = append(steps, step)
		}
		if len(next) > 0 {
			kept = append(kept, s)
		} else if s.ready = false; s.run == nil && !s.unsure && s.kept <= l.clock.now {
			delete(l.sandboxes, s.Name)
		}
	}
	l.ready = l.ready[n-len(kept):]
	copy(l.ready, kept)
	return steps
}

// abreast has a crowd's events saved in the order of their times, to within a step. The next tracker can then tell from
// those that are listed how far the others had got. It sorts those that are ready, and returns how far they may now go.
func (l *lifecycles) abreast() event.Time {
	if !l.past.ordered && len(l.sandboxes) <= crowd {
		return event.MaxTime
	}
	for _, s := range l.ready {
		if s.waits != 0 {
			continue
		}
		if next := l.next(s, 1); len(next) > 0 {
			s.waits = next[0].at
			if s.run != nil && len(s.sized) == 0 && s.run.last < l.clock.now.Add(-l.past.reach) {
				s.waits = 1 // it must be listed before a later event can suggest that a slow clock dated it
			}
		}
	}
	slices.SortStableFunc(l.ready, func(a, b *tracked) int { return cmp.Compare(a.waits, b.waits) })
	first := slices.IndexFunc(l.ready, func(s *tracked) bool { return s.waits != 0 })
	if first < 0 || first == len(l.ready)-1 {
		return event.MaxTime
	}
	step := min(l.lease, cmp.Or(l.past.lease, l.lease)) / 3
	return max(l.ready[first].waits.Add(step), l.ready[first+1].waits) - 1
}

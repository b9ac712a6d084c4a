package naive

import (
	"maps"
	"reflect"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// What follows is rule 8: where the time ends of a stay that has lost the sandbox to another host.

const skew = second / 4

func (s *stay) endsWith(kind event.Type) bool { return s.stop != nil && s.stop.Type == kind }

// droppedBy reports whether an old host's event shows that a stay was only a copy: it still renewed at the reap, to within the skew.
func (s *stay) droppedBy(e *Event) bool {
	return e.Type == event.Renew && e.Place() > s.events[0].Place() && s.endsWith(event.Reap) && s.stop.Place() < e.Place()+skew
}

// outlasts reports whether a stay shows that an old host's last event did not abort its move.
func (s *stay) outlasts(e *Event) bool {
	return s.last().Place() >= e.Place()+second || s.endsWith(event.Hibernate)
}

// racedBy reports whether a stay began with an adopt, and an earlier one has only a renew that raced it to show afterwards.
func (s *stay) racedBy(old *stay) bool {
	adopt := s.events[0]
	return adopt.Type == event.Adopt && tookOver(adopt, old.events[0]) &&
		(old.last().Place() < adopt.Place()+second || s.outlasts(old.last())) &&
		!old.endsWith(event.Hibernate) && !s.droppedBy(old.last())
}

// overBefore reports whether a stay has stopped before an event, and began too long before for skew to be the cause.
func (s *stay) overBefore(e *Event) bool {
	return s.events[0].Place() <= e.Place()-skew && s.stop != nil && s.stop.Place() < e.Place()
}

// nextTake returns the first take by another host that bears on a stay and is ordered after an event, or nil.
func (j *judge) nextTake(s *stay, after *Event) *Event {
	for _, e := range j.events {
		if e.isTake() && !e.sameHost(s.events[0]) && j.related(e, s.events[0]) && byPlace(after, e) < 0 {
			return e
		}
	}
	return nil
}

// claimedOn returns the stay that a host went on with by claiming again, with no stop between, or else s.
func (j *judge) claimedOn(s *stay) *stay {
	for _, next := range j.stays {
		if next.follows == s && next.events[0].Type == event.Claim {
			return j.claimedOn(next)
		}
	}
	return s
}

// goneBefore is overBefore, where the stop may follow further claims by the stay's host.
func (j *judge) goneBefore(s *stay, e *Event) bool {
	return s.events[0].Place() <= e.Place()-skew && j.claimedOn(s).stop != nil && j.claimedOn(s).stop.Place() < e.Place()
}

// endedElsewhere reports whether another host adopted the sandbox after the last take or renew of s, and was gone before a claim.
func (j *judge) endedElsewhere(s *stay, claim *Event) bool {
	return slices.ContainsFunc(j.stays, func(next *stay) bool {
		adopt := next.events[0]
		moved := adopt.Type == event.Adopt && !adopt.sameHost(s.last()) && j.related(adopt, s.last()) && byPlace(s.last(), adopt) < 0
		return moved && !adopt.AtLevel1 && j.goneBefore(next, claim)
	})
}

// repeatedOn is claimedOn, as far as the claims are repeats.
func (j *judge) repeatedOn(s *stay) *stay {
	for _, next := range j.stays {
		if next.follows == s && next.events[0].Type == event.Claim && !next.fresh {
			return j.repeatedOn(next)
		}
	}
	return s
}

// adopted reports whether a stay began with an adopt, or repeats one that did.
func (s *stay) adopted() bool {
	return s.events[0].Type == event.Adopt || s.events[0].Type == event.Claim && !s.fresh && s.follows.adopted()
}

// swapped reports whether a stay's adopt took the sandbox from one that skew has placed just after it.
func (j *judge) swapped(s, from *stay) bool {
	adopt, take := s.events[0], from.events[0]
	switch {
	case adopt.Type != event.Adopt || take != j.nextTake(s, adopt) || take.Place() >= adopt.Place()+second:
		return false
	case j.goneBefore(s, take):
		return false
	case take.Type == event.Wake:
		return !s.endsWith(event.Hibernate) || s.stop.Place() >= take.Place()+second
	case take.Type != event.Adopt:
		return false
	case s.follows != nil && take == j.nextTake(s, s.follows.events[0]):
		return true
	default:
		return from.follows == nil && (s.endsWith(event.Hibernate) || s.last().Place() > take.Place()+second)
	}
}

// aborts reports whether a stay's adopt takes the sandbox back from the adopt that took it from its host.
func (j *judge) aborts(s *stay, move *Event) bool {
	adopt := s.events[0]
	return adopt.Type == event.Adopt && move.Type == event.Adopt && byPlace(move, adopt) < 0 &&
		s.follows != nil && move == j.nextTake(s, s.follows.events[0])
}

// leftAt returns the time that the cover of a stay's last event cannot pass, and the stay that outlasts it, if that is why.
func (j *judge) leftAt(s *stay, cuts []*Event) (event.Time, *stay) {
	first, heard := s.events[0], s.last().Place()
	for _, next := range j.stays {
		switch adopt := next.events[0]; {
		case adopt.Type != event.Adopt || adopt.sameHost(first) || !j.related(adopt, first):
		case adopt.Place() <= heard-second && !j.repeatedOn(next).outlasts(s.last()):
		case j.swapped(next, s) && !s.endsWith(event.Hibernate):
			if adopt.Place() > heard-second {
				return heard, nil
			}
			return heard, j.repeatedOn(next)
		case next.droppedBy(s.last()) || next.overBefore(first):
		case !tookOver(adopt, first) || j.swapped(s, next):
		case adopt.Place() <= heard-second && !s.endsWith(event.Hibernate):
			return heard, j.repeatedOn(next)
		case s.endsWith(event.Reap) && adopt.Place() <= s.stop.Place():
			if j.mayPrecede(next, first) {
				cuts = slices.DeleteFunc(slices.Clone(cuts), func(cut *Event) bool { return cut.Place() <= first.Place()+second })
				return max(j.stoppedAfter(adopt, first, cuts), heard), nil
			}
			left := j.stoppedAfter(adopt, first, cuts)
			if expiry, _ := j.expiry(next.last()); next.stop == nil {
				left = min(left, expiry)
			}
			return max(left, heard), nil
		}
	}
	return never, nil
}

// limit returns the time that the cover of a stay's nth event cannot pass.
func (j *judge) limit(s *stay, n int, cuts []*Event) event.Time {
	if n < len(s.events)-2 {
		return never
	}
	switch left, by := j.leftAt(s, cuts); {
	case n == len(s.events)-1:
		return left
	case by != nil && by.endsWith(event.Hibernate) && s.events[n].Place() < by.stop.Place()+second:
		return by.stop.Place()
	}
	return never
}

// mayPrecede reports whether an adopt is ordered before a claim, and had an earlier life of the name to take.
func (j *judge) mayPrecede(s *stay, claim *Event) bool {
	adopt := s.events[0]
	for _, earlier := range slices.Backward(j.stays[:slices.Index(j.stays, s)]) {
		if j.related(earlier.events[0], adopt) {
			return byPlace(adopt, claim) < 0 && j.leftFor(adopt, earlier.events[0])
		}
	}
	return false
}

// stoppedAfter returns the place of the first stop after an adopt, among the cuts of the stay that an event begins.
// It passes over a reap if the next cut shows that the sandbox ran on.
func (j *judge) stoppedAfter(adopt, first *Event, cuts []*Event) event.Time {
	for i, cut := range cuts {
		ranOn := cut.Type == event.Reap && i+1 < len(cuts) && j.adopts(cuts[i+1], first)
		if cut.isStop() && byPlace(adopt, cut) < 0 && !ranOn {
			return cut.Place()
		}
	}
	return never
}

// adopts reports whether a cut is an adopt, and does not bring from another cell a sandbox other than e's.
func (j *judge) adopts(cut, e *Event) bool {
	return cut.Type == event.Adopt && (!j.arrives[cut] || j.instance[cut] == j.instance[e])
}

// nextLife returns the first claim with no terms that another host makes after a stay begins and by some
// time, if the stay has nothing to show a second after it. Otherwise it returns nil.
func (j *judge) nextLife(s *stay, by event.Time) *Event {
	first := s.events[0]
	i := slices.IndexFunc(j.stays, func(other *stay) bool {
		claim := other.events[0]
		return other.fresh && !claim.sameHost(first) && j.related(claim, first) && first.Place() < claim.Place() && claim.Place() <= by
	})
	if i < 0 || s.final().Place() >= j.stays[i].events[0].Place()+second {
		return nil
	}
	return j.stays[i].events[0]
}

// leftFor reports whether the stay of an event has left a sandbox for a take to go on with.
func (j *judge) leftFor(take, e *Event) bool {
	s := j.stayOf(e)
	return s.stop == nil || s.stop.Place() > take.Place()-second || take.Type == event.Wake && s.endsWith(event.Hibernate)
}

func (j *judge) stayOf(e *Event) *stay {
	return j.stays[slices.IndexFunc(j.stays, func(s *stay) bool { return slices.Contains(s.events, e) })]
}

// outgrew reports whether the stay s was a copy that was dropped, and the old host resized the sandbox after that copy began.
func (j *judge) outgrew(old, s *stay) bool {
	adopt := s.events[0]
	if adopt.Type != event.Adopt || adopt.AtLevel1 || !s.droppedBy(old.last()) {
		return false
	}
	after := min(adopt.Place()+skew, s.stop.Place())
	for i, renew := range old.events[1:] {
		if renew.Place() > after && !reflect.DeepEqual(j.unleased(old.events[i], adopt), j.unleased(renew, adopt)) {
			return true
		}
	}
	return false
}

// disputed applies rule 3 again as if every adopt had landed at level 2. It returns the first microsecond of each stay that then starts with other terms.
func (j *judge) disputed() (spans []Span) {
	billed := maps.Clone(j.terms)
	for _, e := range j.events {
		e.AtLevel1 = e.AtLevel1 && e.Type != event.Adopt
	}
	j.findTerms()
	for _, s := range j.stays {
		if first := s.events[0]; !reflect.DeepEqual(billed[first], j.terms[first]) {
			spans = append(spans, Span{first.Place(), first.Place() + 1})
		}
	}
	return spans
}

// unleased returns the terms in force at an event, without the lease. For an adopt of level 3 it also leaves out those that are 0 or empty.
func (j *judge) unleased(e, adopt *Event) terms {
	t := j.terms[e]
	t.values = maps.Clone(t.values)
	delete(t.values, event.LeaseMS)
	if !adopt.BeforeLevel3 {
		maps.DeleteFunc(t.values, func(_ string, amount int64) bool { return amount == 0 })
		t.sizes, t.dimensions = append([]event.Value{}, t.sizes...), append([]event.Label{}, t.dimensions...)
		t.sizes = slices.DeleteFunc(t.sizes, func(size event.Value) bool { return size.Amount == 0 })
	}
	return t
}

// deposes reports whether a take finds the sandbox as one stay left it, though an old one is heard later.
func (j *judge) deposes(s, old *stay, take *Event) bool {
	next, first, word := s.events[0], old.events[0], s.final()
	if first.Type == event.Claim && (j.goneBefore(s, first) || j.endedElsewhere(s, first)) {
		return false
	}
	if s.endsWith(event.Reap) && j.leftFor(take, first) {
		if j.outgrew(old, s) {
			return false
		}
		word = s.last()
	}
	followed := tookOver(next, first) && !j.swapped(old, s) || j.swapped(s, old) || old.unbegun && next.Type == event.Adopt
	sleeps := s.adopted() && s.endsWith(event.Hibernate) && !old.unbegun && !s.overBefore(first)
	return followed && !next.sameHost(first) && j.related(next, first) &&
		!old.endsWith(event.Hibernate) && j.leftFor(take, j.claimedOn(s).events[0]) && (sleeps || old.last().Place() < word.Place()+second)
}

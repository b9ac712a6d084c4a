package rules

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// A sandbox that died just after its last renew leaves the same events as one that ran until its host went down, and one
// that a reboot restored leaves none until its next renew. No charge is right for both. So rule 13 lists the time
// in which such a run ended or resumed, and changes no amount.

// Undated is that time. A late event may yet date the run, so it is listed only in the window that has Due.
type Undated struct{ From, To, Due event.Time }

// MayBeUndated reports whether rule 13 can list the time after the step's takes and renews. Earlier releases
// may have billed what landed below level 3, and listed nothing.
func (s *Step) MayBeUndated() bool { return s.Boot.AtLevel3() && s.Leased() }

// silenceAfter returns the listing of a run whose host says nothing after a time. A daemon or its journal is
// often away for some leases, and then proves all that time, so this waits far longer.
func silenceAfter(from, heard, lease event.Time) Undated {
	to := heard + max(lease, AssumedLease)
	return Undated{From: from, To: to, Due: to}
}

// listUndated is that part of rule 13, for one host. It must come before weigh, which turns signs into renews.
func (j *Judge) listUndated(own []*point) {
	for i, p := range own {
		if !p.step.MayBeUndated() || !IsTake(p.kind) && p.kind != event.Renew {
			continue
		}
		u, listed := j.undatedAfter(own[i:])
		if !listed {
			continue
		}
		j.Undated = append(j.Undated, u)
		if p != &j.points[len(j.points)-1] {
			j.Awaited = max(j.Awaited, u.Due)
		}
	}
}

// undatedAfter returns the time after the first of a host's points, which is a take or renew, and whether that is listed.
func (j *Judge) undatedAfter(from []*point) (u Undated, listed bool) {
	p, next := from[0], nextFact(from)
	doubt := slices.IndexFunc(from[:next], (*point).isDoubt)
	goesOn, rebooted := goesOn(from)
	var to event.Time
	switch {
	case goesOn:
		to = from[next].place
		listed = rebooted || doubt >= 0 && to > from[doubt-1].place+p.step.Lease
	case doubt >= 0:
		to, listed = from[doubt].place, true
	case next < len(from):
		to = from[next].place
		listed = rebooted || from[next].kind != event.Adopt || j.begunElsewhere(p, to)
	default:
		return silenceAfter(p.place, from[next-1].place, p.step.Lease), true
	}
	return Undated{From: p.place, To: to, Due: to + p.step.Lease}, listed && p.place < to
}

// begunElsewhere reports whether another host claims or wakes the sandbox between a point and a time.
// An adopt at that time then aborts no move.
func (j *Judge) begunElsewhere(p *point, until event.Time) bool {
	for i := int(p.next) + 1; i < len(j.points) && j.points[i].place < until; i++ {
		take := &j.points[i]
		begins := take.part == firstPart && (take.step.Kind == event.Claim || take.step.Kind == event.Wake)
		if begins && take.host != p.host && take.place > p.place {
			return true
		}
	}
	return false
}

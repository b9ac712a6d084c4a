package naive

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// Undated is time in which a run ended or resumed, and no event says when. It is listed in the window that has Due.
type Undated struct {
	Span
	Due event.Time
}

// ownLease returns the lease that an event itself gives, if it gives one.
func (e *Event) ownLease() (lease event.Time, given bool) {
	at := slices.IndexFunc(e.Values, func(v event.Value) bool { return v.Name == event.LeaseMS })
	if at < 0 {
		return 0, false
	}
	return leaseOf(e.Values[at].Amount), true
}

// undatedAfter is the part of rule 13 for undated runs. It returns the time after one of a host's events, if that is listed.
func (j *judge) undatedAfter(own []*Event, at int) (u Undated, listed bool) {
	e := own[at]
	lease, leased := e.ownLease()
	if !e.Tracked || e.BeforeLevel3 || !leased || !e.isTake() && e.Type != event.Renew {
		return u, false
	}
	next := nextFact(own, at)
	doubt := at + slices.IndexFunc(own[at:next], (*Event).isDoubt)
	doubted, rebooted := doubt > at, false
	for i := at; i < next; i++ {
		rebooted = rebooted || wentDown(own, i)
	}
	var to event.Time
	switch {
	case next < len(own) && !own[next].isTake():
		to = own[next].Place()
		listed = rebooted || doubted && to > own[doubt-1].Place()+lease
	case doubted:
		to, listed = own[doubt].Place(), true
	case next < len(own):
		to = own[next].Place()
		listed = rebooted || own[next].Type != event.Adopt || j.begunElsewhere(e, own[next])
	default:
		to = own[next-1].Place() + max(lease, hour)
		return Undated{Span{e.Place(), to}, to}, true
	}
	return Undated{Span{e.Place(), to}, to + lease}, listed && e.Place() < to
}

// begunElsewhere reports whether another host claims or wakes the sandbox between two events of one host.
func (j *judge) begunElsewhere(from, to *Event) bool {
	return slices.ContainsFunc(j.events, func(e *Event) bool {
		return (e.Type == event.Claim || e.Type == event.Wake) && !e.sameHost(from) && from.Place() < e.Place() && e.Place() < to.Place()
	})
}

package naive

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// What follows is rules 10 to 13. They turn what a tracker stated into the events of a daemon that was never late.

// reach is how far rule 12 lets a take or renew cover.
type reach int

const (
	byLease  reach = iota // what rules 4 and 5 give
	nothing               // the host went down before its next event
	toAdopt               // a doubt came next, and stands
	ifInTime              // a doubt came next, and a renew or stop after that
	toNext                // up to the host's next event, whatever the lease
)

// Span is the time between two events of one host.
type Span struct{ From, To event.Time }

func (e *Event) isAssumed() bool { return event.IsAssumed(e.Labels) }

func (e *Event) isNote(kind event.NoteKind) bool { return e.Type == event.Note && e.Note == kind }

func (e *Event) isDoubt() bool {
	return e.isNote(event.Missing) || e.Tracked && e.isStop() && e.isAssumed()
}

func (e *Event) isAssumedWake() bool { return !e.Tracked && e.Type == event.Wake && e.isAssumed() }

// isChange reports whether an event is a take, resize or stop that really happened.
func (e *Event) isChange() bool {
	if e.Type == event.Renew {
		return e.Tracked && e.Change != ""
	}
	return e.isTake() && !e.isAssumedWake() || e.isStop() && !e.isAssumed()
}

// onlyMeters reports whether an event is a renew that rule 2 takes for a carrier of meters.
func (e *Event) onlyMeters() bool {
	givesTerms := e.Sizes != nil || e.Dimensions != nil || slices.ContainsFunc(e.Values, func(v event.Value) bool { return event.IsSize(v.Name) })
	return e.Type == event.Renew && !e.Tracked && !e.AtLevel1 && len(e.Values) > 0 && !givesTerms
}

// GuessedPlaces is the part of rule 13 for the field guessed. It returns the place of each event that the rule counts.
func GuessedPlaces(events []Event) (places []event.Time) {
	for _, e := range events {
		if e.Guessed {
			places = append(places, e.Place())
		}
	}
	return places
}

// restate applies rules 10 to 13 to each host's events.
func (j *judge) restate() {
	var restated []*Event
	for i, e := range j.events {
		if !slices.ContainsFunc(j.events[:i], e.sameHost) {
			own := slices.DeleteFunc(slices.Clone(j.events), func(f *Event) bool { return !f.sameHost(e) })
			restated = append(restated, j.weigh(withoutMistaken(applyHolds(own)))...)
		}
	}
	slices.SortFunc(restated, byPlace)
	j.events = restated
}

// holder returns the last change before one of a host's events, if that holds there, and else nil.
func holder(own []*Event, at int) *Event { return heardAt(own, at, (*Event).isChange) }

// outlasted reports whether a stop of level 4 holds at one of a host's events, whatever resizes lie between.
func outlasted(own []*Event, at int) bool {
	stop := heardAt(own, at, func(e *Event) bool { return e.isChange() && e.Type != event.Renew })
	return stop != nil && stop.isStop() && !stop.BeforeLevel4
}

// heardAt returns the last change of some kind before one of a host's events, if a heard note for it follows that event.
func heardAt(own []*Event, at int, counts func(*Event) bool) *Event {
	from := at
	for from >= 0 && !counts(own[from]) {
		from--
	}
	if from < 0 || from == at || !own[from].Tracked || own[from].Change == "" {
		return nil
	}
	for _, later := range own[at:] {
		switch {
		case !later.Tracked || later.Change != own[from].Change:
		case later.isNote(event.Heard):
			return own[from]
		case later.isChange(): // the same change again, to which any later heard belongs
			return nil
		}
	}
	return nil
}

// applyHolds is rule 10, for one host's events.
func applyHolds(own []*Event) (kept []*Event) {
	for i, e := range own {
		change, renews := holder(own, i), e.Type == event.Renew || e.isAssumedWake()
		switch {
		case e.isNote(event.Heard):
			continue
		case (e.isStop() && e.isDoubt() || renews && !e.onlyMeters()) && outlasted(own, i):
			continue
		case change == nil:
		case e.isStop() && e.isDoubt(), renews && change.isStop() && !e.onlyMeters():
			continue
		case renews:
			e.sizedBy = change
		}
		kept = append(kept, e)
	}
	return kept
}

// watched reports whether some boot has an event on each side of the time after one of a host's events.
// The later side ends with the next take or stop, and before the next event that is not tracked.
func watched(own []*Event, at int) bool {
	for _, later := range own[at+1:] {
		if !later.Tracked {
			break
		}
		if later.Boot != "" && slices.ContainsFunc(own[:at+1], func(e *Event) bool { return e.Tracked && e.Boot == later.Boot }) {
			return true
		}
		if later.isTake() || later.isStop() {
			break
		}
	}
	return false
}

// neighbours reports whether one of a host's events and the next are both tracked.
func neighbours(own []*Event, at int) bool {
	return at+1 < len(own) && own[at].Tracked && own[at+1].Tracked
}

// wentDown reports whether a new boot comes after one of a host's events.
func wentDown(own []*Event, at int) bool {
	return neighbours(own, at) && own[at+1].Boot != "" && !watched(own, at)
}

// nextFact returns the index of a host's next take, renew or stop that is no doubt, or len(own).
func nextFact(own []*Event, at int) int {
	for at++; at < len(own) && (own[at].isDoubt() || own[at].Type == event.Note); at++ {
	}
	return at
}

func (e *Event) savedBefore(f *Event) bool {
	return e.Epoch < f.Epoch || e.Epoch == f.Epoch && e.Seq < f.Seq
}

// mistaken reports whether one of a host's events is a sign that a tracker gave because it took a later run's resize for this run's.
func mistaken(own []*Event, at int) bool {
	sign, before := own[at], at
	for before > 0 && own[before].Type == event.Note {
		before--
	}
	inLease := func(v event.Value) bool {
		return v.Name == event.LeaseMS && v.Amount >= int64(sign.Place()-own[before].Place()+999)/1000
	}
	changes := slices.DeleteFunc(slices.Clone(own[at:]), func(e *Event) bool { return !e.Tracked || !e.isChange() })
	if !own[before].isStop() && slices.ContainsFunc(own[before].Values, inLease) || len(changes) == 0 {
		return false
	}
	if take := changes[0]; !take.isTake() || !sign.savedBefore(take) {
		return false
	}
	for _, resize := range changes[1:] {
		if resize.Type != event.Renew {
			break
		}
		if resize.Producer == sign.Producer && resize.savedBefore(sign) {
			return true
		}
	}
	return false
}

// withoutMistaken is the first part of rule 11, for one host's events.
func withoutMistaken(own []*Event) (kept []*Event) {
	for i, e := range own {
		if !e.isNote(event.Sign) || !mistaken(own, i) {
			kept = append(kept, e)
		}
	}
	return kept
}

// reachOf is rule 12.
func reachOf(own []*Event, at int) reach {
	switch {
	case !own[at].Tracked || at+1 == len(own):
		return byLease
	case wentDown(own, at):
		return nothing
	case !own[at+1].isDoubt():
		if own[at+1].isTake() || !own[at+1].Tracked {
			return byLease
		}
		return toNext
	}
	next := nextFact(own, at)
	for i := at; i < next; i++ {
		if wentDown(own, i) {
			return toAdopt
		}
	}
	if next == len(own) || own[next].isTake() {
		return toAdopt
	}
	return ifInTime
}

// weigh is rules 11 to 13, for one host's events. It returns the takes, renews and stops that they leave.
func (j *judge) weigh(own []*Event) (kept []*Event) {
	var last *Event // the last take or renew, unless a stop has come since
	stopped, doubted, rebooted, unwatched := false, false, false, false
	for i, e := range own {
		if u, listed := j.undatedAfter(own, i); listed {
			j.undated = append(j.undated, u)
		}
		plain, idle := new(*e), false
		switch {
		case e.isDoubt():
			doubted = true
			if next := nextFact(own, i); e.isStop() && last != nil && (next == len(own) || own[next].isTake()) {
				plain.placedAfter = last
				kept, last, stopped = append(kept, plain), nil, true
			}
			continue
		case e.isStop():
			kept, last, stopped = append(kept, plain), nil, true
			continue
		case e.Type == event.Note && (last == nil || doubted):
			continue
		case e.Type == event.Note && rebooted:
			idle = true
		case e.Type == event.Note:
			plain.Type, plain.Values = event.Renew, nil
		case e.Type == event.Renew && stopped && e.Tracked:
			plain.Type = event.Wake
		case e.onlyMeters() && last == nil:
			kept = append(kept, plain)
			continue
		}
		if !idle {
			plain.reach = reachOf(own, i)
			kept, last = append(kept, plain), plain
			stopped, doubted, rebooted, unwatched = false, false, wentDown(own, i), false
		}
		if !neighbours(own, i) {
			continue
		}
		next := own[i+1]
		span := Span{e.Place(), next.Place()}
		unwatched = unwatched || !watched(own, i) && (e.Boot == "" || next.Boot == "")
		if unwatched && span.From < span.To {
			j.unwatched = append(j.unwatched, span)
		}
		if (e.Boot.Guessed() || next.Boot.Guessed()) && span.From < span.To {
			j.guessed = append(j.guessed, span)
		}
	}
	return kept
}

// provenUntil is the last row of rule 12. It returns the time up to which an event's boot stands in for its lease.
func (j *judge) provenUntil(e, following *Event) event.Time {
	from := max(j.stayOf(e).events[0].Place(), e.Place()-second)
	for _, take := range j.events {
		if take.isTake() && !take.sameHost(e) && j.related(take, e) && take.Place() > from {
			return min(take.Place(), following.Place())
		}
	}
	return following.Place()
}

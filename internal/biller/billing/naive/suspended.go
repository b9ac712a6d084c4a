package naive

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// awake returns the time from an event on in which its host was not suspended, as far as that bears on the event.
func (j *judge) awake(e *Event) []Span {
	spans := []Span{{From: e.Place(), To: never}}
	for _, note := range j.suspensions {
		if e.Tracked || !note.sameHost(e) || note.Down >= note.Place() {
			continue
		}
		var left []Span
		for _, s := range spans {
			left = append(left, Span{From: s.From, To: min(s.To, note.Down)}, Span{From: max(s.From, note.Place()), To: s.To})
		}
		spans = slices.DeleteFunc(left, func(s Span) bool { return s.From >= s.To })
	}
	return spans
}

// pausedExpiry is expiry for a lease that runs only while its host is awake.
func (j *judge) pausedExpiry(e *Event) (end event.Time, leased bool) {
	end, leased = j.expiry(e)
	left := end - e.Place()
	for _, s := range j.awake(e) {
		if left > 0 {
			end = min(s.From+left, s.To)
			left -= end - s.From
		}
	}
	return end, leased
}

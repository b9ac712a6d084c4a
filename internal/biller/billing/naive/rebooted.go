package naive

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// takeJournalsNotes leaves out each note of a reboot or suspension. It gives a reboot's to the event that it bears on.
func (j *judge) takeJournalsNotes() {
	var kept []*Event
	for _, e := range j.events {
		if e.Type != event.Note || e.Down == event.Unset {
			kept = append(kept, e)
			continue
		}
		if e.Note == event.Sign {
			j.suspensions = append(j.suspensions, e)
			continue
		}
		own := slices.DeleteFunc(slices.Clone(kept), func(f *Event) bool { return !f.sameHost(e) })
		if len(own) == 0 {
			continue
		}
		if last := own[len(own)-1]; !last.Tracked && last.Place() <= e.Down && last.rebootsNote == nil {
			last.rebootsNote = e
		}
	}
	j.events = kept
}

// noted is the part of rule 5 for such a note. It returns the time that an event's cover cannot pass, given where that would end.
func (j *judge) noted(e, following *Event, cuts []*Event, end event.Time) event.Time {
	note := e.rebootsNote
	if expiry, leased := j.pausedExpiry(e); note == nil || following != nil && (!leased || following.Place() <= expiry) {
		return never
	}
	if adopt := j.adoptAfter(e, cuts); adopt != nil && adopt.Place() <= min(end, note.Place()) {
		return max(adopt.Place(), note.Down)
	}
	return note.Down
}

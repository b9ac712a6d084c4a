package rules

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// A reboot's note is no event for any rule but the last part of rule 5. It can only shorten one cover.

// rebooted is such a note, and the point that it bears on.
type rebooted struct {
	step *Step
	part uint8
	note *Step
}

func (s *Step) isRebootsNote() bool { return s.Kind == event.Note && s.Down != event.Unset }

// takeRebootsNotes moves those notes from the points to j.rebooted.
func (j *Judge) takeRebootsNotes() {
	first := slices.IndexFunc(j.points, func(p point) bool { return p.step.isRebootsNote() })
	if first < 0 {
		return
	}
	kept := j.points[:first]
	for _, p := range j.points[first:] {
		if !p.step.isRebootsNote() {
			kept = append(kept, p)
			continue
		}
		j.Undecided = max(j.Undecided, p.place) // until then, a late event of its host would undo it
		at := len(kept) - 1
		for at >= 0 && kept[at].host != p.host {
			at--
		}
		if at < 0 {
			j.needLives()
		} else if last := &kept[at]; !last.tracked() && last.place <= p.step.Down {
			j.rebooted = append(j.rebooted, rebooted{last.step, last.part, p.step})
		}
	}
	j.points = kept
}

// endByNote takes the end of the cover of a take or renew, and returns what a note leaves of it.
func (j *Judge) endByNote(i int32, end event.Time, ending Ending) (event.Time, Ending) {
	p := &j.points[i]
	if p.next != none && (p.hides() || !p.terms.Leased() || j.points[p.next].place <= p.place+p.terms.Lease) {
		return end, ending // rule 4 has given it
	}
	at := slices.IndexFunc(j.rebooted, func(r rebooted) bool { return r.step == p.step && r.part == p.part })
	if at < 0 || end <= j.rebooted[at].note.Down {
		return end, ending
	}
	note := j.rebooted[at].note
	end, ending = j.adoptedBy(i, min(end, note.Place), note.Down, Rebooted)
	if end < note.Down {
		return note.Down, Rebooted
	}
	return end, ending
}

package rules

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// A journal's own notes are no events for any rule but the last parts of rule 5. A reboot's can only shorten one cover.
// For a suspension's, see paused.go.

// rebooted is a reboot's note, and the point that it bears on.
type rebooted struct {
	step *Step
	part uint8
	note *Step
}

func (s *Step) isJournalsNote() bool { return s.Kind == event.Note && s.Down != event.Unset }

// takeJournalsNotes moves the notes of reboots and suspensions from the points to j.rebooted and j.pauses.
func (j *Judge) takeJournalsNotes() {
	first := slices.IndexFunc(j.points, func(p point) bool { return p.step.isJournalsNote() })
	if first < 0 {
		return
	}
	kept := j.points[:first]
	for _, p := range j.points[first:] {
		if !p.step.isJournalsNote() {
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
		}
		switch {
		case p.step.Marks.Note() == event.Sign:
			j.addPause(&p)
		case at >= 0 && !kept[at].tracked() && kept[at].place <= p.step.Down:
			j.rebooted = append(j.rebooted, rebooted{kept[at].step, kept[at].part, p.step})
		}
	}
	j.points = kept
}

// endByNote takes the end of the cover of a take or renew, and returns what a note leaves of it.
func (j *Judge) endByNote(i int32, end event.Time, ending Ending) (event.Time, Ending) {
	p := &j.points[i]
	if p.next != none && (p.hides() || !p.terms.Leased() || j.points[p.next].place <= j.expiryOf(p)) {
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

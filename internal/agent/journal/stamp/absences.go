package stamp

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// While no journal is open, nothing watches the wall clock. It may be wrong then, and be put right before the next start.
// A time that it showed meanwhile looks like any late time, so the journal marks the times that fall in such an absence.
// A slow clock shows times from before the absence, so for a while the journal marks those too.

// maxAbsences bounds the file. Beyond it, the two oldest count as one.
const maxAbsences = 16

// cutOffWithin is how long before the last sign of life a request can be dated that the process's end left unanswered.
const cutOffWithin = time.Second

// absence is a time of over the skew in which no journal was open, up to the next start.
// It begins a little after the last sign of life, since the process can have outlived that by CeilingLead.
type absence struct {
	From event.Time `json:"from"`
	To   event.Time `json:"to"`
}

// NoteAbsence takes the previous process's last sign of life, at a start.
func (s *Clocks) NoteAbsence(lastAlive event.Time, at Reading) {
	if lastAlive == event.Unset || at.Time.Sub(lastAlive) <= s.maxSkew {
		return
	}
	all := slices.DeleteFunc(s.Absences, func(a absence) bool { return !at.Unchecked && a.To < at.Time.Add(-s.maxLate) })
	if len(all) >= maxAbsences {
		all[1].From, all = all[0].From, all[1:]
	}
	s.Absences = append(all, absence{lastAlive.Add(CeilingLead), at.Time})
	_ = s.Save() // a failure leaves the record Unsaved, which marks more
}

// isOfAbsence reports whether a bare time can have been read in an absence. One that a tracker has put on the boot-time clock does not
// count, since that tracker was there to watch. Nor does one that the wall clock still agrees with.
func (s *Clocks) isOfAbsence(e *event.Event, d *Dating, at *Reading) bool {
	byTracker := e.Tracked && (e.Change == "" || e.Type == event.Note) // which has such a time from the journal's list
	if !s.wasAbsentAt(d.Given) && (byTracker || !s.precedesLateAbsence(d.Given, at.Time)) || s.IsPrompt(d, at) {
		return false
	}
	return d.Uptime == nil || s.Walls.at(*d.Uptime, d.Given) == nil
}

func (s *Clocks) wasAbsentAt(t event.Time) bool {
	return slices.ContainsFunc(s.Absences, func(a absence) bool { return a.From < t && t < a.To })
}

// precedesLateAbsence reports whether a time is from before an absence whose times are still expected.
func (s *Clocks) precedesLateAbsence(t, now event.Time) bool {
	return slices.ContainsFunc(s.Absences, func(a absence) bool {
		return t < a.From.Add(-CeilingLead-cutOffWithin) && now <= a.To.Add(LateWithin)
	})
}

package journal

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/boots"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// After a suspension, the journal saves a note with its bounds for each untracked sandbox that slept. The notes must go before
// those sandboxes' next events, since the list then no longer shows that they slept. An event that finds no note is marked.

// HasSlept reports, quickly, whether the machine has been suspended since SuspensionNotes last found nothing to say.
func (j *Journal) HasSlept(now clock.Now) bool {
	return now.Suspended-j.suspendedAtScan > boots.LeastSuspension
}

// SuspensionNotes returns some of the notes that are due. Append them with a Call that has ByJournal and SaveUngranted.
// They are due until they are synced.
func (j *Journal) SuspensionNotes(now clock.Now) (notes Slice) {
	j.NoteAlive(now)
	if j.Refusal() == nil && j.Level() >= cell.FourthLevel && !j.Unsettled(now) {
		notes = j.firstSuspensionNotes(j.Time(now).Add(-j.IDHorizon(now) / 2)) // well within the age that an event may have
	}
	if len(notes) == 0 {
		j.suspendedAtScan = now.Suspended
	}
	return notes
}

// firstSuspensionNotes goes through the suspensions that ended after a time, in order.
func (j *Journal) firstSuspensionNotes(oldest event.Time) (notes Slice) {
	for _, s := range j.clocks.Suspensions() {
		if s.Up <= oldest || j.mayHaveOutlived(s.Down) { // a copy's original may have run meanwhile
			continue
		}
		for _, name := range j.sandboxes.Sleepers(s.Down, s.Up, notesPerAppend) {
			notes = append(notes, event.Event{
				Type: event.Note, Note: event.Sign, Tracked: true, Tenant: name.Tenant, Sandbox: name.Sandbox, Time: s.Up, Down: s.Down,
			})
		}
		if len(notes) > 0 {
			break
		}
	}
	return notes
}

package journal

import (
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A daemon with no tracker may never again speak of a sandbox that a reboot has ended. The journal then saves a reboot's note.
// By billing rule 5, that only shortens the lease of the host's last event, and the daemon's own renew or stop takes its place.

const (
	// FarewellWait is how long after a start the daemon has to speak first.
	FarewellWait = 5 * time.Second
	// After farewellDoubtWait the sandbox is marked too, since it may have outlived the journal's last sign of life.
	farewellDoubtWait = 5 * time.Minute

	notesPerAppend = 2048
)

// Farewells returns some of the notes that are due in a journal that has been open for some time.
// Append them with a Call that has SaveUngranted. They are due until they are synced.
func (j *Journal) Farewells(open time.Duration, now clock.Now) (notes Slice) {
	if open < FarewellWait || j.Refusal() != nil || j.Level() < cell.FourthLevel || j.Unsettled(now) || j.mayBeBehind() {
		return nil
	}
	stage, present := running.ToldEnd, j.Time(now)
	if open >= farewellDoubtWait {
		stage = running.ToldInDoubt
	}
	// A note must follow the event that it bears on, which may be dated ahead. A copy's original may have run on.
	wanted := func(ended event.Time) bool { return ended < present && !j.mayHaveOutlived(ended) }
	for _, s := range j.sandboxes.Untold(stage, notesPerAppend, wanted) {
		notes = append(notes, event.Event{
			Type: event.Note, Note: event.Missing, Tracked: true, Tenant: s.Tenant, Sandbox: s.Sandbox, Down: s.Ended, Guessed: s.Told > 0,
		})
	}
	return notes
}

package journal

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A daemon with no tracker may never again speak of a sandbox that a reboot has ended. The journal then says what a tracker
// would: a sign that the host was up until then, and a missing note. Those end the charge, and leave the sandbox on the list.
// By billing rule 12, the daemon's own dated renew or stop still counts.

const (
	// FarewellWait is how long after a start the daemon has to speak first.
	FarewellWait = 5 * time.Second
	// After farewellDoubtWait the sandbox is marked too, since it may have outlived the journal's last sign of life.
	farewellDoubtWait = 5 * time.Minute

	farewellsPerAppend = 2048
)

// Farewells returns some of the notes that are due in a journal that has been open for some time.
// Append them with a Call that has ByJournal and SaveUngranted. They are due until they are synced.
func (j *Journal) Farewells(open time.Duration, now clock.Now) (notes Slice) {
	if open < FarewellWait || j.Refusal() != nil || j.Level() < level.Tracked || j.Unsettled(now) || j.mayBeBehind() {
		return nil
	}
	stage := running.ToldEnd
	if open >= farewellDoubtWait {
		stage = running.ToldInDoubt
	}
	wanted := func(ended event.Time) bool { return !j.mayHaveOutlived(ended) } // a copy's original may have run on
	for _, s := range j.sandboxes.Untold(stage, farewellsPerAppend, wanted) {
		missing := event.Event{Type: event.Note, Note: event.Missing, Tenant: s.Tenant, Sandbox: s.Sandbox, Time: s.Ended, Tracked: true}
		sign := missing
		if sign.Note = event.Sign; s.Told == 0 {
			notes = append(notes, sign)
		} else {
			missing.Hints = &event.Hints{Unsure: true}
		}
		notes = append(notes, missing)
	}
	return notes
}

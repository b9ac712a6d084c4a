package journal

import (
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A daemon with no tracker may never again speak of a sandbox that a reboot has ended. The journal then saves a reboot's reap.
// That ends the charge, and leaves the sandbox on the list. By billing rule 9, the daemon's own renew or stop takes its place.

const (
	// FarewellWait is how long after a start the daemon has to speak first.
	FarewellWait = 5 * time.Second
	// After farewellDoubtWait the sandbox is marked too, since it may have outlived the journal's last sign of life.
	farewellDoubtWait = 5 * time.Minute

	farewellsPerAppend = 2048
)

// Farewells returns some of the reaps that are due in a journal that has been open for some time.
// Append them with a Call that has ByJournal and SaveUngranted. They are due until they are synced.
func (j *Journal) Farewells(open time.Duration, now clock.Now) (reaps Slice) {
	if open < FarewellWait || j.Refusal() != nil || j.Level() < cell.FourthLevel || j.Unsettled(now) || j.mayBeBehind() {
		return nil
	}
	stage := running.ToldEnd
	if open >= farewellDoubtWait {
		stage = running.ToldInDoubt
	}
	wanted := func(ended event.Time) bool { return !j.mayHaveOutlived(ended) } // a copy's original may have run on
	for _, s := range j.sandboxes.Untold(stage, farewellsPerAppend, wanted) {
		reaps = append(reaps, event.Event{
			Type: event.Reap, Tenant: s.Tenant, Sandbox: s.Sandbox, Time: s.Ended,
			Labels: []event.Label{{Name: event.AssumedLabel, Text: event.AtReboot}}, Hints: &event.Hints{Unsure: s.Told > 0},
		})
	}
	return reaps
}

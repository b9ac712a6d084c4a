package biller

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The state is so large that no checkpoint is due by the clock, and no window is left to close.
func TestACheckpointIsMadeShortlyBeforeAWindowEnds(t *testing.T) {
	t.Parallel()
	testkit.Slow(t)
	eve, config := minute(4).Add(-25*time.Second), tempDB(t)
	journal := billingtest.Journal{Producer: event.Producer{Host: "h", Epoch: 1}}
	for _, at := range []event.Time{minute(0), minute(2), eve} {
		for range 500 {
			name := noise(len(journal.Events), 40<<10)
			journal.Events = append(journal.Events, event.Event{Type: event.Claim, Tenant: "t", Sandbox: name, Time: at})
		}
	}
	h := billingtest.History{Cells: 1, Window: 2 * time.Minute, End: minute(4), Journals: []billingtest.Journal{journal}}
	testkit.Check(t, billUntil(t.Context(), config, []*fakeCell{stalledAt(cellsOf(h, 1)[0], minute(2))}, minute(2)))
	billUntilSaved(t, config, []*fakeCell{stalledAt(cellsOf(h, 1)[0], eve.Add(time.Second))}, eve)
}

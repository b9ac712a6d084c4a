package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug2221AForgottenRunWithNoDimensionsHasNoneOfTheNext(t *testing.T) {
	r, claim := newRig(t, 1), claimFor("sb", time.Minute, true)
	r.must(r.RaiseLevel(cell.HighestLevel))
	claim.Change = "000000000001"
	r.save(claim)
	r.pass(2 * time.Second)
	r.save(event.Event{Type: event.Reap, Tenant: claim.Tenant, Sandbox: claim.Sandbox, Tracked: true, Change: "000000000002"})
	r.pass(time.Hour)
	r.sandboxes.Tidy(r.now.Wall)
	claim.Change, claim.Dimensions = "000000000003", []event.Label{{Name: "plan", Text: "paid"}}
	r.save(claim)
	got := r.LastDimensions(running.NameOf(&claim), start.Add(time.Second))
	testkit.KnownBug(t, 2221, wrongIf(len(got) > 0, "a meter of the first run gets the second's dimensions"))
}

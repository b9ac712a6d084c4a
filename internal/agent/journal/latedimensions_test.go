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

func TestBug2234ASleepersDimensionsOutlastAFullDiskAndARestart(t *testing.T) {
	dimensionsAfter := func(noRoomFor ...string) []event.Label {
		r, claim := newRig(t, 1), claimFor("sb", time.Minute, true)
		r.must(r.RaiseLevel(cell.HighestLevel))
		claim.Change, claim.Dimensions = "000000000001", []event.Label{{Name: "plan", Text: "paid"}}
		r.save(claim)
		r.pass(time.Second)
		r.save(event.Event{Type: event.Hibernate, Tenant: claim.Tenant, Sandbox: claim.Sandbox, Tracked: true, Change: "000000000002"})
		r.must(r.rotate())
		r.land()
		r.dropWithNoRoomFor(noRoomFor...)
		r.beDown(time.Second)
		return r.LastDimensions(running.NameOf(&claim), r.now.Wall)
	}
	if got := dimensionsAfter(); len(got) != 1 {
		t.Fatalf("with room on the disk, the sleeper has %v", got)
	}
	testkit.KnownBug(t, 2234, wrongIf(len(dimensionsAfter("running.tmp")) == 0, "the sleeper's meters get no dimensions"))
}

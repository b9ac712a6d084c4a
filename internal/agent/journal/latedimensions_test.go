package journal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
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
	if got == nil || len(got) > 0 {
		t.Errorf("a meter of the first run gets %#v", got)
	}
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
	if got := dimensionsAfter("running.tmp", "running.dimensions"); len(got) != 1 {
		t.Errorf("after a full disk, the sleeper has %v", got)
	}
}

// onPlan returns the nth change of a tracker, which has no dimensions if the plan is empty.
func onPlan(n int, kind event.Type, sandbox, plan string) event.Event {
	e := claimFor(sandbox, time.Minute, true)
	if e.Type, e.Change = kind, fmt.Sprintf("%012d", n); kind.IsStop() {
		e.Values = nil
	}
	if plan != "" {
		e.Dimensions = []event.Label{{Name: "plan", Text: plan}}
	}
	return e
}

func TestBug2234TheDimensionsOfAStopNeedNoNewRoom(t *testing.T) {
	const sandboxes = 300
	r := newRig(t, 1)
	r.must(r.RaiseLevel(cell.HighestLevel))
	var stops []event.Event
	for i := range sandboxes {
		r.save(onPlan(i, event.Claim, fmt.Sprint(i), "paid"))
		stops = append(stops, onPlan(sandboxes+i, event.Hibernate, fmt.Sprint(i), ""))
	}
	before := r.sandboxes.Last.Bytes()
	r.save(stops...)
	if written := r.sandboxes.Last.Shelf.Bytes(); written == 0 || written > before {
		t.Errorf("%d bytes of records were written, and the file had %d", written, before)
	}
}

func TestBug2234AReplayTakesNoLaterDimensionsForEarlierOnes(t *testing.T) {
	r, claim := newRig(t, 1), onPlan(0, event.Claim, "sb", "free")
	r.must(r.RaiseLevel(cell.HighestLevel))
	r.save(claim, onPlan(1, event.Hibernate, "sb", ""))
	r.pass(time.Hour)
	r.sandboxes.Tidy(r.now.Wall)
	r.must(r.sandboxes.Save(r.history.End()))
	for _, e := range []event.Event{onPlan(2, event.Wake, "sb", "free"), onPlan(3, event.Renew, "sb", "paid"), onPlan(4, event.Hibernate, "sb", "")} {
		r.pass(2 * time.Second)
		r.save(e)
	}
	r.disk.Kill()
	r.reopen()
	if got := r.LastDimensions(running.NameOf(&claim), start.Add(time.Minute)); len(got) != 1 || got[0].Text != "free" {
		t.Errorf("a meter of the first sleep gets %v", got)
	}
}

func TestBug2244AReplayedChangeThatReplacedNothingLeavesThePastAlone(t *testing.T) {
	for plan, replayed := range map[string][]event.Event{
		"":     {onPlan(3, event.Reap, "sb", ""), onPlan(4, event.Claim, "sb", ""), onPlan(5, event.Renew, "sb", "paid"), onPlan(6, event.Hibernate, "sb", "")},
		"free": {onPlan(3, event.Renew, "sb", "free"), onPlan(4, event.Renew, "sb", "paid"), onPlan(5, event.Hibernate, "sb", "")},
		"same": {onPlan(3, event.Renew, "sb", "same")},
	} {
		r, claim := newRig(t, 1), onPlan(0, event.Claim, "sb", plan)
		r.must(r.RaiseLevel(cell.HighestLevel))
		r.save(claim, onPlan(1, event.Hibernate, "sb", ""))
		r.pass(time.Hour)
		r.sandboxes.Tidy(r.now.Wall)
		r.must(r.sandboxes.Save(r.history.End()))
		r.save(onPlan(2, event.Wake, "sb", ""))
		for _, e := range replayed {
			r.pass(2 * time.Second)
			r.save(e)
		}
		r.disk.Kill()
		r.reopen()
		if got := r.LastDimensions(running.NameOf(&claim), start.Add(time.Minute)); !slices.Equal(got, claim.Dimensions) {
			t.Errorf("a meter of the first sleep, on the plan %q, gets %v", plan, got)
		}
	}
}

package sim

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

func TestAFaultHitsTheRivalThatClosedLastAndAWindowClosedByBothIsCaught(t *testing.T) {
	const origin = event.Time(1e15)
	r := &run{Config: Config{Workload: &workload.Workload{Standby: true}}}
	r.timeline.Store(&fault.Timeline{Origin: origin, Start: origin})
	b := r.newBills(0)
	first, second := b.rivals[0], b.rivals[1]
	closes := func(p *process, window int) {
		start := origin.Add(time.Duration(window) * time.Second)
		p.takeNote(actor.Note{Closed: &actor.Closed{Start: start, End: start.Add(time.Second)}})
	}
	closes(second, 1)
	closes(first, 0) // a note that was delayed
	if b.victimOf(0) != second || len(b.Closes) != 2 || len(r.violations.List()) > 0 {
		t.Errorf("%s is hit after %v: %v", b.victimOf(0).name, b.Closes, r.violations.List())
	}
	closes(first, 2)
	closes(second, 2)
	if b.victimOf(0) != second || b.victimOf(1) != first || len(r.violations.List()) != 1 {
		t.Errorf("%s and %s are hit: %v", b.victimOf(0).name, b.victimOf(1).name, r.violations.List())
	}
}

package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

func TestBug5027AMeterThatWaitedOutlastsAnEpochOfTheSameJournal(t *testing.T) {
	for _, epoch := range []event.Epoch{2, 3} { // with 3, another journal has had the host in between
		r := newLevelled(t, cell.HighestLevel)
		r.save(renews(1)...)
		r.pass(time.Minute)
		meter := event.Event{Type: event.Usage, ID: "m", Tenant: "t", Time: r.now.Wall, Values: []event.Value{{Name: "tokens", Amount: 5}}}
		meter.Hints = &event.Hints{WasInTime: true}
		r.pass(DefaultMaxLate + time.Hour)
		r.must(r.Prepare(&lineage.Enrolment{Plan: lineage.Plan{Branch: &lineage.Branch{Epoch: 1}, Carry: runs.Between(0, runs.End)}}))
		r.must(r.Begin(7, epoch, r.now.Wall, r.now))
		if epoch == 3 {
			r.refuses(cell.Invalid, meter)
		} else if r.save(meter)[0].Duplicate || !r.save(meter)[0].Duplicate {
			t.Error("the meter is not saved once")
		}
	}
}

func TestBug5035AJournalInATimeNamespaceTakesEitherUptime(t *testing.T) {
	for _, lead := range []time.Duration{-time.Minute, time.Minute} {
		r := newRig(t, 1, func(o *Options) { o.UptimeLead = lead })
		r.must(r.RaiseLevel(cell.HighestLevel))
		for _, behind := range []time.Duration{0, lead} {
			r.pass(5 * time.Minute)
			e := r.withUptime(event.Event{Type: event.Claim, Tenant: "t", Sandbox: "s", Tracked: true})
			e.Hints.Uptime.Elapsed -= behind
			if saved := r.save(e)[0]; saved.Time != e.Time || saved.Moved {
				t.Errorf("with a lead of %v, an uptime that is %v behind gives %+v", lead, behind, saved)
			}
		}
	}
}

func TestBug5543AJournalKeepsToTheClockOfItsBoot(t *testing.T) {
	r := newLevelled(t, cell.HighestLevel)
	r.save(renews(1)...)
	r.must(r.Close())
	r.elapse(time.Hour)
	const lead = 1000 * time.Second
	kernels := r.now
	kernels.Boot -= lead
	if !HasUptimesAhead(r.disk, "/j", "boot", kernels, lead) {
		t.Error("the namespace's clock is not recognised")
	}
	if HasUptimesAhead(r.disk, "/j", "boot", r.now, lead) || HasUptimesAhead(r.disk, "/j", "next", kernels, lead) {
		t.Error("the kernel's clock, or another boot's, is taken for the namespace's")
	}
}

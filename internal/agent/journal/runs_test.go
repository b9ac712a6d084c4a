package journal

import (
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestP1NoRestartGivesANameTwice(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t, 1)
	given := runs.Set{}
	for i := range 3 * lineage.KeptRuns {
		for _, saved := range r.save(renews(1 + i%2)...) {
			name := r.State().Enrolment.Runs.Names(runs.Between(saved.Seq-1, saved.Seq))
			if len(name.Without(given)) != 1 {
				t.Fatalf("event %d is called %v", saved.Seq, name)
			}
			given.AddAll(name)
		}
		r.disk.Crash()
		r.reopen()
	}
	if kept := r.State().Enrolment.Runs.Find(given); kept.Count() != r.Saved().Seq {
		t.Fatalf("of %d events that have not landed, only %v keep their names", r.Saved().Seq, kept)
	}
}

func TestACrashLoopLeavesFewRunsOnceAnEventHasLanded(t *testing.T) {
	r := newRig(t, 1)
	for range 3 * lineage.KeptRuns {
		r.disk.Crash()
		r.reopen()
	}
	r.save(renews(1)...)
	r.land()
	r.must(r.Close())
	r.reopen()
	if table := r.State().Enrolment.Runs; len(table) > lineage.KeptRuns+1 || table.Names(runs.Between(0, 1)).Count() != 1 {
		t.Fatalf("the table has %d runs", len(table))
	}
}

// The files of an epoch that the state knows nothing of would keep the journal from opening.
func TestAWithdrawnPlanLeavesNoFilesAfterBeginHasFailed(t *testing.T) {
	r := newRig(t, 1)
	r.save(renews(3)...)
	r.must(r.Prepare(&lineage.Enrolment{Plan: lineage.Plan{Branch: &lineage.Branch{Epoch: 1}, Carry: runs.Between(0, runs.End)}}))
	r.disk.SetHook(func(_ memdisk.Op, path string) error {
		if strings.Contains(path, "state") {
			return syscall.EIO
		}
		return nil
	})
	if r.Begin(7, 2, event.Unset, r.now) == nil {
		t.Fatal("the state was written")
	}
	r.disk.SetHook(nil)
	r.must(r.Withdraw(true))
	r.disk.Crash()
	r.reopen()
}

// Each of the starts has saved an event, and none has landed.
func TestP1AFullTableOfRunsGrowsNoMoreAndGivesNoNameTwice(t *testing.T) {
	r := newRig(t, 1)
	for range lineage.MaxRuns / 1024 {
		r.save(renews(1024)...)
	}
	state := r.State()
	state.Enrolment.Runs = nil
	for i := range lineage.MaxRuns {
		state.Enrolment.Runs = append(state.Enrolment.Runs, runs.Span{Run: runs.ID(i + 1), After: event.Seq(i)})
	}
	r.must(r.setState(state))
	for range 3 {
		r.disk.Crash()
		r.reopen()
		r.save(renews(1)...)
	}
	if table := r.State().Enrolment.Runs; len(table) != lineage.MaxRuns || table.Names(runs.Between(0, r.Saved().Seq)).Count() != lineage.MaxRuns+3 {
		t.Fatalf("the table has %d runs for %d events", len(table), r.Saved().Seq)
	}
}

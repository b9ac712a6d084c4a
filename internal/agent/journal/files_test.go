package journal

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestKeepCountsFromLandingAcrossRestarts(t *testing.T) {
	r := newRig(t, 1, func(o *Options) { o.Keep = 24 * time.Hour })
	r.save(renews(10)...)
	r.must(r.CloseSegment())
	r.pass(25 * time.Hour)
	r.land()
	for hour := range 27 {
		r.must(r.Trim(r.now))
		if kept := r.FirstSeq() == 1; hour <= 24 && !kept || hour == 26 && kept {
			t.Fatalf("%d hours after landing, kept is %t", hour, kept)
		}
		r.pass(time.Hour)
		r.disk.Crash()
		r.reopen()
		r.pass(0)
	}
}

func TestKeepCountsAgainFromALandingInARecoveredCell(t *testing.T) {
	r := newRig(t, 1)
	r.save(renews(10)...)
	r.must(r.CloseSegment())
	for _, landed := range []Position{r.Saved(), {}, r.Saved(), r.Saved()} {
		r.Landed(lineage.Verified{Position: landed})
		r.must(r.Trim(r.now))
		r.pass(40 * time.Minute)
	}
	if r.FirstSeq() != 1 {
		t.Fatal("events were deleted 40 minutes after they had landed again")
	}
}

func TestALackOfDescriptorsRefusesOnlyTheAppendThatMeetsIt(t *testing.T) {
	r := newRig(t, 1)
	r.save(renews(wal.SegmentEvents)...)
	r.disk.SetHook(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpCreate {
			return syscall.EMFILE
		}
		return nil
	})
	r.refuses(cell.Unavailable, renews(1)...)
	r.disk.SetHook(nil)
	if got := r.save(renews(1)...)[0].Seq; got != wal.SegmentEvents+1 {
		t.Fatalf("the next event has seq %d", got)
	}
}

func TestP1AnIdleJournalSavesItsDeletedSegmentAgainAtEveryCrashPoint(t *testing.T) {
	for n, died := 0, true; died; n++ {
		r := newRig(t, uint64(n))
		r.save(renews(100)...)
		r.must(r.disk.Remove(r.log.Path(r.log.Active())))
		r.disk.DieAfter(n)
		_, _ = r.Mend() // the power may go
		died = r.disk.Dead()
		r.disk.Crash()
		r.reopen()
		// Cut short, it may leave no segment, but never a part of one.
		if report := r.verify(); !died && report.Events != 100 || report.Events%100 != 0 {
			t.Fatalf("crash point %d: %+v", n, report)
		}
	}
}

func TestP1AStateFromAnotherTimeOpensNothingAndDeletesNothing(t *testing.T) {
	r := newRig(t, 1)
	r.save(renews(5)...)
	states := [][]byte{testkit.Must(disk.ReadFile(r.disk, "/j/state"))}
	r.must(r.Prepare(&lineage.Enrolment{Plan: lineage.Plan{Branch: &lineage.Branch{Epoch: 1}, Carry: runs.Between(0, runs.End)}}))
	states = append(states, testkit.Must(disk.ReadFile(r.disk, "/j/state")))
	r.must(r.Begin(7, 2, start, r.now))
	r.save(renews(1)...)
	later := r.State()
	later.Epoch, later.Past = 3, nil
	r.disk.Kill()
	for i, state := range append(states, frames.Encode(later)) {
		r.must(disk.Replace(r.disk, "/j/state", state))
		before := r.disk.Paths()
		_, err := Open(r.options, r.now)
		if err == nil || !strings.Contains(err.Error(), "may not have landed") || !slices.Equal(r.disk.Paths(), before) {
			t.Fatalf("state %d: opening gave %v, and left %v of %v", i, err, r.disk.Paths(), before)
		}
	}
}

package journal

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Each of these takes two or three faults at once.

func TestP5ACeilingWhoseSyncFailedSurvivesOnceItIsUsed(t *testing.T) {
	r := newRig(t, 1)
	r.now.Wall = r.now.Wall.Add(3 * time.Second)
	r.Observe(stamp.CellTime{Time: r.now.Wall}, r.now)
	r.disk.FailSyncs()
	job := r.NextMark(r.now)
	if job.Run(); job.Finish() == nil {
		t.Fatal("the sync did not fail")
	}
	r.disk.SetHook(nil)
	r.disk.Kill()
	r.reopen()
	promised := r.floor
	r.disk.CrashKeeping(0)
	if r.reopen(); r.floor < promised {
		t.Fatalf("the floor fell from %v to %v", promised, r.floor)
	}
}

// rebootBlind restarts with a wall clock that is ahead, and nothing to check it against.
func (r *rig) rebootBlind(ahead time.Duration) {
	r.disk.Crash()
	r.options.BootID, r.now.Wall = "next", r.now.Wall.Add(ahead)
	r.reopen()
}

func TestP1IDsSurviveAClockJumpDuringACommit(t *testing.T) {
	r := newRig(t, 1)
	r.rebootBlind(0)
	events := renews(2)
	events[0].ID, events[1].ID = "saved", "waiting"
	r.save(events[0])
	_, err := r.Append(events[1:], make([]dedupe.Saved, 1), r.now)
	r.must(err)
	r.now.Wall = r.now.Wall.Add(2 * DefaultMaxLate)
	if !r.save(events[0])[0].Duplicate {
		t.Fatal("a retry was saved again")
	}
}

func TestP1APlannedBranchKeepsADamagedTailsNumbers(t *testing.T) {
	r := newRig(t, 1)
	r.save(renews(1)...)
	r.disk.FlipBit(r.log.Path(r.log.Active()))
	r.must(r.Prepare(&lineage.Enrolment{Plan: lineage.Plan{Branch: &lineage.Branch{Epoch: 1, Seq: 1}, Carry: runs.Between(1, runs.End)}}))
	r.disk.Crash()
	r.reopen()
	r.save(renews(1)...)
	if r.must(r.Begin(7, 2, start, r.now)); r.Saved().Seq != 1 {
		t.Fatalf("the new epoch has %d events, and one was saved after the damage", r.Saved().Seq)
	}
}

func TestACorrectionMakesRoomOnAFullDisk(t *testing.T) {
	r := newRig(t, 1)
	fill := func(segments, events int) {
		for range segments {
			r.save(renews(events)...)
			r.must(r.CloseSegment())
		}
	}
	fill(4, 100)
	landed := lineage.Verified{Position: r.Saved()}
	r.rebootBlind(time.Hour)
	fill(3, 1)
	r.Landed(landed)
	r.disk.SetCapacity(r.disk.Used() - 2*r.log.Segments()[0].Bytes())
	r.now.Wall = start
	r.must(r.Settle(stamp.CellTime{Time: start}, stamp.ShiftLimits{}, r.now))
	events, _ := r.shipped(landed.Seq)
	for _, e := range events {
		if e.Time > start.Add(time.Minute) || e.ReportedTime == event.Unset {
			t.Fatalf("%+v was not corrected", e)
		}
	}
}

func TestACrashWhileAJournalIsMadeDoesNotTurnItIntoACopy(t *testing.T) {
	for seed := range testkit.Seeds(uint64(40)) {
		for n := range 12 {
			files := memdisk.New(seed)
			opt := Options{FS: files, Dir: "/j", Host: "h", Rand: rand.NewChaCha8([32]byte{})}
			files.DieAfter(n)
			_, _ = Open(opt, clock.Now{}) // it may or may not get through
			files.CrashKeeping(0.5)
			if j, err := Open(opt, clock.Now{}); err != nil || j.State().Next.Shared != nil {
				t.Fatalf("seed %d, crash point %d: it is shared, or fails with %v", seed, n, err)
			}
		}
	}
}

func TestThatASealHasLandedIsMarkedAtOnce(t *testing.T) {
	r := newRig(t, 1)
	r.save(renews(3)...)
	r.must(r.Seal())
	r.land()
	r.do(r.NextMark(r.now))
	r.disk.Crash()
	if r.reopen(); r.Reached() != 3 {
		t.Errorf("after a power cut it knows of %d landed events", r.Reached())
	}
}

package journal

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// lastMisbilled says how the last saved event is billed, unless that is at want.
func (a *away) lastMisbilled(want event.Time) error {
	events, _ := a.shipped(a.Saved().Seq - 1)
	if off := billedAt(&events[0]).Sub(want); off.Abs() > a.options.MaxSkew {
		return fmt.Errorf("it is billed %v from its true time", off)
	}
	return nil
}

func TestP9AWrongClockThatIsSeenAfterAFailedSyncIsKnownAfterARestart(t *testing.T) {
	for _, syncsFailOn := range []bool{false, true} {
		a := newAway(t, 1)
		a.disk.FailSyncs()
		if _, err := a.try(renews(1)...); err == nil || a.failed == nil {
			t.Fatalf("the append gives %v, and the journal has failed with %v", err, a.failed)
		}
		if !syncsFailOn {
			a.disk.SetHook(nil)
		}
		a.now.Wall = a.truth.Add(-time.Hour)
		a.NoteAlive(a.now)
		read, happened := a.now.Wall, a.truth
		a.wait(time.Second)
		a.now.Wall = a.truth
		a.disk.SetHook(nil)
		a.disk.Kill()
		a.reopen()
		a.save(dated(about(event.Reap, "sb"), read))
		a.must(a.settle())
		a.must(a.lastMisbilled(happened))
	}
}

// The failed journal learns the time and is done with its spell, and a start then finds a record of that.
func TestP9AClockThatIsNotedAfterAFailedSyncLeavesTheSpellsAsTheyWere(t *testing.T) {
	a := newAway(t, 1)
	a.wait(time.Hour)
	a.reboot(-10 * time.Minute)
	a.refuse(memdisk.OpSync, ".seg", syscall.EIO)
	happened := a.truth
	if _, err := a.try(renews(1)...); err == nil {
		t.Fatal("the sync did not fail")
	}
	a.disk.SetHook(nil)
	a.wait(time.Second)
	a.now.Wall = a.truth
	a.must(a.settle())
	a.now.Wall = a.truth.Add(-time.Hour)
	a.NoteAlive(a.now)
	a.now.Wall = a.truth
	a.disk.Kill()
	a.reopen()
	a.must(a.settle())
	a.must(a.lastMisbilled(happened))
}

// Only the segment can grow. Each step of the clock needs more room, until an append has to be refused.
func TestP9AFullDiskSavesNoStampThatItCannotShift(t *testing.T) {
	for seed := range uint64(2) {
		a := newAway(t, seed)
		a.wait(time.Hour)
		a.reboot(0)
		a.disk.SetHook(func(op memdisk.Op, path string) error {
			if op == memdisk.OpWrite && strings.HasSuffix(path, ".tmp") {
				return syscall.ENOSPC
			}
			return nil
		})
		for step := 1; ; step++ {
			a.wait(time.Second)
			a.now.Wall = a.truth.Add(-time.Duration(step) * 10 * time.Second)
			if _, err := a.try(renews(1)...); cell.CodeOf(err) == cell.JournalFull && step > 10 {
				break
			} else if err != nil || step > stamp.MaxWalls {
				t.Fatalf("step %d gives %v", step, err)
			}
			a.happened = append(a.happened, a.truth)
		}
		if _, err := a.Hold(0, a.now); cell.CodeOf(err) != cell.JournalFull {
			t.Fatalf("a hold gives %v", err)
		}
		a.disk.Kill()
		a.disk.SetHook(nil)
		a.reopen()
		a.wantTrueTimes()
	}
}

// The segment has room for the event, and the disk has none for its spell.
func TestP9AStampOfASpellThatAFullDiskCouldNotRecordIsShifted(t *testing.T) {
	a := newAway(t, 1)
	a.wait(time.Hour)
	a.reboot(0)
	a.disk.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpWrite && strings.Contains(path, stamp.SpellsFile) {
			return syscall.ENOSPC
		}
		return nil
	})
	a.now.Wall = a.truth.Add(-10 * time.Minute)
	happened := a.truth
	a.save(renews(1)...)
	a.disk.Kill()
	a.disk.SetHook(nil)
	a.wait(time.Second)
	a.reopen()
	a.must(a.settle())
	a.must(a.lastMisbilled(happened))
}

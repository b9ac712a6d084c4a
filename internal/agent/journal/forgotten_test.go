package journal

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// lastMisbilled says how the last saved event is billed, unless that is at want.
func (a *away) lastMisbilled(want event.Time) error {
	events, _ := a.shipped(a.Saved().Seq - 1)
	if off := billedAt(&events[0]).Sub(want); off.Abs() > a.options.MaxSkew {
		return fmt.Errorf("it is billed %v from its true time", off)
	}
	return nil
}

// The journal sees the wrong clock, but writes nothing after a failed sync.
func TestP9AWrongClockThatIsSeenAfterAFailedSyncIsKnownAfterARestart(t *testing.T) {
	a := newAway(t, 1)
	a.disk.FailSyncs()
	if _, err := a.try(renews(1)...); err == nil || a.failed == nil {
		t.Fatalf("the append gives %v, and the journal has failed with %v", err, a.failed)
	}
	a.disk.SetHook(nil)
	a.now.Wall = a.truth.Add(-time.Hour)
	a.NoteAlive(a.now)
	read, happened := a.now.Wall, a.truth
	a.wait(time.Second)
	a.now.Wall = a.truth
	a.disk.Kill()
	a.reopen()
	a.save(dated(about(event.Reap, "sb"), read))
	a.must(a.settle())
	testkit.KnownBug(t, 256, a.lastMisbilled(happened))
}

// The segment has room for the event, and the disk has none for its spell.
func TestP9AStampOfASpellThatAFullDiskCouldNotRecordIsShifted(t *testing.T) {
	a := newAway(t, 1)
	a.wait(time.Hour)
	a.reboot(0)
	a.disk.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpWrite && strings.Contains(path, spellsFile) {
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
	testkit.KnownBug(t, 257, a.lastMisbilled(happened))
}

package journal

import (
	"fmt"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/inventory"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// denyRoom makes the disk too full for the files that have one of those words in their names.
func (a *away) denyRoom(words ...string) {
	a.disk.SetHook(func(op memdisk.Op, path string) error {
		for _, word := range words {
			if op == memdisk.OpWrite && strings.Contains(path, word) {
				return syscall.ENOSPC
			}
		}
		return nil
	})
}

// Each boot claims a sandbox, and none can save the list.
func TestP9EachOfManyRebootsEndsItsOwnSandboxes(t *testing.T) {
	for _, settles := range []bool{false, true} {
		t.Run(fmt.Sprint("settles=", settles), func(t *testing.T) {
			a := newAway(t, 1)
			var died []event.Time
			for i := range 3 * inventory.MaxReboots {
				if a.denyRoom(inventory.File); settles {
					a.must(a.settle())
				}
				a.save(about(event.Claim, fmt.Sprint("sb-", i)))
				died = append(died, a.truth)
				for range 1 + i%3 {
					a.reboot(0)
				}
			}
			a.disk.SetHook(nil)
			a.must(a.settle())
			down := a.sandboxes.Down()
			a.must(a.Close())
			a.reopen()
			if got := a.sandboxes.Down(); got != down {
				t.Errorf("the last reboot was at %v, and after a restart it is at %v", down, got)
			}
			for i, want := range died {
				if off := a.reapUndated(fmt.Sprint("sb-", i), want); off > a.options.MaxSkew {
					t.Errorf("the end of sandbox %d is off by %v", i, off)
				}
			}
		})
	}
}

// Nothing can be written but the mark and the events. Each sandbox that is saved must still end at its own reboot.
func TestP9AnEventIsRefusedIfTheRebootAfterItWouldHaveNoRoom(t *testing.T) {
	a := newAway(t, 1)
	died := map[string]event.Time{}
	for i := range 3 * inventory.MaxReboots {
		a.denyRoom(inventory.File, stamp.SpellsFile, stamp.SpareFile)
		a.must(a.settle())
		name := fmt.Sprint("sb-", i)
		if _, err := a.try(about(event.Claim, name)); err == nil {
			died[name] = a.truth
		}
		a.reboot(0)
	}
	a.disk.SetHook(nil)
	a.must(a.settle())
	if len(died) == 0 || len(a.Running().Sandboxes) != len(died) {
		t.Fatalf("%d claims were saved, and the list has %+v", len(died), a.Running().Sandboxes)
	}
	for name, want := range died {
		if off := a.reapUndated(name, want); off > a.options.MaxSkew {
			t.Errorf("the end of %s is off by %v", name, off)
		}
	}
}

// Two claims have the same time, from just before a quick reboot. One is late, and the other follows a step back.
func TestP9AStartTellsTheTimesBeforeAStepBackFromThoseAfterIt(t *testing.T) {
	for name, die := range map[string]func(*away){
		"killed":    func(a *away) { a.disk.Kill() },
		"power cut": func(a *away) { a.disk.Crash() },
		"marked":    func(a *away) { a.wait(markEvery); a.do(a.NextMark(a.now)); a.disk.Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			a := newAway(t, 1)
			a.keepUp(time.Minute)
			a.NoteAlive(a.now)
			a.must(a.Close())
			a.options.BootID, a.now.Boot = "next", 10*time.Second
			a.wait(time.Second)
			a.reopen()
			a.must(a.settle())
			a.NoteAlive(a.now)
			a.must(a.Close())
			a.reopen()
			twice := a.now.Wall.Add(-4 * time.Second)
			a.save(dated(about(event.Claim, "late"), twice))
			a.now.Wall = twice
			a.NoteAlive(a.now)
			a.wait(200 * time.Millisecond)
			a.save(dated(about(event.Claim, "new"), twice))
			want := a.Running().Sandboxes
			if len(want) != 2 || want[0].Ended == event.Unset || want[1].Ended != event.Unset {
				t.Fatalf("the list has %+v", want)
			}
			die(a)
			a.reopen()
			if got := a.Running().Sandboxes; !reflect.DeepEqual(got, want) {
				t.Errorf("the list had %+v, and after a restart has %+v", want, got)
			}
		})
	}
}

package journal

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/inventory"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// By the time that the host learns its clock's error, the true time has passed the caller's.
func TestP9ATimeAheadOfAFastUncheckedClockIsBilledAtItsAppend(t *testing.T) {
	for _, ahead := range []time.Duration{10 * time.Second, 10 * time.Minute} {
		a := newAway(t, 1)
		a.reboot(time.Hour)
		happened := a.truth
		a.save(dated(about(event.Reap, "sb"), a.now.Wall.Add(ahead)))
		a.wait(2 * time.Hour)
		a.now.Wall = a.truth.Add(time.Hour)
		a.must(a.settle())
		a.wantLastBilledAt(happened)
	}
}

// The daemon has a right clock, and sends the claim after the reap that followed it.
func TestP9ALateTakeListsNoStoppedSandboxUnderASlowBoot(t *testing.T) {
	for _, slow := range []time.Duration{-time.Hour, -70 * time.Second} {
		a := newAway(t, 1)
		a.wait(10 * time.Minute)
		a.Disconnected()
		claimed := a.truth.Add(-time.Minute)
		a.save(about(event.Reap, "sb"))
		a.reboot(slow)
		a.save(dated(about(event.Claim, "sb"), claimed))
		if list := a.Running().Sandboxes; len(list) != 0 {
			t.Errorf("with a clock that is off by %v, the list has %+v", slow, list)
		}
	}
}

// No process lives long enough for the chore that saves the list.
func TestP9ASandboxEndsAtTheFirstOfManyQuickReboots(t *testing.T) {
	a := newAway(t, 1)
	a.save(about(event.Claim, "sb"))
	died := a.truth
	for range 3 * inventory.MaxReboots {
		a.reboot(0)
	}
	if off := a.reapUndated("sb", died); off > a.options.MaxSkew {
		t.Errorf("its end is off by %v", off)
	}
}

// The journal learns the time after a sync has failed, and the machine then reboots.
func TestP9AClockThatIsCheckedAfterAFailedSyncStaysChecked(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(-time.Hour)
	a.NoteAlive(a.now)
	a.disk.FailSyncs()
	if _, err := a.try(renews(1)...); err == nil {
		t.Fatal("the append succeeds")
	}
	a.disk.SetHook(nil)
	a.wait(10 * time.Minute)
	a.NoteAlive(a.now)
	a.now.Wall = a.truth
	a.NoteAlive(a.now)
	a.wait(time.Second)
	read := a.now.Wall
	a.must(a.settle())
	a.reboot(0)
	a.save(dated(about(event.Reap, "sb"), read))
	a.must(a.settle())
	a.wantLastBilledAt(read)
}

// The journal cannot shift its events after the failed sync, and the boot-time clock that would date them goes.
func TestP9AnErrorThatIsLearnedAfterAFailedSyncOutlivesAReboot(t *testing.T) {
	a := newAway(t, 1)
	a.wait(10 * time.Minute)
	a.reboot(-time.Hour)
	a.work()
	a.disk.FailSyncs()
	if _, err := a.try(renews(1)...); err == nil {
		t.Fatal("the append succeeds")
	}
	a.disk.SetHook(nil)
	if err := a.settle(); err == nil {
		t.Fatal("a journal that has failed shifts its events")
	}
	a.reboot(0)
	a.must(a.settle())
	events, _ := a.shipped(0)
	for i, want := range a.happened {
		if billedAt(&events[i]) != want {
			t.Errorf("it happened at %v, and is billed at %v", want, billedAt(&events[i]))
		}
	}
}

// The slow clock's error is on the disk, and its events have not been shifted yet.
func TestP9ASandboxStaysEndedThroughARestartBeforeItsShift(t *testing.T) {
	a := newAway(t, 1)
	a.wait(10 * time.Minute)
	a.NoteAlive(a.now)
	a.save(renews(1)...)
	a.reboot(-10 * time.Hour)
	a.save(renews(1)...)
	a.save(dated(about(event.Claim, "late"), a.now.Wall.Add(-3*time.Second)))
	a.disk.FailSyncs()
	if _, err := a.try(renews(1)...); err == nil {
		t.Fatal("the append succeeds")
	}
	a.disk.SetHook(nil)
	if err := a.settle(); err == nil {
		t.Fatal("a journal that has failed shifts its events")
	}
	for _, when := range []string{"before", "after"} {
		list := a.Running().Sandboxes
		if i := slices.IndexFunc(list, func(s Sandbox) bool { return s.Sandbox == "late" }); i < 0 || list[i].Ended == event.Unset {
			t.Errorf("%s the restart, the list has %+v", when, list)
		}
		a.disk.Kill()
		a.reopen()
	}
}

func TestP9ASandboxEndsAtTheFirstOfManyRebootsThatHadNoRoomForTheList(t *testing.T) {
	a := newAway(t, 1)
	a.save(about(event.Claim, "sb"))
	died := a.truth
	a.disk.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpWrite && strings.Contains(path, "running") {
			return syscall.ENOSPC
		}
		return nil
	})
	for range 3 * inventory.MaxReboots {
		a.reboot(0)
	}
	a.disk.SetHook(nil)
	if off := a.reapUndated("sb", died); off > a.options.MaxSkew {
		t.Errorf("its end is off by %v", off)
	}
}

// The same for a clock that was fast in both boots, by more and by less than it went unchecked.
func TestP9ASandboxStaysEndedThroughARestartBeforeAFastClocksShift(t *testing.T) {
	for _, fast := range []time.Duration{time.Hour, 5 * time.Minute} {
		t.Run(fast.String(), func(t *testing.T) { restartBeforeAFastClocksShift(t, fast) })
	}
}

func restartBeforeAFastClocksShift(t *testing.T, fast time.Duration) {
	a := newAway(t, 1)
	a.wait(10 * time.Minute)
	a.reboot(fast)
	a.wait(time.Minute)
	a.NoteAlive(a.now)
	a.save(renews(1)...)
	down := a.now.Wall
	a.reboot(fast)
	a.save(renews(1)...)
	given := down.Add(-time.Second)
	a.save(dated(about(event.Claim, "late"), given))
	a.save(about(event.Claim, "new"))
	a.wait(10 * time.Minute)
	a.save(renews(1)...)
	a.disk.FailSyncs()
	if _, err := a.try(renews(1)...); err == nil {
		t.Fatal("the append succeeds")
	}
	a.disk.SetHook(nil)
	if err := a.settle(); err == nil {
		t.Fatal("a journal that has failed shifts its events")
	}
	ended := func(name string) event.Time {
		list := a.Running().Sandboxes
		return list[slices.IndexFunc(list, func(s Sandbox) bool { return s.Sandbox == name })].Ended
	}
	for _, when := range []string{"before", "after"} {
		if ended("late") == event.Unset || ended("new") != event.Unset {
			t.Errorf("%s the restart, the list has %+v", when, a.Running().Sandboxes)
		}
		a.disk.Kill()
		a.reopen()
	}
	a.must(a.settle())
	want := down.Add(-fast)
	if given < a.truth { // the true clock has shown that time since, so it stands
		want = given
	}
	if ended("late") != want || ended("new") != event.Unset {
		t.Errorf("it ended at %v, and after the shift the list has %+v", want, a.Running().Sandboxes)
	}
}

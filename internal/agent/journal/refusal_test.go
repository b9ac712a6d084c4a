package journal

import (
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grantfile"
	"github.com/larchpoint/plimsoll/internal/agent/journal/holds"
	"github.com/larchpoint/plimsoll/internal/agent/journal/inventory"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// refuse makes the device refuse an operation on the files whose paths have a part.
func (r *rig) refuse(refused memdisk.Op, part string, cause error) {
	r.disk.SetHook(func(op memdisk.Op, path string) error {
		if op == refused && strings.Contains(path, part) {
			return cause
		}
		return nil
	})
}

func (r *rig) contents(part string) map[string]string {
	all := map[string]string{}
	for _, path := range r.disk.Paths() {
		if strings.Contains(path, part) {
			all[path] = string(testkit.Must(disk.ReadFile(r.disk, path)))
		}
	}
	return all
}

func (r *rig) elapse(d time.Duration) { r.now.Wall, r.now.Boot = r.now.Wall.Add(d), r.now.Boot+d }

// withEveryFile returns a journal that a reboot has stopped, and that has every kind of side file.
func withEveryFile(t *testing.T) (*grantRig, event.Event) {
	r := newGrantRig(t, "acme")
	claim := about(event.Claim, "sb", event.Value{Name: event.LeaseMS, Amount: 600_000})
	claim.ID, claim.Time = "claim", r.now.Wall
	r.save(claim)
	r.land()
	r.dropLanded(1)
	r.hold(MaxHoldTTL)
	r.pass(2 * time.Second)
	r.disk.CrashKeeping(1)
	r.options.BootID = "second"
	r.reopen()
	r.save(renews(1)...)
	r.do(r.NextMark(r.now))
	r.disk.CrashKeeping(1)
	r.options.BootID = "third"
	r.elapse(10 * time.Second)
	return r, claim
}

var sideFiles = []string{markFile, holds.FileName, grantfile.Name, inventory.File, stamp.SpellsFile, ".log"}

func TestP1AStartWhoseReadsFailChangesNothingThatItCouldNotRead(t *testing.T) {
	for _, name := range sideFiles {
		t.Run(name, func(t *testing.T) {
			r, claim := withEveryFile(t)
			before := r.contents(name)
			r.refuse(memdisk.OpRead, name, syscall.EIO)
			for range 3 {
				if _, err := Open(r.options, r.now); !badsector.IsRefusal(err) {
					t.Fatalf("opening gave %v", err)
				}
				r.elapse(20 * time.Second)
			}
			files := 1
			if name == inventory.File {
				files = 2 // with its copy
			}
			if r.disk.SetHook(nil); len(before) != files || !maps.Equal(r.contents(name), before) {
				t.Fatalf("%d files have changed", len(before))
			}
			r.reopen()
			r.wantGrants("acme")
			i := slices.IndexFunc(r.Running().Sandboxes, func(s Sandbox) bool { return s.Sandbox == "sb" })
			if i < 0 || r.Running().Sandboxes[i].Ended != start.Add(2*time.Second) || r.Holds(r.now) != 1 || !r.save(claim)[0].Duplicate {
				t.Fatalf("it has %+v and %d holds", r.Running(), r.Holds(r.now))
			}
			if left := r.contents("unreadable"); len(left) > 0 {
				t.Fatalf("the next refusal would not be waited for: %v", left)
			}
		})
	}
}

func TestAFileThatStaysUnreadableCountsAsDamagedAfterAMinute(t *testing.T) {
	for _, name := range sideFiles {
		r, claim := withEveryFile(t)
		r.refuse(memdisk.OpRead, name, syscall.EIO)
		if _, err := Open(r.options, r.now); err == nil {
			t.Fatalf("%s: the first start went on", name)
		}
		r.elapse(badsector.Wait)
		r.reopen()
		r.save(renews(1)...)
		r.neverAgain(claim)
	}
}

func TestP1AnIDFileThatCannotBeReadForAMomentIsKept(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, 1)
	events, want := r.flood("a", 9)
	r.dropLanded(1 << 40)
	r.refuse(memdisk.OpRead, ".idx", syscall.EIO)
	r.refuses(cell.Unavailable, events[0])
	r.save(renews(1)...)
	r.disk.Kill()
	if _, err := Open(r.options, r.now); !badsector.IsRefusal(err) {
		t.Fatalf("opening gave %v", err)
	}
	r.disk.SetHook(nil)
	if r.reopen(); !slices.Equal(r.save(events...), want) {
		t.Fatal("a retry did not get its first result")
	}

	r.refuse(memdisk.OpRead, ".idx", syscall.EIO) // for good
	for range 2 {
		r.refuses(cell.Unavailable, events[0])
		r.pass(badsector.Wait / 2)
	}
	r.refuses(cell.Internal, events[0])
	r.disk.SetHook(nil)
	r.disk.Kill()
	r.reopen()
	r.refuses(cell.Invalid, events[0])
}

func TestP1ASyncOfTheIDsThatFailedIsNotDoneByTheNext(t *testing.T) {
	for _, evicted := range []bool{false, true} {
		r := newRig(t, 1)
		events := withIDs("a", renews(3))
		r.save(events...)
		r.land()
		r.refuse(memdisk.OpSync, ".log", syscall.ENOSPC)
		if r.dropLanded(1) {
			t.Fatal("the segment went though its ids were not synced")
		}
		r.disk.SetHook(nil)
		if evicted { // the kernel has let go of the pages, and reads what the disk has
			r.must(writeAt(r.disk, "/j/ids-0000000001.log", make([]byte, badsector.PageBytes), 0))
		}
		if !r.dropLanded(1) {
			t.Fatal("the segment was kept")
		}
		r.must(r.disk.SyncDir("/j"))
		r.disk.CrashKeeping(0)
		if r.reopen(); !r.save(events...)[2].Duplicate {
			t.Fatalf("evicted=%t: a retry was saved again", evicted)
		}
	}
}

// As on a thin volume, where a sync is the first to find the disk full.
func TestP1IDsThatCannotBeSyncedKeepNoLandedSegmentForGood(t *testing.T) {
	for _, roomAgain := range []bool{false, true} {
		r := newRig(t, 1)
		e := identified("meter", r.now.Wall)
		r.save(e)
		r.land()
		r.refuse(memdisk.OpSync, ".log", syscall.ENOSPC)
		for tries := 1; !r.dropLanded(1); tries++ {
			if tries == 3 {
				t.Fatal("nothing can make room")
			}
		}
		r.disk.SetHook(nil)
		if r.elapse(time.Second); roomAgain {
			r.must(r.Trim(r.now))
		}
		r.must(r.disk.SyncDir("/j"))
		r.disk.CrashKeeping(0)
		r.reopen()
		if r.neverAgain(e); roomAgain && !r.save(e)[0].Duplicate {
			t.Fatal("the id was not synced once there was room")
		}
	}
}

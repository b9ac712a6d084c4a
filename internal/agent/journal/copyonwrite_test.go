package journal

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// denyOverwrites is a full copy-on-write disk, on which even an overwrite needs room, for the files with a suffix.
func (r *rig) denyOverwrites(suffix string) {
	r.disk.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpWrite && strings.HasSuffix(path, suffix) {
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestP1EventsThatWaitedForRoomAreTakenAfterARestart(t *testing.T) {
	r := newRig(t, 1)
	r.save(meterAt("first", r.now.Wall))
	r.denyOverwrites(".log")
	r.save(meterAt("unlogged", r.now.Wall))
	r.land()
	for range 10 {
		r.makeWay(1)
	}
	waited := r.now.Wall.Add(time.Second)
	r.pass(time.Minute)
	r.disk.Kill()
	r.disk.SetHook(nil)
	if readByRelease04 := regexp.MustCompile(`ids-0{9}1-0{19}2-\d{20}\.limits$`); !slices.ContainsFunc(r.disk.Paths(), readByRelease04.MatchString) {
		t.Errorf("release 0.4.0 would not know that it lacks an id: %v", r.disk.Paths())
	}
	r.reopen()
	r.save(meterAt("waited", waited))
	r.neverAgain(meterAt("unlogged", waited.Add(-time.Second)))
}

func TestBug2371AJournalOpensAndRaisesItsBoundOnAFullCopyOnWriteDisk(t *testing.T) {
	const reserve = 4 << 20
	for _, restarts := range []bool{false, true} {
		r := newRig(t, 1)
		reopen := func() {
			r.disk.Kill()
			r.options.FS = disk.WithReserve(r.disk, r.options.Dir)
			r.reopen()
		}
		reopen()
		r.save(renews(1)...)
		r.disk.SetCapacity(r.disk.Used())
		var spent atomic.Bool // until then, even an overwrite finds no room
		r.disk.SetHook(func(op memdisk.Op, path string) error {
			spent.CompareAndSwap(false, op == memdisk.OpRemove && filepath.Base(path) == disk.ReserveName)
			if op == memdisk.OpWrite && !spent.Load() {
				return syscall.ENOSPC
			}
			return nil
		})
		if restarts {
			reopen()
		}
		r.pass(time.Minute)
		if bound := testkit.Must(r.Bound(r.Saved().Seq)); r.now.Wall.Sub(bound) > time.Second {
			t.Errorf("the bound is %v behind", r.now.Wall.Sub(bound))
		}
		if _, err := r.try(renews(1)...); cell.CodeOf(err) != cell.JournalFull {
			t.Errorf("an append that would take the reserve's room gives %v", err)
		}
		r.disk.SetCapacity(r.disk.Used() + 3*reserve)
		r.save(renews(1)...)
		if kept := testkit.Must(disk.ReadFile(r.disk, filepath.Join(r.options.Dir, disk.ReserveName))); len(kept) != reserve {
			t.Errorf("the new reserve has %d bytes", len(kept))
		}
	}
}

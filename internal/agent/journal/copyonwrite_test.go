package journal

import (
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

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

func TestAJournalDoesNotOpenOnAFullCopyOnWriteDisk(t *testing.T) {
	r := newRig(t, 1)
	r.save(renews(1)...)
	r.disk.Kill()
	r.denyOverwrites("")
	_, err := Open(r.options, r.now)
	if err != nil && !disk.IsFull(err) {
		t.Fatal(err)
	}
	testkit.KnownBug(t, 2371, err)
}

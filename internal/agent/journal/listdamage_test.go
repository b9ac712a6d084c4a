package journal

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

func TestP9AListThatLacksADamagedTakeOrStopSaysSo(t *testing.T) {
	spoils := map[string]func(r *rig, path string){
		"a flipped bit":   func(r *rig, path string) { r.disk.FlipBitAt(path, wal.HeaderBytes+5) },
		"a deleted file":  func(r *rig, path string) { r.must(r.disk.Remove(path)); r.must(r.disk.SyncDir("/j")) },
		"an emptied file": func(r *rig, path string) { r.must(disk.CreateSynced(r.disk, path, nil)) },
		"a refused read":  func(r *rig, path string) { r.refuse(memdisk.OpRead, path, syscall.EIO) },
	}
	for name, spoil := range spoils {
		for _, kind := range []event.Type{event.Adopt, event.Hibernate} {
			t.Run(name+" of "+kind.String(), func(t *testing.T) {
				r := newRig(t, 1)
				r.save(about(event.Claim, "before"), about(event.Claim, "hibernate"))
				r.must(r.CloseSegment())
				r.save(about(kind, kind.String()))
				path := r.log.Path(r.log.Active())
				r.must(r.CloseSegment())
				r.save(about(event.Claim, "after"))
				if r.beDown(time.Second); r.Running().Incomplete {
					t.Fatal("an intact journal's list is incomplete")
				}
				spoil(r, path)
				for range 2 { // the second start has only the file
					r.beDown(time.Second)
					got := r.Running()
					listed := func(name string) bool {
						return slices.ContainsFunc(got.Sandboxes, func(s Sandbox) bool { return s.Sandbox == name })
					}
					if !listed("before") || !listed("after") || !got.Incomplete {
						t.Fatalf("the list is %+v", got)
					}
					r.must(r.sandboxes.Save(r.history.End()))
				}
			})
		}
	}
}

func TestP9AListThatLacksADamagedTakeSaysSo(t *testing.T) {
	r := newRig(t, 1)
	r.save(about(event.Adopt, "damaged"))
	r.pass(time.Second)
	r.save(about(event.Claim, "intact"))
	r.disk.FlipBitAt(r.log.Path(r.log.Active()), wal.HeaderBytes+5)
	r.beDown(time.Second)
	got := r.Running()
	listed := func(name string) bool {
		return slices.ContainsFunc(got.Sandboxes, func(s Sandbox) bool { return s.Sandbox == name })
	}
	if !listed("intact") || !listed("damaged") && !got.Incomplete {
		t.Fatalf("the list is %+v", got)
	}
}

func TestDamageToEventsThatTheListHasLeavesItComplete(t *testing.T) {
	r := newRig(t, 1)
	r.save(about(event.Adopt, "damaged"))
	r.must(r.sandboxes.Save(r.history.End()))
	r.save(about(event.Claim, "intact"))
	r.disk.FlipBitAt(r.log.Path(r.log.Active()), wal.HeaderBytes+5)
	if r.beDown(time.Second); len(r.Running().Sandboxes) != 2 || r.Running().Incomplete {
		t.Fatalf("the list is %+v", r.Running())
	}
}

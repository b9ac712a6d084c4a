package journal

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/inventory"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// stoppedUnfiled returns a journal whose file of sandboxes lists "stopped", which a landed event has since reaped.
func stoppedUnfiled(t *testing.T) *rig {
	r := newRig(t, 1)
	for i := range 50 {
		r.save(about(event.Claim, fmt.Sprint("bystander", i)))
	}
	r.save(about(event.Claim, "stopped"))
	r.land()
	r.dropLanded(wal.SegmentBytes)
	r.pass(time.Second)
	r.save(about(event.Reap, "stopped"), about(event.Claim, "begun"))
	r.land()
	return r
}

// dropWithNoRoomFor deletes the landed segments while the files with that ending cannot be written.
func (r *rig) dropWithNoRoomFor(endings ...string) {
	r.disk.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpWrite && slices.ContainsFunc(endings, func(e string) bool { return strings.HasSuffix(path, e) }) {
			return syscall.ENOSPC
		}
		return nil
	})
	if !r.dropLanded(wal.SegmentBytes) {
		r.t.Fatal("no segment made way")
	}
	r.disk.SetHook(nil)
}

func TestP9TheListOutlastsAFullDisk(t *testing.T) {
	for _, how := range []string{"no room for a second file", "room returns", "room returns at a stop"} {
		t.Run(how, func(t *testing.T) {
			r := stoppedUnfiled(t)
			want := r.Running().Sandboxes
			switch how {
			case "no room for a second file":
				r.dropWithNoRoomFor("running.tmp")
			case "room returns":
				r.dropWithNoRoomFor("running.tmp", "running")
				r.must(r.Trim(r.now))
			default:
				r.dropWithNoRoomFor("running.tmp", "running")
				r.must(r.Close())
			}
			r.beDown(time.Second)
			if got := r.Running(); got.Incomplete || !slices.Equal(got.Sandboxes, want) {
				t.Errorf("incomplete is %t, and the list has %+v", got.Incomplete, got.Sandboxes)
			}
		})
	}
}

func TestP9AListThatLacksDeletedEventsSaysSoAndHasNoStoppedSandbox(t *testing.T) {
	r := stoppedUnfiled(t)
	r.dropWithNoRoomFor("running.tmp", "running")
	r.save(about(event.Claim, "later"))
	for range 2 {
		r.beDown(time.Second)
		if got := r.Running(); !got.Incomplete || len(got.Sandboxes) != 1 || got.Sandboxes[0].Sandbox != "later" {
			t.Fatalf("incomplete is %t, and the list has %+v", got.Incomplete, got.Sandboxes)
		}
		r.must(r.Trim(r.now))
	}
}

// Each start mends the other file, so that the list outlasts the loss of one after the other.
func TestP9TheListOutlastsTheLossOfEitherOfItsFiles(t *testing.T) {
	for how, lose := range map[string]func(r *rig, path string){
		"deleted": func(r *rig, path string) { r.must(r.disk.Remove(path)) },
		"emptied": func(r *rig, path string) { r.must(disk.CreateSynced(r.disk, path, nil)) },
		"flipped": func(r *rig, path string) { r.disk.FlipBitAt(path, 100) },
	} {
		r := stoppedUnfiled(t)
		want := r.Running().Sandboxes
		for _, name := range []string{inventory.File, inventory.CopyFile, inventory.File} {
			r.disk.Kill()
			lose(r, "/j/"+name)
			r.reopen()
			if got := r.Running(); got.Incomplete || !slices.Equal(got.Sandboxes, want) {
				t.Fatalf("with %s %s, incomplete is %t, and the list has %+v", name, how, got.Incomplete, got.Sandboxes)
			}
		}
	}
}

func TestP9ACopyOfTheListThatCannotKeepUpIsRemoved(t *testing.T) {
	r := stoppedUnfiled(t)
	r.dropWithNoRoomFor(inventory.CopyFile)
	if left := r.contents(inventory.CopyFile); len(left) > 0 {
		t.Errorf("%d are left", len(left))
	}
}

package shipper

import (
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (m *machine) fillDisk() { m.fs.SetCapacity(1) }

func TestP6ACopyCannotRetireItsOriginal(t *testing.T) {
	for name, leave := range map[string]func(*machine){
		"retire": func(m *machine) { m.store.fence(1) },
		"adopt":  func(m *machine) { m.opt.Adopt = true; m.reboot() },
		"adopt a sealed copy of it": func(m *machine) {
			m.goAway()
			_ = m.j.Seal()
			m.add(m.fs.Copy()).opt.Adopt = true
			m.copies[2].reboot()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, original := newWorld(t, 1)
			original.goAway()
			original.save(2)
			copied := w.add(original.fs.Copy())
			leave(copied)
			w.run(2 * time.Second)
			w.wantStates("fenced 2, retired 0")
			if status := w.copies[len(w.copies)-1].s.Status(); !status.Left || !slices.Equal(status.Stranded, []event.Epoch{1}) {
				t.Fatalf("the copy's status is %+v", status)
			}
			name := original.save(1)[0]
			original.cut = false
			w.run(2 * time.Second)
			if w.wantStates("retired 3, retired 0"); w.store.landed[name].Time != w.saved[name].Time {
				t.Fatalf("the original's event landed as %+v", w.store.landed[name])
			}
		})
	}
}

func TestP6ACopyCannotRetireTheEpochThatItsOriginalAskedFor(t *testing.T) {
	w, original := newWorld(t, 1)
	w.store.fence(1)
	w.run(time.Second)
	if err := original.j.Prepare(&journal.Enrolment{}); err != nil {
		t.Fatal(err)
	}
	adopter := w.add(original.fs.Copy())
	adopter.opt.Adopt = true
	adopter.reboot()
	w.run(2 * time.Second)
	w.wantStates("retired 0, fenced 0, retired 0")
}

func TestP6AFullDiskCanBeSealedAndLanded(t *testing.T) {
	for _, adopt := range []bool{false, true} {
		everyCrashPoint(t, func(w *world, m *machine) *machine {
			m.goAway()
			m.save(5)
			m.fillDisk()
			m.opt.Adopt = adopt
			m.reboot()
			w.store.fence(1)
			return m
		}, "retired 5")
	}
}

func TestAppendsResumeWithoutTheStoreAfterTheStateCouldNotBeWritten(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	m.fs.SetHook(func(memdisk.Op, string) error { return syscall.ENOSPC })
	if m.j.Withdraw(false) == nil {
		t.Fatal("the state was written")
	}
	m.fs.SetHook(nil)
	if w.run(time.Second); m.save(1) == nil {
		t.Fatal(m.j.Refusal())
	}
}

// badSector fails every read that touches one byte of one file, as a worn disk does, and as a file
// system with checksums does for any flipped bit.
type badSector struct {
	disk.FS
	path string
	at   int64
}

type badSectorFile struct {
	disk.File
	at int64
}

func (b *badSector) Open(path string) (disk.File, error) {
	f, err := b.FS.Open(path)
	if err == nil && path == b.path {
		f = badSectorFile{f, b.at}
	}
	return f, err
}

func (f badSectorFile) ReadAt(p []byte, offset int64) (int, error) {
	if page := f.at &^ 4095; offset < page+4096 && page < offset+int64(len(p)) {
		return 0, &fs.PathError{Op: "read", Err: syscall.EIO}
	}
	return f.File.ReadAt(p, offset)
}

func TestP1AnUnreadableSectorLosesOnlyItsRecords(t *testing.T) {
	for _, c := range []struct{ landed, restart bool }{{false, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w, m := newWorld(t, 1)
			bad := &badSector{FS: m.fs}
			m.files, m.cut = bad, !c.landed
			m.reboot()
			var lost []string
			for m.j.Bytes() < 3*4096 {
				from, names := m.j.Bytes(), m.save(1)
				if !c.landed && from < 2*4096 && m.j.Bytes() > 4096 {
					lost = append(lost, names...)
				}
			}
			w.run(2 * time.Second)
			if bad.path, bad.at = m.lastSegment(), 4096; c.restart {
				m.reboot()
			}
			m.cut = false
			if m.save(1); !c.landed {
				m.waitOutRefusals()
			}
			w.run(3 * time.Second)
			if (len(m.s.Status().Stranded) == 0) != c.landed {
				t.Fatalf("the status is %+v", m.s.Status())
			}
			if !c.landed { // the sector may yet be read, so just the events before it have landed
				if before := w.saved[lost[0]].Seq - 1; len(w.store.landed) != int(before) {
					t.Fatalf("%d have landed, and %d come before the sector", len(w.store.landed), before)
				}
				w.wantOneLoss()
				w.run(3 * time.Second)
			}
			w.wantAllLanded(lost...)
			w.wantCurrentWatermark()
		})
	}
}

func TestP1AnUnreadableTailIsNotCut(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	m.save(3) // which no mark vouches for yet
	m.files = &badSector{FS: m.fs, path: m.lastSegment()}
	m.fs.Crash()
	m.boots++
	m.tryToOpen() // which begins the minute that a start waits for such a tail
	w.elapsed += time.Minute
	m.open()
	if name := m.save(1)[0]; w.saved[name].Seq <= 3 {
		t.Fatalf("a seq was given out twice: %+v", w.saved[name])
	}
	m.cut = false
	m.waitOutRefusals()
	w.run(3 * time.Second)
	if w.wantStates("live 0, live 0"); len(m.s.Status().Stranded) != 1 {
		t.Fatalf("no epoch stalls for the events: %+v", m.s.Status())
	}
	w.wantOneLoss()
	w.run(3 * time.Second)
	w.wantStates("declared lost 0, live 1")
}

// Appends and the watchdog wait for each step.
func TestP1ALongBacklogOfALostDiskIsCarriedInSteps(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	w, m := newWorld(t, 1)
	m.goAway()
	for range 10 {
		m.save(50_000)
	}
	w.run(5 * time.Second)
	w.store.lose(1)
	m.cut = false
	segmentBytes := func() (bytes int64) {
		for _, path := range m.fs.Paths() {
			if data, _ := disk.ReadFile(m.fs, path); strings.HasSuffix(path, ".seg") {
				bytes += int64(len(data))
			}
		}
		return bytes
	}
	steps := 0
	for ; m.j.State().Epoch == 1; steps++ {
		before := segmentBytes()
		if m.step(); segmentBytes()-before > m.j.Bytes()*2/3 {
			t.Fatalf("one step wrote %d of %d bytes", segmentBytes()-before, m.j.Bytes())
		}
		if m.save(1); steps == 1 {
			m.reboot()
		}
	}
	w.run(3 * time.Second)
	w.wantStates(fmt.Sprint("declared lost 0, live ", 500_000+steps))
	w.wantAllLanded()
}

func TestP6ACopyLeavesItsOriginalTheEpoch(t *testing.T) {
	w, original := newWorld(t, 1)
	original.goAway()
	original.save(1)
	w.add(original.fs.Copy()).save(2)
	name := original.save(1)[0]
	w.run(5 * time.Second)
	original.cut = false
	w.run(time.Second)
	w.store.fence(1)
	w.run(time.Second)
	if w.wantStates("retired 2, live 2"); w.store.landed[name].Time != w.saved[name].Time {
		t.Fatalf("the original's event landed as %+v", w.store.landed[name])
	}
}

// Nothing has reached the store since the backup, so only the files' identity shows the restore.
func TestP1ARestoredBackupDoesNotHideWhatItsOriginalNeverSent(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	m.save(2)
	backup := m.fs.Copy()
	unsent := w.saved[m.save(1)[0]]
	restored := w.add(backup)
	restored.save(1)
	restored.reboot()
	w.run(5 * time.Second)
	if w.wantStates("live 2, live 1"); w.store.watermark > unsent.Time {
		t.Fatal("the watermark has passed a saved event, and no loss was declared")
	}
}

// The cell has lost events that a retired journal landed. A copy comes back first, and branches.
func TestP1AReplayDoesNotRepeatWhatABranchHasLanded(t *testing.T) {
	for _, shared := range []bool{true, false} {
		w, m := newWorld(t, 1)
		m.goAway()
		survivor, old := w.store.survivor(), m.fs.Clone()
		if m.save(2); shared {
			old = m.fs.Clone()
		}
		m.cut = false
		w.store.fence(1)
		w.run(time.Second)
		m.opt.Rejoin = true
		m.reboot()
		w.run(time.Second)
		m.goAway()

		w.store.recover(survivor)
		w.store.giveBills()
		copied := w.add(old)
		copied.save(1)
		copied.branchWithAll()
		w.run(time.Second)
		m.cut = false
		m.reboot()
		m.save(1)
		w.run(3 * time.Second)
		w.wantAllLanded() // unless they are shared, the copy has closed the epoch that they were saved under
	}
}

// It could not dial again.
func TestP8AHostWithNoDescriptorsKeepsItsConnection(t *testing.T) {
	w, m := newWorld(t, 1)
	session := m.session
	m.fs.SetHook(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpOpen {
			return syscall.EMFILE
		}
		return nil
	})
	m.s.stallFor(syscall.EMFILE, m.now())
	w.run(5 * stallRetry)
	if held := w.store.holders()[0]; m.session != session || held.Cause != cell.CauseHostDescriptors {
		t.Fatalf("it has kept its connection: %t, and is shown as %+v", m.session == session, held)
	}
	m.fs.SetHook(nil)
	m.save(1)
	w.run(2 * stallRetry)
	w.wantAllLanded()
}

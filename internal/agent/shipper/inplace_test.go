package shipper

import (
	"encoding/binary"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// restoreInPlace is as cp -a: the files that are newer than the backup stay.
func (m *machine) restoreInPlace(backup *memdisk.FS) {
	m.close()
	for _, path := range backup.Paths() {
		if strings.HasPrefix(path, m.options().Dir+"/") && !strings.HasSuffix(path, "/lock") {
			m.check(disk.Replace(m.fs, path, testkit.Must(disk.ReadFile(backup, path))))
		}
	}
}

// The first restore's start leaves the file of a run that saved none of the second's events. The store fails the test if an event lands twice.
func TestP1ANewerBackupThatIsRestoredAfterAnOlderLandsNothingAgain(t *testing.T) {
	for _, closed := range []bool{false, true} {
		withAndWithoutLocalIDs(t, fmt.Sprintf("closed %t", closed), func(t *testing.T, w *world, m *machine) {
			m.save(3)
			w.run(time.Second)
			older := m.fs.Copy()
			if m.save(10); closed {
				m.check(m.j.CloseSegment())
				m.save(1)
			}
			w.run(time.Second)
			newer := m.fs.Copy()
			m.save(2)
			w.run(time.Second)
			m.goAway()
			w.store.expire()
			for _, backup := range []*memdisk.FS{older, newer} {
				m.restoreInPlace(backup)
				m.reboot()
			}
			w.comeBack(m)
			m.save(2)
			w.run(5 * time.Second)
			w.wantAllLanded()
		})
	}
}

// The store fails the test if an event lands twice.
func TestP1ABackupThatIsRestoredOverNewerSegmentsLandsNoneOfThemAgain(t *testing.T) {
	for _, restarts := range []int{1, 3} {
		for _, away := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d restarts, away %t", restarts, away), func(t *testing.T) {
				w, m := newWorld(t, 1)
				m.save(2)
				w.run(time.Second)
				backup := m.fs.Copy()
				m.save(1)
				for range restarts {
					m.reboot()
					m.reboot()
					m.save(2)
					w.run(3 * time.Second)
					m.goAway()
					m.save(1)
					m.check(m.j.CloseSegment())
					m.save(2)
					w.comeBack(m)
				}
				if m.goAway(); away {
					m.save(2)
				}
				m.restoreInPlace(backup)
				m.cut = false
				m.reboot()
				m.save(2)
				w.run(5 * time.Second)
				w.wantAllLanded()
				if states := w.store.states(); strings.Contains(states, "live 0") {
					t.Errorf("an epoch owes events that have landed: %s", states)
				}
			})
		}
	}
}

// The state is from before a restart, the segments are from after it, and no file names that run. Release 0.2 wrote none,
// and a backup that copies one file at a time may not have listed it. The store fails the test if an event lands twice.
func TestP1ABackupThatSpansARestartLandsNothingAgain(t *testing.T) {
	testkit.Slow(t)
	for n := range 16 {
		ids, oldMark, goesOn, expired := n&1 != 0, n&2 != 0, n&4 != 0, n&8 != 0
		if goesOn && expired {
			continue // nothing is left to compare them with
		}
		withAndWithoutLocalIDs(t, fmt.Sprintf("ids %t, old mark %t, goes on %t, expired %t", ids, oldMark, goesOn, expired), func(t *testing.T, w *world, m *machine) {
			if m.localIDs && ids && expired {
				return // no checksum covers those
			}
			save := func(n int) {
				m.stamp(n, func(e *event.Event) {
					if ids {
						e.ID = e.Sandbox
					}
				})()
			}
			save(2)
			w.run(time.Second)
			early := m.fs.Copy()
			m.reboot()
			save(3)
			w.run(3 * time.Second)
			m.reboot()
			w.run(3 * time.Second)
			backup := m.fs.Copy()
			if goesOn {
				save(2)
				w.run(3 * time.Second)
			}
			m.goAway()
			if expired {
				w.store.expire()
			}
			m = m.successor(spanning(backup, early, oldMark))
			save(2)
			w.run(5 * time.Second)
			w.wantAllLanded()
		})
	}
}

// The backup's events had not landed, so there was nothing to compare them with. The original then has them in other places.
// The store fails the test if an event lands twice.
func TestP1ABackupThatSpansARestartAndShipsBeforeItsOriginalLandsNothingTwice(t *testing.T) {
	testkit.Slow(t)
	for n := range 32 {
		image, restartsAgain, savedBefore, together, heard := n&1 != 0, n&2 != 0, n&4 != 0, n&8 != 0, n&16 != 0
		t.Run(fmt.Sprintf("image %t, restarts again %t, saved before %t, together %t, heard %t", image, restartsAgain, savedBefore, together, heard), func(t *testing.T) {
			w, m := newWorld(t, 1)
			m.save(2)
			w.run(time.Second)
			if m.goAway(); savedBefore {
				m.save(2)
			}
			early := m.fs.Copy()
			if m.reboot(); heard { // the cell knows of the restart
				w.comeBack(m)
				m.goAway()
			}
			if m.save(2); restartsAgain {
				m.reboot()
				m.save(2)
			}
			backup := m.fs.Copy()
			if image {
				backup = m.fs.Clone()
			}
			m.save(1)
			m.successor(spanning(backup, early, false)).save(1)
			if !together {
				w.run(5 * time.Second)
			}
			w.comeBack(m)
			w.run(5 * time.Second)
			w.wantAllLanded()
		})
	}
}

// The backup has taken an epoch of its own, and is away while its original lands their events.
func TestP1ABackupThatSpansARestartAndIsOvertakenLandsNothingTwice(t *testing.T) {
	w, m := newWorld(t, 1)
	m.save(2)
	w.run(time.Second)
	early := m.fs.Copy()
	m.reboot()
	w.run(3 * time.Second)
	m.goAway()
	m.save(3)
	backup := m.successor(spanning(m.fs.Copy(), early, false))
	for i := 0; i < 1000 && backup.j.State().Epoch == 1; i++ {
		w.run(25 * time.Millisecond)
	}
	if backup.goAway(); len(w.store.landed) != 2 || backup.j.State().Epoch != 2 {
		t.Fatalf("the epochs are %s", w.store.states())
	}
	w.comeBack(m)
	w.run(3 * time.Second)
	backup.save(1)
	w.comeBack(backup)
	w.run(5 * time.Second)
	w.wantAllLanded()
}

// outlastLog restores a backup once the log has expired, and the epoch's checksum is of more events than it has.
// It returns an error if its event lands again.
func (m *machine) outlastLog(restarts int, packed bool, span func(backup, early *memdisk.FS, oldMark bool) *memdisk.FS) error {
	m.save(2)
	m.check(m.j.CloseSegment())
	m.run(time.Second)
	m.goAway()
	early := m.fs.Copy()
	var names []string
	for range restarts {
		m.reboot()
		names = append(names, m.save(1)[0], m.save(1)[0])
	}
	backup := m.fs.Copy()
	if packed {
		backup = m.withPackedSegment()
	}
	m.save(1)
	m.comeBack(m)
	m.run(3 * time.Second)
	m.wantAllLanded()
	m.goAway()
	m.store.expire()
	first := maps.Clone(m.store.landed)
	clear(m.store.landed)
	next := m.successor(span(backup, early, false))
	own := next.save(1)[0]
	m.run(5 * time.Second)
	if _, landed := m.store.landed[own]; !landed {
		m.t.Errorf("the backup does not go on: %+v", next.s.Status())
	}
	for _, name := range names {
		if again, twice := m.store.landed[name]; twice {
			return fmt.Errorf("%d/%d lands again as %d/%d", first[name].epoch, first[name].seq, again.epoch, again.seq)
		}
	}
	return nil
}

// withPackedSegment has the open segment closed and compacted, and returns a backup that listed no later one.
func (m *machine) withPackedSegment() *memdisk.FS {
	listed := m.fs.Paths()
	m.check(m.j.CloseSegment())
	job := m.j.NextCompaction(2)
	job.Run()
	m.check(job.Finish())
	backup := m.fs.Copy()
	for _, path := range backup.Paths() {
		if !slices.Contains(listed, path) {
			m.check(backup.Remove(path))
		}
	}
	return backup
}

func TestP1ABackupThatSpansARestartAndOutlastsTheLogLandsNothingTwice(t *testing.T) {
	for _, restarts := range []int{1, 3} {
		for _, packed := range []bool{false, true} {
			withAndWithoutLocalIDs(t, fmt.Sprintf("%d restarts, packed %t", restarts, packed), func(t *testing.T, _ *world, m *machine) {
				testkit.Check(t, m.outlastLog(restarts, packed, withOldState))
			})
		}
	}
}

// Nothing shows whether its events have landed under other names, so they are owed.
func TestP1ABackupOfAnEarlierReleaseThatOutlastsTheLogLandsNothingTwice(t *testing.T) {
	for _, restarts := range []int{1, 3} {
		withAndWithoutLocalIDs(t, fmt.Sprintf("%d restarts", restarts), func(t *testing.T, w *world, m *machine) {
			testkit.Check(t, m.outlastLog(restarts, false, spanning))
			w.wantOneLoss()
		})
	}
}

// spanning is withOldState for events that release 0.2 saved, whose records name no run.
func spanning(backup, early *memdisk.FS, oldMark bool) *memdisk.FS {
	unname(backup)
	return withOldState(backup, early, oldMark)
}

// unname takes the runs out of a journal's records, and leaves any damage as it is.
func unname(backup *memdisk.FS) {
	const header, run = 72, 8
	le, salt := binary.LittleEndian, testkit.Must(journal.Inspect(backup, "/j")).State().Salt
	for _, path := range backup.Paths() {
		if !strings.HasSuffix(path, ".seg") {
			continue
		}
		data := testkit.Must(disk.ReadFile(backup, path))
		for rest := data; len(rest) > header; rest = rest[1:] {
			if rest[3] != 2 || le.Uint32(rest[68:]) != crc.Update(salt, rest[:68]) {
				continue
			}
			if body := rest[header:][:le.Uint32(rest[12:])]; le.Uint32(rest[64:]) == crc.Of(body) {
				clear(body[len(body)-run:])
				le.PutUint32(rest[64:], crc.Of(body))
				le.PutUint32(rest[68:], crc.Update(salt, rest[:68]))
			}
		}
		testkit.Must(path, disk.Replace(backup, path, data))
	}
}

// withOldState gives a backup the state of an earlier one, and no files of runs.
func withOldState(backup, early *memdisk.FS, oldMark bool) *memdisk.FS {
	for _, path := range backup.Paths() {
		var err error
		if name := filepath.Base(path); strings.HasPrefix(name, "run-") {
			err = backup.Remove(path)
		} else if strings.HasPrefix(name, "state") || oldMark && name == "mark" {
			err = disk.Replace(backup, path, testkit.Must(disk.ReadFile(early, path)))
		}
		testkit.Must(path, err)
	}
	return backup
}

// The restart is where the next epoch begins, so no table has both runs. The store fails the test if an event lands twice.
func TestP1ABackupThatSpansARestartLandsNothingThatALaterEpochHasLanded(t *testing.T) {
	for _, restartsAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts again ", restartsAgain), func(t *testing.T) {
			w, m := newWorld(t, 1)
			m.save(2)
			w.run(time.Second)
			m.goAway()
			early := m.fs.Copy()
			m.reboot()
			if m.save(2); restartsAgain {
				m.reboot()
				m.save(2)
			}
			backup := spanning(m.fs.Copy(), early, false)
			whole := m.successor(m.fs.Copy())
			whole.save(1)
			w.run(5 * time.Second)
			w.wantAllLanded()
			m.successor(backup).save(1)
			w.run(5 * time.Second)
			w.comeBack(m)
			w.run(5 * time.Second)
			w.wantAllLanded()
		})
	}
}

// If release 0.2 saved the events, the backup lands them under names that its original lacks.
func TestP6TheOriginalOfABackupThatSpansARestartClosesTheirEpoch(t *testing.T) {
	for _, release := range []string{"this", "0.2"} {
		for _, later := range []int{0, 2} {
			withAndWithoutLocalIDs(t, fmt.Sprintf("%s release, %d later", release, later), func(t *testing.T, w *world, m *machine) {
				m.save(2)
				w.run(time.Second)
				m.goAway()
				early := m.fs.Copy()
				m.reboot()
				m.save(1)
				m.give(m.meter("a"))
				backup := m.fs.Copy()
				if m.save(later); release == "0.2" {
					m.close()
					unname(backup)
					unname(m.fs)
					m.reboot()
				}
				m.successor(withOldState(backup, early, false))
				w.run(5 * time.Second)
				w.comeBack(m)
				w.run(10 * time.Second)
				w.wantAllLanded()
				w.wantCurrentWatermark()
			})
		}
	}
}

// The image has as many events as its original has landed, and they are others. They must not pass for those.
func TestP1AnImageOfAnEarlierReleaseKeepsTheNamesOfItsOwnEvents(t *testing.T) {
	w, m := newWorld(t, 1)
	m.save(2)
	w.run(time.Second)
	image := w.add(m.fs.Clone())
	image.cut = true
	m.save(1)
	image.save(2)
	image.close()
	unname(image.fs)
	image.reboot()
	w.run(time.Second)
	m.goAway()
	w.comeBack(image)
	w.run(5 * time.Second)
	w.wantAllLanded()
	w.wantStates("live 3, live 2")
}

// damageAcrossARestart lands a backup that spans a restart and then its original. The first records of the later run are damaged in the backup.
func (m *machine) damageAcrossARestart(w *world, damaged, intact int, alsoEarlier, oldMark bool) {
	var offsets []int64
	saveDamaged := func() {
		offsets = append(offsets, m.j.Bytes()+75)
		m.save(2)
	}
	m.save(2)
	w.run(time.Second)
	if m.goAway(); alsoEarlier {
		saveDamaged()
	}
	early := m.fs.Copy()
	m.reboot()
	for range damaged {
		saveDamaged()
	}
	for range intact {
		m.save(1)
	}
	w.run(3 * time.Second)
	backup := m.fs.Copy()
	for _, offset := range offsets {
		backup.FlipBitAt(m.lastSegment(), offset)
	}
	m.successor(withOldState(backup, early, oldMark))
	w.run(5 * time.Second)
	w.comeBack(m)
	w.run(15 * time.Second)
}

// The damage may begin in the run before. The store fails the test if an event lands twice.
func TestP6ABackupThatSpansARestartNamesTheDamagedEventsOfItsLaterRun(t *testing.T) {
	testkit.Slow(t)
	for n := range 4 {
		damaged, alsoEarlier := 1+n&1, n&2 != 0
		withAndWithoutLocalIDs(t, fmt.Sprintf("%d damaged, also earlier %t", damaged, alsoEarlier), func(t *testing.T, w *world, m *machine) {
			m.damageAcrossARestart(w, damaged, 3, alsoEarlier, true)
			w.wantAllLanded()
			w.wantCurrentWatermark()
		})
	}
}

func TestP6ABackupThatSpansARestartNamesADamagedRunByItsMark(t *testing.T) {
	w, m := newWorld(t, 1)
	m.damageAcrossARestart(w, 2, 0, false, false)
	w.wantAllLanded()
	w.wantCurrentWatermark()
}

// Only the mark was copied after the restart, so it counts events that the backup lacks.
func TestP6ABackupWithALaterMarkOwesNothingThatHasLanded(t *testing.T) {
	w, m := newWorld(t, 1)
	m.save(2)
	w.run(time.Second)
	backup := m.fs.Copy()
	m.save(1)
	m.reboot()
	m.save(3)
	w.run(5 * time.Second)
	mark := filepath.Join(m.options().Dir, "mark")
	m.check(disk.Replace(backup, mark, testkit.Must(disk.ReadFile(m.fs, mark))))
	m.save(2)
	w.run(time.Second)
	m.successor(backup).save(1)
	w.run(10 * time.Second)
	w.wantAllLanded()
	w.wantCurrentWatermark()
}

// Nothing in the backup names the later run, as its mark is from before the restart too. So it cannot
// know that the events which it lacks have landed. It owes them, and the stall says so.
func TestP6ABackupThatSpansARestartAndHasNoIntactRecordOfItsLaterRunStallsByName(t *testing.T) {
	w, m := newWorld(t, 1)
	m.damageAcrossARestart(w, 1, 0, false, true)
	w.wantAllLanded()
	if !slices.ContainsFunc(w.store.holders(), func(h cell.Holder) bool { return h.Reason == cell.Damaged && h.Remedy != "" }) {
		t.Fatalf("no remedy is given for the stall: %+v", w.store.holders())
	}
	w.wantOneLoss()
}

// The first restore's start leaves the file of a run that saved nothing, and the record at its place is damaged.
// The store fails the test if an event lands twice.
func TestP1ANewerBackupWithDamageThatIsRestoredAfterAnOlderLandsNothingAgain(t *testing.T) {
	w, m := newWorld(t, 1)
	m.save(3)
	w.run(time.Second)
	older, offset := m.fs.Copy(), m.j.Bytes()+75
	m.save(2)
	m.save(3)
	w.run(time.Second)
	newer := m.fs.Copy()
	newer.FlipBitAt(m.lastSegment(), offset)
	m.save(2)
	w.run(time.Second)
	m.goAway()
	w.store.expire()
	for _, backup := range []*memdisk.FS{older, newer} {
		m.restoreInPlace(backup)
		m.reboot()
	}
	w.comeBack(m)
	m.save(2)
	w.run(5 * time.Second)
	w.wantAllLanded()
}

package shipper

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// loseFull declares a host lost that is cut off with a backlog of so many batches, each in a segment, and no room.
func (m *machine) loseFull(batches, events int) (names []string) {
	testkit.Slow(m.t)
	m.goAway()
	for range batches {
		names = append(names, m.save(events)...)
		testkit.Check(m.t, m.j.CloseSegment())
	}
	m.run(5 * time.Second)
	m.store.lose(m.j.State().Epoch)
	m.run(5 * time.Second)
	m.fs.SetCapacity(m.fs.Used())
	return names
}

// borrow stops once the next epoch has begun, before anything has landed under it.
func (m *machine) borrow() {
	m.t.Helper()
	m.cut = false
	for old, steps := m.j.State().Epoch, 0; m.j.State().Epoch == old; steps++ {
		if m.run(25 * time.Millisecond); steps > 1000 {
			m.t.Fatalf("no epoch begins: %+v", m.s.Status())
		}
	}
	if m.goAway(); m.j.State().Enrolment.Borrowed == 0 {
		m.t.Fatal("the events were copied")
	}
}

// wantInOrder checks that events have landed one after the other, and are billed when they were saved.
func (w *world) wantInOrder(names []string) {
	w.t.Helper()
	for i, name := range names {
		got := w.store.landed[name]
		if before := w.store.landed[names[max(i-1, 0)]]; i > 0 && (got.epoch < before.epoch || got.epoch == before.epoch && got.seq <= before.seq) {
			w.t.Fatalf("%+v lands before %+v", got, before)
		}
		if billed := cmp.Or(got.ReportedTime, got.Time); billed != w.saved[name].Time {
			w.t.Fatalf("%s was saved as %+v and landed as %+v", name, w.saved[name], got)
		}
	}
}

// As on ext4, the directory needs another block for a new name.
func TestP1ABacklogIsBorrowedThoughItsNamesTakeRoom(t *testing.T) {
	w, m := newWorld(t, 1)
	names := m.loseFull(3, 200)
	full, used := m.fs.Used(), m.fs.Used()
	m.files = chargedNames{m.fs, func() bool { used = min(used, m.fs.Used()); return used+4096 <= full }}
	m.reboot()
	m.borrow()
	w.comeBack(m)
	w.run(10 * time.Second)
	w.wantAllLanded()
	w.wantInOrder(names)
}

// chargedNames makes no segment until a block has been free.
type chargedNames struct {
	disk.FS
	hasRoom func() bool
}

func (c chargedNames) Create(path string) (disk.File, error) {
	if strings.HasSuffix(path, ".seg") && !c.hasRoom() {
		return nil, syscall.ENOSPC
	}
	return c.FS.Create(path)
}

func TestP1ALongBacklogIsBorrowedInStepsAndLandsInOrder(t *testing.T) {
	t.Parallel()
	w, m := newWorld(t, 1)
	names := m.loseFull(10, 30_000)
	m.borrow()
	m.reboot()
	if report := testkit.Must(testkit.Must(journal.Inspect(m.fs, "/j")).Verify()); report.Events != 300_000 || len(report.Damage) > 0 {
		t.Fatalf("verify reports %+v", report)
	}
	for m.cut = false; len(w.store.landed) < 100_000 && w.elapsed < time.Minute; {
		w.run(25 * time.Millisecond)
	}
	m.goAway()
	if m.save(5000) == nil || len(w.store.landed) == len(names) {
		t.Fatalf("with %d landed, an append gets %v", len(w.store.landed), m.j.Full())
	}
	m.reboot()
	m.cut = false
	w.run(5 * time.Second)
	w.wantAllLanded()
	w.wantInOrder(names)
	w.wantStates("declared lost 0, live 305000")
}

func TestP9ABacklogThatFillsTheDiskIsShiftedUnderANewEpoch(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		skew             time.Duration
		segments, events int
		restarts         bool
	}{{time.Hour, 3, 50, false}, {-time.Hour, 3, 50, false}, {time.Hour, 3, 50, true}, {-time.Hour, 3, 50, true}, {-time.Hour, 6, 50_000, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w, m := newWorld(t, 1)
			m.goAway()
			w.run(5 * time.Second)
			m.skew = c.skew
			m.reboot()
			happened := w.store.now()
			m.loseFull(c.segments, c.events)
			m.skew, m.cut = 0, false
			for step := 0; step < 200 && len(w.store.landed) < len(w.saved); step++ {
				if w.run(50 * time.Millisecond); c.restarts && step < 10 && step%3 == 1 {
					m.fs.Kill()
					m.open()
				}
			}
			w.wantAllLanded()
			for name, got := range w.store.landed {
				if got.ClockFault || got.ReportedTime.Sub(happened).Abs() > 100*time.Millisecond {
					t.Fatalf("%s happened at %v, and landed as %+v", name, happened, got)
				}
			}
			w.wantStates(fmt.Sprint("declared lost 0, live ", len(w.saved)))
			w.run(250 * time.Millisecond)
			w.wantCurrentWatermark()
		})
	}
}

// It could not be shifted once it had been moved.
func TestP9AnEventOfTheLargestSizeIsShiftedOnAFullDisk(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		for _, before := range []int{0, 2} { // segments
			for _, reboots := range []bool{false, true} {
				t.Run(fmt.Sprintf("skew %v, after %d, reboots %t", skew, before, reboots), func(t *testing.T) {
					w, m := newWorld(t, 1)
					m.goAway()
					w.run(5 * time.Second)
					m.skew = skew
					m.reboot()
					happened := w.store.now()
					for range before {
						m.save(50)
						testkit.Check(t, m.j.CloseSegment())
					}
					m.stamp(1, func(e *event.Event) {
						for i := range event.MaxLabels {
							e.Labels = append(e.Labels, event.Label{Name: fmt.Sprintf("l%03d", i)})
						}
					})()
					m.loseFull(2, 50)
					if m.skew = 0; reboots {
						m.borrow()
						m.reboot()
					}
					m.cut = false
					w.run(10 * time.Second)
					w.wantAllLanded()
					w.wantStates(fmt.Sprint("declared lost 0, live ", len(w.saved)))
					for name, got := range w.store.landed {
						if got.ClockFault || got.ReportedTime.Sub(happened).Abs() > 100*time.Millisecond {
							t.Fatalf("%s happened at %v, and lands at %v from %v", name, happened, got.Time, got.ReportedTime)
						}
					}
				})
			}
		}
	}
}

// Such an event is shifted as it is carried, and must be marked there.
func TestP9AnEventOfTheLargestSizeIsMarkedAsGuessedOnAFullDisk(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		w, m := newTrackedWorld(t, 1)
		m.goAway()
		w.run(5 * time.Second)
		m.skew = time.Hour
		m.reboot()
		largest := m.stamp(1, func(e *event.Event) {
			for i := range event.MaxLabels {
				e.Labels = append(e.Labels, event.Label{Name: fmt.Sprintf("l%03d", i)})
			}
		})()[0]
		m.skew = 0
		m.reboot()
		m.loseFull(2, 50)
		if reboots {
			m.borrow()
			m.reboot()
		}
		m.cut = false
		w.run(10 * time.Second)
		w.wantAllLanded()
		if got := w.store.landed[largest]; !got.Guessed {
			t.Errorf("with a further reboot %t, it lands at %v from %v with no mark", reboots, got.Time, got.ReportedTime)
		}
	}
}

// The store fails the test if an event is billed in two lives.
func TestP9AFullDiskChangesNoVerdictOnAWrongClocksEventsAfterARecovery(t *testing.T) {
	type fate struct{ landed, sealed bool }
	run := func(t *testing.T, skew time.Duration, twinBills, withBills, full bool) (fates []fate) {
		w, m := newWorld(t, 1)
		survivor := w.store.survivor()
		m.goAway()
		w.run(5 * time.Second)
		m.skew = skew
		m.reboot()
		happened, names := w.store.now(), m.save(20)
		testkit.Check(t, m.j.CloseSegment())
		for range 2 {
			names = append(names, m.save(20)...)
			testkit.Check(t, m.j.CloseSegment())
		}
		if twinBills {
			twin := w.add(m.fs.Clone())
			w.run(5 * time.Second)
			twin.goAway()
		}
		names = append(names, m.loseFull(1, 20)...)
		w.store.recover(survivor)
		w.store.lose(1)
		if m.skew, m.cut = 0, false; !full {
			m.fs.SetCapacity(1 << 30)
		}
		if w.settleRecovery(withBills); !withBills {
			w.store.giveWord(1, map[bool]event.Seq{true: 60}[twinBills])
		}
		w.run(10 * time.Second)
		for _, name := range names[:61] {
			got, landed := w.store.landed[name]
			if at := cmp.Or(got.ReportedTime, got.Time); landed && (got.ClockFault || at.Sub(happened).Abs() > 6*time.Second) {
				t.Fatalf("%s happened at %v, and lands as %+v", name, happened, got)
			}
			fates = append(fates, fate{landed, landed && got.Time < w.store.closedBefore()})
		}
		if !fates[60].landed {
			t.Fatalf("the last events have not landed: %+v", m.s.Status())
		}
		return fates
	}
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		for _, twinBills := range []bool{false, true} {
			withAndWithoutBills(t, func(t *testing.T, withBills bool) {
				if want, got := run(t, skew, twinBills, withBills, false), run(t, skew, twinBills, withBills, true); !slices.Equal(got, want) {
					t.Fatalf("with a skew of %v and a twin %t: %v, and with room %v", skew, twinBills, got, want)
				}
			})
		}
	}
}

func TestP1BorrowingSurvivesAPowerCutAtEveryStep(t *testing.T) {
	t.Parallel()
	for point := 0; ; point++ {
		w, m := newWorld(t, uint64(point))
		names := m.loseFull(3, 50)
		m.fs.DieAfter(point)
		m.cut = false
		if w.run(time.Second); !m.fs.Dead() {
			return
		}
		m.reboot()
		w.run(5 * time.Second)
		w.wantAllLanded()
		w.wantInOrder(names)
		w.wantStates("declared lost 0, live 150")
	}
}

func TestP1BorrowedEventsAreKeptUntilTheyHaveLanded(t *testing.T) {
	upsets := map[string]func(*machine){
		"appends want room": func(m *machine) { m.save(1000) },
		"they grow old":     func(m *machine) { m.elapsed += 3 * time.Hour; m.run(time.Second) },
		"it is lost again":  func(m *machine) { m.store.lose(2); m.run(5 * time.Second); m.borrow(); m.save(1000) },
		"it is adopted":     func(m *machine) { m.opt.Adopt = true; m.reboot() },
		"it goes by grants": func(m *machine) { m.grants = true; m.reboot() },
		"reads fail": func(m *machine) {
			m.reboot()
			m.refuseReads()
			m.reboot()
			m.cut = false
			m.run(10 * time.Second)
			m.fs.SetHook(nil)
		},
	}
	for name, upset := range upsets {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, restart %t", name, restart), func(t *testing.T) {
				w, m := newWorld(t, 1)
				names := m.loseFull(3, 50)
				m.borrow()
				if upset(m); restart {
					m.reboot()
				}
				m.cut = false
				w.run(5 * time.Second)
				w.wantAllLanded()
				w.wantInOrder(names)
				if !m.opt.Adopt {
					w.wantCurrentWatermark()
				}
				for range 2 { // nothing is kept for good
					w.elapsed += 3 * time.Hour
					w.run(3 * time.Second)
				}
				if m.j.Bytes() > 1000 {
					t.Fatalf("the journal still has %v", m.fs.Paths())
				}
			})
		}
	}
}

func TestP1DamageToBorrowedEventsLosesOnlyThose(t *testing.T) {
	for _, restart := range []bool{false, true} {
		for _, damaged := range [][]int{{0}, {2}, {4}, {1, 3}} {
			t.Run(fmt.Sprintf("segments %v, restart %t", damaged, restart), func(t *testing.T) {
				w, m := newWorld(t, 1)
				names := m.loseFull(5, 10)
				m.borrow()
				segments := slices.DeleteFunc(m.fs.Paths(), func(p string) bool { return !strings.HasSuffix(p, ".seg") })
				var lost []string
				for _, i := range damaged {
					m.fs.FlipBitAt(segments[i], 75)
					lost = append(lost, names[10*i:][:10]...)
				}
				if restart {
					m.reboot()
				}
				m.cut = false
				w.run(10 * time.Second)
				if w.wantAllLanded(lost...); len(w.store.landed) != len(names)-len(lost) {
					t.Fatalf("%d have landed", len(w.store.landed))
				}
				w.wantOneLoss()
				w.run(time.Second)
				w.wantCurrentWatermark()
			})
		}
	}
}

// Earlier releases kept no room for names. The host says that its disk is full, and loses nothing while it waits.
func TestP8ABacklogThatAnEarlierReleaseFilledItsDiskWithWaitsForAFewPages(t *testing.T) {
	w, m := newWorld(t, 1)
	names := m.loseFull(3, 200)
	paths := m.fs.Paths()
	testkit.Check(t, m.fs.Remove(paths[slices.IndexFunc(paths, func(p string) bool { return strings.HasSuffix(p, "/room") })]))
	testkit.Check(t, m.fs.SyncDir(m.options().Dir))
	m.fs.SetCapacity(m.fs.Used())
	full, used, freed := m.fs.Used(), m.fs.Used(), false
	m.files = chargedNames{m.fs, func() bool { used = min(used, m.fs.Used()); return freed || used+4096 <= full }}
	m.reboot()
	m.cut = false
	w.run(10 * time.Second)
	if problem := m.s.Status().Problem; !strings.Contains(problem, "no space left") {
		t.Fatalf("%d of %d have landed, and the host says %q", len(w.store.landed), len(names), problem)
	}
	if held := w.store.holders(); len(held) != 1 || !strings.Contains(held[0].Detail, "no space left") {
		t.Fatalf("the cell does not name the cause: %#v", held)
	}
	freed = true
	m.fs.SetCapacity(full + 16<<10)
	w.run(10 * time.Second)
	w.wantAllLanded()
	w.wantInOrder(names)
}

// fewNames has room for so many segments of the second epoch.
type fewNames struct {
	*memdisk.FS
	room int
}

func (f fewNames) Create(path string) (disk.File, error) {
	isNew := func(p string) bool { return strings.HasPrefix(p, "/j/0000000002-") && strings.HasSuffix(p, ".seg") }
	if isNew(path) && len(slices.DeleteFunc(f.Paths(), func(p string) bool { return !isNew(p) })) >= f.room {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(path)
}

func TestP8ABacklogIsBorrowedInFewerSegmentsIfTheirNamesDoNotFit(t *testing.T) {
	t.Parallel()
	w, m := newWorld(t, 1)
	m.goAway()
	names := slices.Concat(m.saveNoise(200, 30_000), m.saveNoise(150, 30_000), m.loseFull(1, 10))
	m.files = fewNames{m.fs, 2}
	m.reboot()
	m.borrow()
	m.reboot()
	m.cut = false
	w.run(5 * time.Second)
	w.wantAllLanded()
	w.wantInOrder(names)
}

package shipper

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (m *machine) goAway() {
	m.cut = true
	m.step()
}

func (m *machine) lastSegment() (path string) {
	for _, p := range m.fs.Paths() {
		if strings.HasSuffix(p, ".seg") {
			path = p
		}
	}
	return path
}

// saveDamaged saves events, and flips a bit in their record.
func (m *machine) saveDamaged(n int) (names []string, flip func()) {
	offset := m.j.Bytes()
	return m.save(n), func() { m.fs.FlipBitAt(m.lastSegment(), offset+75) }
}

// The brief's first failure: nothing is waiting to be shipped, and yet an earlier event is to come.
func TestP5AnEmptyQueueDoesNotMeanNow(t *testing.T) {
	for name, begin := range map[string]func(*machine) func() []string{
		"stamped and not yet synced": func(m *machine) func() []string { return m.stamp(1, nil) },
		"under a hold": func(m *machine) func() []string {
			hold, _ := m.j.Hold(0, m.now())
			return func() []string { return m.stamp(1, func(e *event.Event) { e.Hold = hold.Token })() }
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, m := newWorld(t, 1)
			m.skew = -100 * time.Millisecond
			stamped, finish := m.now().Wall, begin(m)
			w.run(3 * time.Second)
			if m.s.Waiting() {
				t.Fatal("the queue is not empty")
			}
			naive, ours := m.now().Wall, w.store.watermark
			names := finish()
			w.run(time.Second)
			got := w.store.landed[names[0]]
			if got.Time != stamped || got.Moved() || got.Time >= naive {
				t.Fatalf("landed as %+v, want the time %v, which the naive watermark %v skips", got, stamped, naive)
			}
			if ours != stamped {
				t.Fatalf("the watermark was %v, want exactly %v", ours, stamped)
			}
			w.wantCurrentWatermark()
		})
	}
}

func TestP5TheBoundFollowsABacklog(t *testing.T) {
	testkit.Slow(t)
	w, m := newWorld(t, 1)
	m.goAway()
	for range 6 {
		w.elapsed += time.Hour
		m.save(50_000)
	}
	w.elapsed += time.Minute
	m.cut = false
	if m.step(); m.s.credit != 0 {
		t.Fatal("the store gave credit with its welcome")
	}
	if up, _ := m.send(); up.Batch.GetCount() != 0 || up.Report.BacklogBytes == 0 {
		t.Fatalf("without credit, the host sent %d events and reported %v", up.Batch.GetCount(), up.Report)
	}
	steps := map[event.Time]bool{}
	for range 100 {
		w.run(time.Millisecond)
		steps[w.store.watermark.Window(time.Hour)] = true
	}
	if w.wantAllLanded(); len(steps) < 6 {
		t.Fatalf("the watermark stopped in only %d of the backlog's hours", len(steps))
	}
}

func TestP6AFencedHostSealsLandsAndStaysOut(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	w.store.fence(1)
	m.save(3) // it does not know yet
	m.cut = false
	w.run(time.Second)
	w.wantStates("retired 3")
	m.reboot()
	if w.run(time.Second); m.save(1) != nil || !m.s.Status().Left {
		t.Fatal("a restart brought a retired host back")
	}
	m.opt.Rejoin = true
	m.reboot()
	w.run(time.Second)
	m.save(2)
	w.run(time.Second)
	w.wantStates("retired 3, live 2")
}

// everyCrashPoint runs a recovery with the power cut at each write in turn.
func everyCrashPoint(t *testing.T, prepare func(*world, *machine) *machine, want string) {
	testkit.Slow(t)
	for n, died := 0, true; died; n++ {
		w, m := newWorld(t, uint64(n))
		m = prepare(w, m)
		m.fs.DieAfter(n)
		m.cut = false
		w.run(time.Second)
		died = m.fs.Dead()
		m.reboot()
		w.run(2 * time.Second)
		w.wantStates(want)
		w.wantAllLanded()
	}
}

func TestP6AnAdopterMayDieAtAnyStep(t *testing.T) {
	everyCrashPoint(t, func(_ *world, m *machine) *machine {
		m.goAway()
		m.save(5)
		m.opt.Adopt = true
		m.reboot()
		return m
	}, "retired 5")
}

func TestP6TwoAdoptersRace(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range uint64(20) {
		w, m := newWorld(t, seed)
		m.goAway()
		m.save(20_000)
		m.save(20_000)
		if err := m.j.Seal(); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			adopter := w.add(m.fs.Copy())
			adopter.opt.Adopt = true
			adopter.reboot()
		}
		m.cut = seed%2 == 0 // or the old agent wakes as well
		w.run(2 * time.Second)
		w.wantStates("retired 40000")
		if !w.copies[1].s.Status().Left || !w.copies[2].s.Status().Left {
			t.Fatal("an adopter is still waiting")
		}
	}
}

func TestP1ARestoredCopyLandsItsNewEventsUnderANewEpoch(t *testing.T) {
	everyCrashPoint(t, func(w *world, m *machine) *machine {
		m.save(2)
		w.run(2 * time.Second)
		m.goAway()
		m.save(2)
		backup := m.fs.Copy()
		m.cut = false
		m.save(3)
		w.run(time.Second)
		m.goAway()
		restored := w.add(backup)
		restored.cut = true
		restored.save(3) // the same seqs, so by number alone they would be resends
		return restored
	}, "live 7, live 3")
}

func TestP1ALostDiskComesBackTwice(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	names := m.save(4)
	twin := w.add(m.fs.Copy())
	twin.cut = true
	twin.save(2)
	w.run(5 * time.Second)
	w.store.lose(1)
	m.cut = false
	w.run(time.Second)
	twin.cut = false
	w.run(3 * time.Second)
	w.wantStates("declared lost 0, live 4, live 2")
	if got := w.store.landed[names[0]]; got.ReportedTime != w.saved[names[0]].Time || got.ClockFault {
		t.Fatalf("landed as %+v, want it moved from %v", got, w.saved[names[0]].Time)
	}
	w.wantCurrentWatermark()
}

func TestAnEmptyDirectoryIsANewEpoch(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	held := w.store.watermark
	fresh := w.add(memdisk.New(2))
	w.run(time.Second)
	fresh.save(1)
	w.run(time.Second)
	if w.wantStates("live 0, live 1"); w.store.watermark != held {
		t.Fatal("the watermark passed an epoch that never sealed")
	}
}

// The host was only cut off. The loss tells of no window after its declaration.
func TestP1DamageToWhatWasSavedAfterALossOwesAnother(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	w.store.lose(1)
	w.run(time.Minute)
	gap, flip := m.saveDamaged(3)
	m.save(2)
	flip()
	m.cut = false
	w.run(3 * time.Second)
	w.wantAllLanded(gap...)
	w.wantOneLoss()
}

func TestP1DamageLosesOnlyItsRecord(t *testing.T) {
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", restart), func(t *testing.T) {
			w, m := newWorld(t, 1)
			m.goAway()
			m.save(2)
			w.run(time.Second)
			gap, flip := m.saveDamaged(3)
			w.run(time.Second)
			m.save(4)
			intact := m.fs.Copy()
			if flip(); restart {
				m.reboot()
			}
			m.cut = false
			w.run(3 * time.Second)
			w.wantStates("live 2, live 4")
			if w.wantAllLanded(gap...); w.store.watermark > w.saved[gap[0]].Time || len(m.s.Status().Stranded) != 1 {
				t.Fatalf("the watermark is at %v, past the gap; %+v", w.store.watermark, m.s.Status())
			}
			// A copy from before the damage fills the gap, and does not land the rest again.
			m.goAway()
			w.add(intact)
			w.run(3 * time.Second)
			w.wantStates("retired 5, live 4, live 0")
			w.wantAllLanded()
		})
	}
}

func TestDamageToLandedRecordsStallsNothing(t *testing.T) {
	for name, harm := range map[string]func(*machine, func()){
		"flipped bit":     func(_ *machine, flip func()) { flip() },
		"deleted segment": func(m *machine, _ func()) { _ = m.fs.Remove(m.lastSegment()) },
	} {
		t.Run(name, func(t *testing.T) {
			w, m := newWorld(t, 1)
			_, flip := m.saveDamaged(3)
			w.run(2 * time.Second)
			harm(m, flip)
			m.fs.Kill()
			m.open()
			m.save(1)
			w.run(2 * time.Second)
			w.wantStates("live 4")
			w.wantCurrentWatermark()
		})
	}
}

func TestP5AFailedSyncKeepsTheBoundBelowWhatARestartFinds(t *testing.T) {
	w, m := newWorld(t, 1)
	finish := m.stamp(1, nil)
	w.run(2 * time.Second)
	if m.fs.FailSyncs(); finish() != nil {
		t.Fatal("an event was saved without a sync")
	}
	m.fs.SetHook(nil)
	if w.run(2 * time.Second); m.save(1) != nil || m.report.Trouble != wire.Trouble_TROUBLE_DAMAGED {
		t.Fatalf("the writer went on; it reports %v", m.report)
	}
	m.fs.Kill()
	m.open()
	w.run(2 * time.Second)
	w.wantStates("live 1")
}

func TestABrokenClockDoesNotMisbill(t *testing.T) {
	for _, step := range []time.Duration{-20_000 * time.Hour, -time.Minute, time.Minute, 20_000 * time.Hour} {
		for _, how := range []string{"connected", "cut off", "restarted", "rebooted"} {
			t.Run(fmt.Sprint(step, " ", how), func(t *testing.T) {
				w, m := newWorld(t, 1)
				m.cut, m.skew = how != "connected", step
				switch w.run(10 * time.Second); how {
				case "restarted":
					m.fs.Kill()
					m.open()
				case "rebooted":
					m.reboot()
				}
				truth, name := w.store.now(), m.save(1)[0]
				m.cut = false
				w.run(2 * time.Second)
				got := w.store.landed[name]
				if how == "rebooted" { // it had no way to know the time
					if !got.ClockFault || got.ReportedTime != truth.Add(step) || got.Time.Sub(truth).Abs() > 10*time.Second {
						t.Fatalf("landed as %+v at %v", got, truth)
					}
				} else if got.Time != truth || got.Moved() {
					t.Fatalf("landed as %+v at %v", got, truth)
				}
				if w.wantCurrentWatermark(); m.report.Trouble != wire.Trouble_TROUBLE_CLOCK {
					t.Fatalf("it reports %v", m.report)
				}
			})
		}
	}
}

func TestARecoveredCellGetsTheSameEventsAgain(t *testing.T) {
	w, m := newWorld(t, 1)
	m.save(2)
	w.run(time.Second)
	survivor := w.store.survivor()
	lost := append(m.save(3), m.save(2)...)
	w.run(2 * time.Second)
	m.goAway()
	before := w.store.landed[lost[4]]
	w.store.recover(survivor)
	m.cut = false
	w.run(2 * time.Second)
	if w.wantStates("live 7"); w.store.landed[lost[4]].Time != before.Time {
		t.Fatal("an event changed")
	}
}

func TestARecoveredCellGetsARetiredEpochAgain(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.survivor()
	m.save(3)
	w.store.fence(1)
	w.run(time.Second)
	m.opt.Rejoin = true
	m.reboot()
	w.run(time.Second)
	m.goAway()
	m.save(2)
	w.store.recover(survivor)
	m.cut = false
	m.reboot()
	w.run(2 * time.Second)
	w.store.confirm()
	w.run(3 * time.Second)
	w.wantStates("retired 3, live 2")
	w.wantCurrentWatermark()
}

func TestP7EventsThatMayHaveMissedTheirWindowWaitForTheConfirmation(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.survivor()
	m.save(2)
	w.run(time.Second)
	m.goAway()
	m.save(3)
	w.run(time.Second)
	w.store.watermark = w.store.now()
	w.store.recover(survivor)
	m.cut = false
	w.run(5 * time.Second)
	if w.wantStates("live 2"); m.report.GetTrouble() != wire.Trouble_TROUBLE_UNCONFIRMED {
		t.Fatalf("it reports %v", m.report)
	}
	w.store.confirm()
	w.run(3 * time.Second)
	w.wantStates("live 5")
}

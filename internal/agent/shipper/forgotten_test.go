package shipper

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// giveBillsWithRuns is giveBills for a record that says whose each run is.
func (s *testStore) giveBillsWithRuns() {
	bills := &wire.Bills{Names: s.bills.Wire(), Before: int64(s.closedBefore())}
	for _, run := range slices.Sorted(maps.Keys(s.bills)) {
		bills.Runs = append(bills.Runs, &wire.BilledRun{Run: uint64(run), Host: "h", Since: bills.Before})
	}
	testkit.Check(s.t, s.ask(func(done func(error), now clock.Now) { s.core.TakeBills(bills, event.Unset, done, now) }))
}

// The survivor has no epoch of the journal that landed a meter, or only one that an image takes over. The retry's
// journal is back first. The store fails the test if the meter is billed again.
func TestP7ARetryWaitsForAJournalThatTheSurvivorNeverKnew(t *testing.T) {
	for _, second := range []string{"new", "image"} {
		for _, returns := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, the first returns: %t", second, returns), func(t *testing.T) {
				w, m := newWorld(t, 1)
				disk := m.fs.Clone()
				if second == "new" {
					w.store.fence(1)
					w.run(time.Second)
					disk = memdisk.New(3)
				}
				survivor := w.store.survivor()
				if second == "new" {
					m = m.successor(memdisk.New(2))
					w.run(time.Second)
				}
				meter := m.meter("a")
				m.give(meter)
				w.run(5 * time.Second)
				m.goAway()
				w.store.recover(survivor)
				next := m.successor(disk)
				w.run(time.Second)
				if next.give(next.meter("b")); returns {
					next.give(meter)
				}
				w.run(2 * time.Second)
				w.store.giveBillsWithRuns()
				w.run(15 * time.Second)
				next.wantProblem("that the cell has forgotten")
				if returns {
					w.comeBack(m)
					w.run(5 * time.Second)
				}
				w.store.confirm()
				w.run(10 * time.Second)
				if !returns {
					w.wantAllLanded("a")
					return
				}
				w.wantAllLanded()
				if got, was := w.store.landed["a"], w.store.billed["a"]; got.Time != was.Time {
					t.Errorf("it was billed as %+v, and has landed as %+v", was, got)
				}
			})
		}
	}
}

// The forgotten journal enrols after the other's welcome, and is cut off before it has landed anything.
func TestBug3820ARetryWaitsForAJournalThatIsBackSinceItsWelcome(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.survivor()
	second := m.successor(memdisk.New(2))
	w.run(3 * time.Second)
	meter := second.meter("a")
	second.goAway()
	second.give(meter)
	w.run(5 * time.Second)
	m.goAway() // so that it never reads the meter's id
	w.comeBack(second)
	second.goAway()
	w.store.recover(survivor)
	w.comeBack(m)
	second.cut = false
	for enrolled := false; !enrolled; {
		second.step()
		l, _ := w.store.core.Ledger()
		enrolled = len(l.Epochs("h")) > 1
	}
	second.goAway()
	m.give(meter)
	w.run(3 * time.Second)
	m.wantProblem("epoch 2 of h")
}

// wantSeqsUsedOnce compares what has landed with what an earlier life had.
func (w *world) wantSeqsUsedOnce(before map[string]landing) {
	w.t.Helper()
	for name, is := range w.store.landed {
		for other, was := range before {
			if (is.epoch == was.epoch && is.seq == was.seq) != (name == other) {
				w.t.Errorf("%s was %d/%d, and %s is %d/%d", other, was.epoch, was.seq, name, is.epoch, is.seq)
			}
		}
	}
}

// Windows close without a host that goes by grants, so only the names in the bills show that its original went on.
func TestAnEpochAndSeqNameOneEventThoughTheHostGoesByGrants(t *testing.T) {
	for _, how := range []string{"no copy", "the original goes on", "the original restarts"} {
		t.Run(how, func(t *testing.T) {
			w, m := newWorld(t, 1)
			m.goByGrants()
			survivor, back, gone := w.store.survivor(), m, []string(nil)
			if how == "no copy" {
				m.goAway()
				w.run(5 * time.Second)
				w.store.watermark = w.store.now() // another tenant's
			} else {
				back = w.add(m.fs.Clone())
				if back.cut, back.grants = true, true; how == "the original restarts" {
					m.reboot()
				}
				gone = m.save(2)
				w.run(5 * time.Second)
				m.goAway()
			}
			before := maps.Clone(w.store.landed)
			w.store.recover(survivor)
			w.run(2 * time.Second)
			back.reboot()
			back.save(2)
			w.comeBack(back)
			w.run(2 * time.Second)
			w.store.giveBillsWithRuns()
			w.settleRecovery(false)
			w.wantAllLanded(gone...)
			if w.wantSeqsUsedOnce(before); how == "no copy" {
				w.wantStates("live 2")
			}
		})
	}
}

// The image's event is in a window that was sealed, and that the biller had yet to close.
func TestAnEpochAndSeqNameOneEventThoughItsWindowWasSealed(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.survivor()
	image := w.add(m.fs.Clone())
	image.cut = true
	gone := m.save(1)
	w.run(5 * time.Second)
	closed := w.store.watermark.Window(time.Second)
	image.save(1)
	w.run(3 * time.Second)
	m.goAway()
	before := maps.Clone(w.store.landed)
	w.store.recover(survivor)
	w.comeBack(image)
	bills := &wire.Bills{Names: w.store.bills.Wire(), Before: int64(closed)}
	testkit.Check(t, w.store.ask(func(done func(error), now clock.Now) { w.store.core.TakeBills(bills, event.Unset, done, now) }))
	w.settleRecovery(false)
	w.wantAllLanded(gone...)
	w.wantSeqsUsedOnce(before)
	w.wantCurrentWatermark()
}

// The host retired and got a new disk while the survivor was away. The bills have the first journal's events, which are no copy's.
func TestAReplacedDiskKeepsItsEpochThoughTheSurvivorForgotTheOldOne(t *testing.T) {
	w, m := newWorld(t, 1)
	w.store.fence(1)
	w.run(time.Second)
	survivor := w.store.survivor()
	old := m.successor(memdisk.New(2))
	w.run(time.Second)
	old.save(1)
	w.run(time.Second)
	w.store.fence(2)
	w.run(time.Second)
	next := old.successor(memdisk.New(3))
	w.run(time.Second)
	next.save(1)
	w.run(5 * time.Second)
	next.goAway()
	closed := w.store.watermark.Window(time.Second)
	w.run(5 * time.Second)
	w.store.watermark = w.store.now() // the operator gives the time at which the cell stopped
	w.store.recover(survivor)
	bills := &wire.Bills{Names: w.store.bills.Wire(), Before: int64(closed)}
	for _, run := range slices.Sorted(maps.Keys(w.store.bills)) {
		epoch := uint32(3)
		if old.j.State().Enrolment.Runs.Has(run) {
			epoch = 2
		}
		bills.Runs = append(bills.Runs, &wire.BilledRun{Run: uint64(run), Host: "h", Epoch: epoch, Since: bills.Before})
	}
	w.run(2 * time.Second)
	last := next.save(2)
	w.comeBack(next)
	w.run(2 * time.Second)
	testkit.Check(t, w.store.ask(func(done func(error), now clock.Now) { w.store.core.TakeBills(bills, event.Unset, done, now) }))
	w.run(15 * time.Second)
	old.reboot()
	w.comeBack(old)
	w.run(5 * time.Second)
	w.store.confirm()
	w.run(10 * time.Second)
	w.wantAllLanded()
	if got := w.store.landed[last[1]]; got.epoch != 3 || got.seq != 3 {
		t.Errorf("it was saved as 3/3, and has landed as %d/%d", got.epoch, got.seq)
	}
}

// The survivor has no sign of the first try's journal, and the retry is saved before the bills are given.
// The store fails the test if the meter is billed again.
func TestBug4061ARetryWaitsForTheBillsThoughNothingShowsAForgottenJournal(t *testing.T) {
	withAndWithoutBills(t, func(t *testing.T, withBills bool) {
		w, m := newWorld(t, 1)
		survivor := w.store.survivor()
		second := m.successor(memdisk.New(2))
		w.run(3 * time.Second)
		meter := second.meter("a")
		meter.Time = event.Unset
		second.goAway()
		second.give(meter)
		w.run(5 * time.Second)
		m.goAway() // so that it never reads the meter's id
		w.comeBack(second)
		second.goAway()
		w.store.recover(survivor)
		w.comeBack(m)
		m.give(meter)
		if w.run(5 * time.Second); withBills {
			w.store.giveBillsWithRuns()
			w.run(5 * time.Second)
		}
		w.comeBack(second)
		w.settleRecovery(false)
		w.wantAllLanded()
		if got, was := w.store.landed["a"], w.store.billed["a"]; got.Time != was.Time {
			t.Errorf("it was billed as %+v, and has landed as %+v", was, got)
		}
	})
}

func TestBug4061AnAdoptionBeforeTheBillsMarksWhatMayBeARetry(t *testing.T) {
	w, m := newTrackedWorld(t, 1)
	survivor, meter := w.store.survivor(), m.meter("a")
	w.run(3 * time.Second)
	m.goAway()
	meter.Time = event.Unset
	m.give(meter)
	w.store.recover(survivor)
	m.opt.Adopt = true
	m.reboot()
	w.comeBack(m)
	if w.wantAllLanded(); !w.store.landed["a"].Guessed {
		t.Errorf("it lands as %+v", w.store.landed["a"])
	}
}

// The first try's id is gone for good, so its retry lands. The biller lists one that gives its time, as it is moved out of
// a closed window. One that the journal stamps has only its mark.
func TestBug4060AStampedRetryOfABilledEventThatARecoveryLacksIsMarked(t *testing.T) {
	for _, how := range []string{"bills", "no bills", "local ids", "forgotten", "it returns"} {
		t.Run(how, func(t *testing.T) {
			w, m := newTrackedWorld(t, 1)
			m.localIDs = how == "local ids"
			m.reboot()
			w.run(3 * time.Second)
			survivor, stamped, dated := w.store.survivor(), m.meter("stamped"), m.meter("dated")
			if stamped.Time = event.Unset; how == "forgotten" {
				w.store.fence(1)
				w.run(time.Second)
				survivor, m = w.store.survivor(), m.successor(memdisk.New(3))
				w.run(time.Second)
			}
			m.give(stamped)
			w.run(3 * time.Second)
			m.goAway()
			w.store.recover(survivor)
			if how != "no bills" {
				w.store.giveBillsWithRuns()
			}
			next := m.successor(memdisk.New(2))
			w.run(3 * time.Second)
			next.give(stamped)
			w.run(15 * time.Second)
			if how == "it returns" {
				w.comeBack(m)
				w.settleRecovery(false)
				stamped.Type, stamped.ID, stamped.Sandbox = event.Usage, "new", "new"
				next.give(stamped)
				w.run(3 * time.Second)
				if w.wantAllLanded(); w.store.landed["new"].Guessed {
					t.Error("the cell lacks nothing, and an event is marked")
				}
				return
			}
			if _, billed := w.store.billed["stamped"]; !billed {
				t.Fatal("it was not billed")
			}
			clear(w.store.billed) // or the store would end the test
			w.store.lose(1)
			w.settleRecovery(false)
			dated.Time = next.now().Wall
			next.give(dated)
			w.run(3 * time.Second)
			if w.wantAllLanded(); !w.store.landed["stamped"].Guessed || w.store.landed["dated"].Guessed {
				t.Errorf("only the stamped event may hide a first try, and they land as %+v", w.store.landed)
			}
		})
	}
}

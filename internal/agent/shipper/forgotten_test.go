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

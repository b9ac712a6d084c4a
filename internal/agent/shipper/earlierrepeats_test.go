package shipper

import (
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The store fails these tests if an event lands twice.

func TestP1AnEarlierEpochThatIsSentAgainLeavesOutWhatARetryHasLanded(t *testing.T) {
	withAndWithoutLocalIDs(t, "recovered", func(t *testing.T, w *world, m *machine) {
		survivor := w.store.survivor()
		w.run(time.Second)
		m.save(1)
		first := m.meter("meter")
		m.give(first)
		m.save(1)
		w.store.fence(1)
		w.run(time.Second)
		m.opt.Rejoin = true
		m.reboot()
		w.run(3 * time.Second)
		m.opt.Rejoin = false
		m.save(1)
		m.goAway()
		w.store.recover(survivor)
		clear(w.store.billed)
		clear(w.store.bills)
		w.store.giveBills()
		next := m.successor(memdisk.New(2))
		w.run(3 * time.Second)
		next.give(first)
		w.run(3 * time.Second)
		if _, landed := w.store.landed["meter"]; !landed {
			t.Fatalf("the retry has not landed: %+v", next.s.Status())
		}
		m.cut = false
		w.settleRecovery(false)
		w.wantAllLanded()
		w.wantCurrentWatermark()
	})
}

func TestP1ARetryThatCouldNotBeReadIsLeftOutOnceItCanBe(t *testing.T) {
	testkit.Slow(t)
	w, m := newWorld(t, 1)
	m.goAway()
	first := m.meter("meter")
	m.give(first)
	next := m.successor(memdisk.New(2))
	w.run(3 * time.Second)
	next.goAway()
	next.give(first)
	segment := next.lastSegment()
	next.check(next.j.CloseSegment())
	next.save(1)
	next.fs.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpRead && path == segment {
			return syscall.EIO
		}
		return nil
	})
	w.comeBack(next)
	w.run(2 * time.Minute)
	w.comeBack(m)
	w.run(10 * time.Second)
	if got := w.store.landed["meter"]; got.epoch != 1 {
		t.Fatalf("the first try has not landed first: %+v", got)
	}
	next.fs.SetHook(nil)
	w.run(6 * time.Minute)
	w.wantAllLanded()
	w.wantCurrentWatermark()
}

// The retry's epoch was declared lost, so an epoch that is enrolled only for that owes it.
func TestP8ADebtForARetryThatCouldNotBeReadEndsOnceItCanBe(t *testing.T) {
	testkit.Slow(t)
	w, m := newWorld(t, 1)
	m.goAway()
	first := m.meter("meter")
	m.give(first)
	next := m.successor(memdisk.New(2))
	w.run(3 * time.Second)
	next.goAway()
	next.give(first)
	segment := next.lastSegment()
	next.check(next.j.CloseSegment())
	next.save(1)
	w.run(5 * time.Second)
	w.store.lose(next.j.State().Epoch)
	w.run(5 * time.Second)
	next.fs.SetHook(func(op memdisk.Op, path string) error {
		if op == memdisk.OpRead && path == segment {
			return syscall.EIO
		}
		return nil
	})
	w.comeBack(next)
	w.run(2 * time.Minute)
	w.comeBack(m)
	w.run(10 * time.Second)
	if got := w.store.landed["meter"]; got.epoch != 1 {
		t.Fatalf("the first try has not landed first: %+v", got)
	}
	next.fs.SetHook(nil)
	w.run(6 * time.Minute)
	w.wantAllLanded()
	w.wantCurrentWatermark()
}

package shipper

import (
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (w *world) damagedEpochs() (epochs []event.Epoch) {
	for _, h := range w.store.holders() {
		if h.Reason == cell.Damaged {
			epochs = append(epochs, h.Epoch)
		}
	}
	return epochs
}

// The journal has had more epochs than it remembers. Only the second has events.
func TestP1EpochsThatAJournalHasForgottenEndAsALoss(t *testing.T) {
	testkit.Slow(t)
	for _, survivorKnows := range []bool{false, true} {
		w, m := newWorld(t, 1)
		rejoin := func() {
			w.store.fence(m.j.State().Epoch)
			w.run(300 * time.Millisecond)
			m.opt.Rejoin = true
			m.reboot()
			w.run(700 * time.Millisecond)
			m.opt.Rejoin = false
		}
		w.store.fence(1)
		w.run(time.Second)
		survivor := w.store.survivor()
		rejoin()
		gone := m.save(3)
		if rejoin(); survivorKnows {
			survivor = w.store.survivor()
		}
		for range 65 {
			rejoin()
		}
		m.save(1)
		w.elapsed += 3 * time.Hour
		w.run(time.Minute)
		rejoin()
		if oldest := m.j.State().Past[0].Epoch; oldest != 4 {
			t.Fatalf("the journal remembers epoch %d", oldest)
		}
		m.goAway()
		w.store.recover(survivor)
		clear(w.store.billed)
		clear(w.store.bills)
		m.cut = false
		w.settleRecovery(true)
		debts := slices.DeleteFunc(w.damagedEpochs(), func(e event.Epoch) bool { return e < 100 })
		if want := map[bool]int{false: 1}[survivorKnows]; len(debts) != want {
			t.Fatalf("the survivor has %v: %t, and the watermark is held by %+v", gone, survivorKnows, w.store.holders())
		}
	}
}

// A recovery lacks billed events, and their epoch is declared lost in error. In a second, the journal connects before the bills.
func TestP8ASecondRecoveryOwesNoBilledEventOfALostEpoch(t *testing.T) {
	for _, muchLater := range []bool{false, true} {
		w, m := newWorld(t, 1)
		survivor := w.store.survivor()
		m.save(5)
		w.run(3 * time.Second)
		m.goAway()
		w.store.recover(survivor)
		bills := w.store.bills
		if bills.Count() != 5 {
			t.Fatalf("%v were billed", bills)
		}
		w.store.giveBills()
		w.run(15 * time.Second)
		w.store.lose(1)
		w.store.confirm()
		w.run(5 * time.Second)
		m.cut = false
		if w.run(5 * time.Second); muchLater { // the segments are gone, and the biller's record has moved on
			m.save(1)
			w.elapsed += 3 * time.Hour
			w.run(time.Minute)
		}

		w.store.recover(w.store.survivor())
		if !muchLater {
			w.store.bills.AddAll(bills)
		}
		w.run(2 * time.Second)
		w.settleRecovery(true)
		if w.run(10 * time.Second); len(w.damagedEpochs()) > 0 || w.store.watermark < w.store.now().Add(-5*time.Second) {
			t.Errorf("much later %t: the watermark is held by %+v", muchLater, w.store.holders())
		}
	}
}

// A meter is billed, and its daemon never hears that it was saved. The host's disk goes with the store's.
// No journal can tell the retry from a late event, so it lands. The biller lists it because it is moved out of a closed window.
func TestP7ARetryOfABilledEventThatARecoveryLacksIsMovedOutOfItsWindow(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor, meter := w.store.survivor(), m.meter("a")
	m.give(meter)
	w.run(3 * time.Second)
	m.goAway()
	w.store.recover(survivor)
	w.store.giveBills()
	if _, billed := w.store.billed["a"]; !billed {
		t.Fatal("it was not billed")
	}
	clear(w.store.billed) // or the store would end the test
	w.run(15 * time.Second)
	w.store.lose(1)
	w.store.confirm()
	next := m.successor(memdisk.New(2))
	w.run(2 * time.Second)
	next.give(meter)
	w.run(3 * time.Second)
	closed := w.store.closedBefore()
	if at, landed := w.store.landed["a"]; !landed || at.Time < closed || w.billedAt("a") >= closed {
		t.Errorf("the windows before %v are closed, and the retry lands as %+v", closed, at)
	}
}

package shipper

import (
	"errors"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug2410AHostShipsNothingToALifeThatAConfirmedRecoveryHasEnded(t *testing.T) {
	for _, confirmed := range []bool{true, false} {
		w, m := newWorld(t, 1)
		w.run(5 * time.Second)
		old, disks := w.store.id, w.store.survivor()
		w.store.id.Earlier = []consensus.Life{{ID: old.Life}}
		w.store.recover(disks)
		if w.run(5 * time.Second); confirmed {
			w.settleRecovery(true)
		}

		m.reboot()
		w.store.id = old
		w.store.restore(disks)
		name := m.save(1)[0]
		if w.run(5 * time.Second); confirmed {
			m.wantProblem("has ended")
		}
		if _, landed := w.store.landed[name]; landed == confirmed {
			t.Errorf("the recovery was confirmed: %v; the event landed in the earlier life: %v", confirmed, landed)
		}
	}
}

// The journal's copy stands for the one that --out-of-use makes, and deletes once it has landed.
func TestBug2409ALossFromBeforeARecoveryExcusesNoEventThatWasBilledAfterIt(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	m.save(1)
	w.store.lose(1)
	w.run(time.Minute)
	survivor := w.store.survivor()
	adopted := w.add(m.fs.Clone())
	w.run(10 * time.Second)
	adopted.goAway()

	w.store.recover(survivor)
	m.cut = false
	w.settleRecovery(true)
	if held := w.store.holders(); len(held) == 0 || held[0].Reason != cell.Damaged {
		t.Fatalf("the event's window seals without it and with no loss: %s, held by %+v", w.store.states(), held)
	}
}

func TestBug2432AnAdoptionThatLeavesOutBilledEventsIsNoSuccess(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor, name := w.store.survivor(), m.save(1)[0]
	w.run(10 * time.Second)
	m.goAway()
	w.store.recover(survivor)
	w.store.lose(1)
	w.settleRecovery(true)
	w.run(time.Minute)

	m.cut, m.opt.Adopt = false, true
	m.reboot()
	w.run(10 * time.Second)
	// Landing it would bill it twice. A billing database that lacks it stops instead, as package witness says.
	if _, landed := w.store.landed[name]; landed || m.s.LeftOut() != 1 {
		t.Fatalf("the event has landed: %v, and the adoption counts %d as left out: %+v", landed, m.s.LeftOut(), m.s.Status())
	}
}

func TestBug5013AnEventThatWasBilledBeforeARecoveryLandsWhenItsDiskTurnsUp(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor, name := w.store.survivor(), m.save(1)[0]
	w.run(10 * time.Second)
	m.goAway()
	w.store.recover(survivor)
	w.store.lose(1)
	w.settleRecovery(true)
	w.run(time.Minute)

	m.cut = false
	m.reboot()
	w.run(time.Minute)
	var wrong error
	if _, landed := w.store.landed[name]; !landed {
		wrong = errors.New("the journal is connected, and readers still lack its event")
	}
	testkit.KnownBug(t, 5013, wrong)
}

func TestBug5980AJournalKeepsTheBilledEventsThatTheCellLacks(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor := w.store.survivor()
	m.save(1)
	w.run(10 * time.Second)
	m.goAway()
	w.store.recover(survivor)
	w.store.lose(1)
	w.settleRecovery(true)
	w.run(time.Minute)
	m.cut = false
	m.reboot()
	w.run(10 * time.Second)
	m.save(1)
	w.run(10 * time.Second)

	now := m.now()
	for range 4 {
		m.check(m.j.Trim(now))
		now.Wall, now.Boot = now.Wall.Add(time.Hour), now.Boot+time.Hour
	}
	if !m.j.ViewOf(1).CanReadAny(runs.Between(0, 1)) {
		t.Error("the journal has deleted the only copy of the event")
	}
}

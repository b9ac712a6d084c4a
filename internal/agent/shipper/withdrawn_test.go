package shipper

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// askUnanswered leaves a journal whose request for epoch 2 has been enrolled, and which has not heard so.
func (m *machine) askUnanswered() {
	m.t.Helper()
	m.branchWithAll()
	hello := m.s.Connect(m.now()).Hello.Hello
	m.session = m.store.core.Open(hello, "h", func(*wire.Down) {}, m.store.clock())
	m.store.hurry(4 * time.Millisecond)
	m.wantStates("retired 0, live 0")
}

// The ways in which a journal gives up such a request. Each takes what damages an event that the epoch was to carry.
var withdrawals = map[string]func(m *machine, damage func()){
	"damage": func(m *machine, damage func()) {
		damage()
		m.hangUp()
		m.connect()
	},
	"a refusal": func(m *machine, _ func()) { // as when a recovery's bills are corrected before the welcome
		m.check(m.s.Receive(&wire.Down{Refusal: &wire.Refusal{Kind: wire.RefusalKind_REFUSAL_RESYNC}}, m.now()))
	},
}

func TestP8AnEpochThatWasAskedForAndWithdrawnRetires(t *testing.T) {
	for name, withdraw := range withdrawals {
		for _, then := range []string{"goes on", "reboots", "is adopted", "meets a recovered cell"} {
			t.Run(fmt.Sprint(name, ", and it ", then), func(t *testing.T) {
				w, m := newWorld(t, 1)
				m.goAway()
				first := m.save(1)[0]
				lost, damage := m.saveDamaged(1)
				m.save(1)
				m.askUnanswered()
				survivor := w.store.survivor()
				if withdraw(m, damage); m.j.State().Next != nil || m.j.State().Epoch != 1 {
					t.Fatalf("the request stands: %+v", m.j.State())
				}
				// Its old epoch has retired, so only the withdrawn one holds the watermark for its events.
				m.connect()
				m.hangUp()
				w.run(5 * time.Second)
				if len(w.store.ledger().Members("h")) == 0 || w.store.watermark > w.saved[first].Time {
					t.Fatalf("nothing waits for the events: %s", w.store.states())
				}
				if m.opt.Adopt = then == "is adopted"; m.opt.Adopt || then == "reboots" {
					m.reboot()
				}
				m.cut = false
				if w.run(5 * time.Second); then == "meets a recovered cell" {
					w.store.recover(survivor)
					w.store.giveBills()
					w.store.confirm()
					w.run(5 * time.Second)
				}
				if name == "damage" {
					w.wantOneLoss()
					delete(w.saved, lost[0])
				}
				w.run(time.Second)
				if w.wantAllLanded(); w.store.ledger().Producer(producer(2)).State != wire.State_STATE_RETIRED {
					t.Fatalf("the epochs are %s", w.store.states())
				}
				if !m.opt.Adopt {
					w.wantCurrentWatermark()
				} else if len(w.store.ledger().Members("h")) > 0 {
					t.Fatalf("the host has not left: %s", w.store.states())
				}
			})
		}
	}
}

// A copy has landed all its events, so it asks for no other epoch.
func TestP6ASealedJournalLeavesNoWithdrawnEpoch(t *testing.T) {
	w, m := newWorld(t, 1)
	m.goAway()
	m.save(2)
	twin := w.add(m.fs.Copy())
	twin.cut = true
	m.askUnanswered()
	withdrawals["a refusal"](m, nil)
	twin.cut = false
	w.run(3 * time.Second)
	w.wantStates("retired 0, live 0, live 2")
	m.opt.Adopt, m.cut = true, false
	m.reboot()
	w.run(3 * time.Second)
	w.wantStates("retired 0, retired 0, live 2")
}

func TestP5AWithdrawalLeavesTheEpochToACopyThatHasBegunIt(t *testing.T) {
	for _, withdraws := range []string{"the original", "a file copy"} {
		t.Run(withdraws, func(t *testing.T) {
			w, m := newWorld(t, 1)
			m.goAway()
			m.save(1)
			m.askUnanswered()
			m.hangUp()
			began, gaveUp := w.add(m.fs.Clone()), m
			if began.cut = true; withdraws == "a file copy" {
				began, gaveUp = m, w.add(m.fs.Copy())
			}
			gaveUp.cut = true
			began.connect()
			unsent := began.save(1)[0]
			if w.saved[unsent].Epoch != 2 {
				t.Fatalf("the epoch has not begun: %+v", began.s.Status())
			}
			withdrawals["a refusal"](gaveUp, nil)
			gaveUp.cut = false
			if w.run(10 * time.Second); gaveUp.j.State().Epoch != 3 || w.store.watermark > w.saved[unsent].Time {
				t.Fatalf("the watermark has passed a saved event, or the other is stuck: %s", w.store.states())
			}
		})
	}
}

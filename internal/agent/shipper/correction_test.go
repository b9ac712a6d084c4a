package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/recovery"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (s *testStore) expectBills() {
	testkit.Check(s.t, s.ask(func(done func(error), now clock.Now) {
		s.core.ExpectBills(recovery.Reach{Before: s.closedBefore()}, done, now)
	}))
}

// The host was lost with events that a copy of the biller's database has not billed, and the database has.
func TestP7StaleBillsMoveNoEventBeforeTheyCanBeCorrected(t *testing.T) {
	w, m := newWorld(t, 1)
	survivor, stale := w.store.survivor(), w.store.now().Window(time.Second)
	w.run(2 * time.Second)
	m.goAway()
	name := m.save(1)[0]
	behind := m.fs.Clone() // it never saw the event land
	m.cut = false
	w.run(5 * time.Second)
	m.goAway()
	w.store.recover(survivor)
	w.store.lose(1)
	testkit.Check(t, w.store.ask(func(done func(error), now clock.Now) {
		w.store.core.TakeBills(&wire.Bills{Before: int64(stale)}, event.Unset, done, now)
	}))
	w.add(behind)
	w.run(5 * time.Second) // the store fails an event that is billed again
	w.store.expectBills()
	w.settleRecovery(true)
	if got, billed := w.store.landed[name], w.store.billed[name]; billed.Time == event.Unset || got.Time != billed.Time {
		t.Fatalf("it was billed as %+v, and lands as %+v", billed, got)
	}
}

package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (s *testStore) fenceIfIdle(epoch event.Epoch) {
	testkit.Check(s.t, s.ask(func(done func(error), now clock.Now) { s.core.FenceIfIdle(producer(epoch), "operator", done, now) }))
}

// restart makes a leader from a checkpoint of this one.
func (s *testStore) restart() {
	for _, m := range s.copies {
		m.hangUp()
	}
	s.restore(s.survivor())
}

func TestP6TheConditionOfAFenceAndItsForcingOutlastTheLeader(t *testing.T) {
	w, m := newWorld(t, 1)
	w.store.fenceIfIdle(1)
	m.stamp(1, func(e *event.Event) { e.Type = event.Claim })() // before the host has heard of the fence
	w.store.restart()
	w.run(3 * time.Second)
	w.wantStates("fenced 1")
	w.wantCurrentWatermark()

	m.goAway()
	w.store.fence(1)
	w.store.fenceIfIdle(1)
	w.store.restart()
	w.comeBack(m)
	w.wantStates("retired 1")
}

func TestP6AFenceIfIdleWaitsForAHold(t *testing.T) {
	w, m := newWorld(t, 1)
	hold := testkit.Must(m.j.Hold(time.Minute, m.now()))
	w.store.fenceIfIdle(1)
	w.run(2 * time.Second)
	w.wantStates("fenced 0")
	m.stamp(1, func(e *event.Event) { e.Type, e.Hold = event.Reap, hold.Token })()
	w.run(2 * time.Second)
	w.wantStates("retired 1")
}

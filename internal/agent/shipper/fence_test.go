package shipper

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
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

func TestP6AFenceIfIdleWaitsForAClaimThatTheAgentCouldNotTake(t *testing.T) {
	for _, retried := range []bool{false, true} {
		w, m := newWorld(t, 1)
		m.goAway()
		w.store.fenceIfIdle(1)
		m.retryWait, m.cut = journal.RetryWait, false
		m.reboot()
		w.run(2 * time.Second)
		w.wantStates("fenced 0")
		want := "retired 0"
		if retried {
			m.stamp(1, func(e *event.Event) { e.Type = event.Claim })()
			want = "fenced 1"
		}
		w.run(3 * time.Second)
		w.wantStates(want)
	}
}

func TestP6AFenceIfIdleWaitsForARenewThatTheAgentCouldNotTake(t *testing.T) {
	for _, outage := range []string{"restart", "pause"} {
		t.Run(outage, func(t *testing.T) {
			w, m := newWorld(t, 1)
			m.stamp(1, func(e *event.Event) {
				e.Type, e.Values = event.Claim, []event.Value{{Name: event.LeaseMS, Amount: 3000}}
			})()
			w.run(time.Second)
			m.hangUp()
			w.copies = nil
			w.store.fenceIfIdle(1)
			w.run(6 * time.Second)
			if w.copies = []*machine{m}; outage == "restart" {
				m.check(m.j.Close())
				m.open()
			}
			w.run(2 * time.Second)
			w.wantStates("fenced 1")
			w.run(3 * time.Second) // and nobody renews
			w.wantStates("retired 1")
		})
	}
}

func TestP6ACorrectionOfTheClockEndsNoLeaseForAFence(t *testing.T) {
	w, m := newWorld(t, 1)
	m.stamp(1, func(e *event.Event) {
		e.Type, e.Values = event.Claim, []event.Value{{Name: event.LeaseMS, Amount: 3000}}
	})()
	w.store.fenceIfIdle(1)
	w.run(time.Second)
	m.skew += 4 * time.Second // it was paused, and its boot-time clock left that out
	w.run(2 * time.Second)
	w.wantStates("fenced 1")
	w.run(3 * time.Second)
	w.wantStates("retired 1")
}

// beginAdoption goes as far as the welcome. The backlog then takes a while.
func (m *machine) beginAdoption() {
	m.opt.Adopt = true
	m.reboot()
	for m.epoch = 0; m.epoch == 0; {
		m.hangUp()
		m.connect()
		m.store.hurry(25 * time.Millisecond)
		if m.elapsed += 25 * time.Millisecond; m.elapsed > time.Minute {
			m.t.Fatalf("the epochs are %q", m.store.states())
		}
	}
}

// restoredAndOriginal recovers a cell whose host runs on a copy of its journal, and then adopts the original.
func restoredAndOriginal(t *testing.T, forgotten bool) (w *world, restored *machine) {
	w = emptyWorld(t, 1)
	survivor := w.store.survivor()
	original := w.add(memdisk.New(1))
	if w.run(time.Second); !forgotten {
		survivor = w.store.survivor()
	}
	original.save(1)
	w.run(time.Second)
	original.goAway()
	restored = w.add(original.fs.Copy())
	restored.cut = true
	original.save(2)
	restored.save(1)
	if w.store.recover(survivor); forgotten {
		w.comeBack(restored)
	}
	original.beginAdoption()
	w.comeBack(restored)
	w.comeBack(original)
	w.settleRecovery(true)
	return w, restored
}

func TestP6AdoptingAnOriginalLeavesItsRunningCopyAlone(t *testing.T) {
	w, restored := restoredAndOriginal(t, false)
	if len(restored.save(1)) != 1 {
		t.Fatal("the copy takes no event")
	}
	w.run(2 * time.Second)
	w.wantAllLanded()
	w.wantCurrentWatermark()
}

func TestP6AnAdoptionForcesNoFenceOnABusyCopy(t *testing.T) {
	w, original := newWorld(t, 1)
	original.stamp(1, func(e *event.Event) { e.Type = event.Claim })()
	w.run(time.Second)
	original.goAway()
	w.store.fenceIfIdle(1)
	restored := w.add(original.fs.Copy())
	restored.cut = true
	original.beginAdoption()
	w.comeBack(restored)
	if len(restored.save(1)) != 1 {
		t.Fatal("the copy takes no event")
	}
}

func TestP8AnOriginalOwnsAnEpochThatItsCopyHasRecreated(t *testing.T) {
	w, _ := restoredAndOriginal(t, true)
	w.wantAllLanded()
	w.wantCurrentWatermark()
}

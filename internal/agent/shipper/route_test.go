package shipper

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAHostGoesStraightToTheLeaderAfterItsOwnOutage(t *testing.T) {
	for silent := 1; silent < 40; silent++ {
		_, m := newWorld(t, 1)
		s := New(m.j, Options{Replicas: []string{"a", "b", "c"}, Jitter: func(time.Duration) time.Duration { return 0 }})
		var leader string // the last that did not answer
		for range silent {
			leader = s.Connect(clock.Now{}).Addr
			s.Disconnected(os.ErrDeadlineExceeded, m.now())
		}
		err := s.Receive(&wire.Down{Refusal: &wire.Refusal{Kind: wire.RefusalKind_REFUSAL_NOT_LEADER, Leader: leader}}, m.now())
		wait := s.Disconnected(err, m.now())
		// While others answer, a silent leader has failed, whatever they still say of it.
		if straight := wait == 0 && s.Connect(clock.Now{}).Addr == leader; straight != (silent >= 3) {
			t.Errorf("after %d silent tries it waits %v and tries %s; the leader is %s", silent, wait, s.Connect(clock.Now{}).Addr, leader)
		}
	}
}

// Lost packets can silence a leader that is well. The third replica may be frozen, and would cost the host over a second.
func TestBug4281AHostOfALargeCellGoesBackToASilentLeaderThatIsStillNamed(t *testing.T) {
	for hosts, want := range map[int]string{333: "c", 15_000: "a"} {
		r := newRoute(Options{Replicas: []string{"a", "b", "c"}, Jitter: func(d time.Duration) time.Duration { return d / 2 }}, 7)
		r.hosts = hosts
		now := time.Hour
		now += r.moveOn(os.ErrDeadlineExceeded, true, now)
		testkit.Check(t, r.refusedBy(notLeader(7, "a", "a", "b", "c")))
		if wait := r.moveOn(errors.New("not the leader"), false, now); r.current != want || (wait == 0) != (want == "a") {
			t.Errorf("one of %d hosts waits %v and tries %s", hosts, wait, r.current)
		}
	}
}

// seek runs a shipper's attempts until it tries the address "leader", and returns how long that took.
// answer gives each other address's refusal, or nil for silence.
func seek(t *testing.T, s *Shipper, now clock.Now, leader string, answer func(addr string) *wire.Refusal) time.Duration {
	t.Helper()
	for began := now.Boot; now.Boot-began < time.Minute; now.Boot += time.Millisecond {
		attempt := s.Connect(clock.Now{})
		if attempt.Addr == leader && !attempt.Hello.Hello.Ask {
			return now.Boot - began
		}
		cause := os.ErrDeadlineExceeded
		if refusal := answer(attempt.Addr); refusal != nil {
			cause = s.Receive(&wire.Down{Refusal: refusal}, now)
		} else {
			now.Boot += attempt.Patience
		}
		now.Boot += s.Disconnected(cause, now)
	}
	t.Fatalf("it never tried %s: %s", leader, s.Status().Problem)
	return 0
}

func notLeader(cell uint64, leader string, members ...string) *wire.Refusal {
	return &wire.Refusal{Kind: wire.RefusalKind_REFUSAL_NOT_LEADER, CellId: cell, Cell: fmt.Sprint(cell), Leader: leader, Replicas: members}
}

func noJitter(time.Duration) time.Duration { return 0 }

func TestAHostFindsTheLeaderWhenAdvertisedAddressesLeadNowhere(t *testing.T) {
	_, m := newWorld(t, 1)
	given := []string{"nat-a", "nat-b", "nat-c"}
	for _, leader := range []string{"a", "b", "c"} {
		s := New(m.j, Options{Replicas: given, Jitter: noJitter})
		took := seek(t, s, m.now(), "nat-"+leader, func(addr string) *wire.Refusal {
			if !slices.Contains(given, addr) {
				return nil
			}
			return notLeader(m.j.State().CellID, leader, "a", "b", "c")
		})
		if took > time.Second {
			t.Errorf("it took %v to find %s", took, leader)
		}
	}
}

func TestAHostPassesOverAMachineThatJoinedAnotherCell(t *testing.T) {
	w, m := newWorld(t, 1)
	east, fresh := m.j.State().CellID, w.add(memdisk.New(2))
	for name, j := range map[string]*journal.Journal{"enrolled": m.j, "new": fresh.j} {
		s := New(j, Options{Cell: fmt.Sprint(east), Replicas: []string{"moved", "e2", "e3"}, Jitter: noJitter})
		took := seek(t, s, m.now(), "e4", func(addr string) *wire.Refusal {
			if addr[0] == 'w' {
				t.Errorf("the %s host went to %s", name, addr)
			}
			if addr == "moved" {
				return notLeader(east+1, "w1", "w1", "w2", "moved")
			}
			return notLeader(east, "e4", "e2", "e3", "e4")
		})
		if got := s.Connect(clock.Now{}).Hello.Hello.CellId; took > 100*time.Millisecond || got != east {
			t.Errorf("the %s host took %v, and wants cell %d", name, took, got)
		}
	}
}

// However many handshakes it has just made, or an operator could declare each new epoch lost in turn.
func TestAHostConnectsAtOnceWhenItsEpochHasBegun(t *testing.T) {
	r := newRoute(Options{Replicas: []string{"a"}}, 7)
	for range 10 {
		r.moveOn(ErrReconnect, true, time.Hour)
	}
	if paced, begun := r.moveOn(ErrReconnect, true, time.Hour), r.moveOn(errBegun, true, time.Hour); paced == 0 || begun != 0 {
		t.Fatalf("it waits %v as a rule, and %v for a new epoch", paced, begun)
	}
}

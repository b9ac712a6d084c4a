package shipper

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAHostAsksToBeCarriedOnlyIfTheLeaderAloneIsSilent(t *testing.T) {
	const leader = "c"
	for outage := 2 * time.Second; outage < 8*time.Second; outage += 300 * time.Millisecond {
		_, m := newWorld(t, 1)
		s := New(m.j, Options{Replicas: []string{"a", "b", leader}, Jitter: noJitter})
		now := m.now()
		s.Disconnected(s.Receive(&wire.Down{Refusal: notLeader(0, leader)}, now), now)
		healed := now.Boot + outage
		for {
			attempt := s.Connect(now)
			if attempt.Hello.Hello.Carry {
				break
			}
			cause := os.ErrDeadlineExceeded
			if now.Boot >= healed && attempt.Addr != leader {
				cause = s.Receive(&wire.Down{Refusal: notLeader(0, leader)}, now)
			} else {
				now.Boot += attempt.Patience
			}
			now.Boot += s.Disconnected(cause, now)
			if now.Boot > healed+4*time.Second {
				t.Fatalf("after an outage of %v, it does not ask to be carried", outage)
			}
		}
		if waited := now.Boot - healed; waited < carryAfterDial*DialPatience {
			t.Errorf("after an outage of %v, it gave the leader only %v", outage, waited)
		}
	}
}

func TestAHostIsCarriedIfTheLeaderHearsItsHellosAndNotItsBatches(t *testing.T) {
	const leader = "a"
	members := []string{leader, "b", "c"}
	_, m := newWorld(t, 1)
	s, now := New(m.j, Options{Replicas: members, Jitter: noJitter}), m.now()
	// missBatch has the leader say that it hears nothing, some time after a batch was sent.
	missBatch := func(after time.Duration) error {
		s.state, s.members = shipping, members
		s.inFlight = []flight{{end: journal.Position{Seq: 1}, sentAt: now.Boot}}
		now.Boot += after
		return s.checkHeard(&wire.Down{Unheard: true}, now.Boot)
	}
	if err := missBatch(time.Millisecond); err != nil {
		t.Fatalf("a host that has only just sent gives up: %v", err)
	}
	for range 2 {
		if attempt := s.Connect(now); attempt.Addr != leader || attempt.Hello.Hello.Carry {
			t.Fatalf("it leaves the leader too soon, for %+v", attempt)
		}
		now.Boot += s.Disconnected(missBatch(2*time.Second), now)
	}
	if attempt := s.Connect(now); attempt.Addr == leader || !attempt.Hello.Hello.Carry {
		t.Fatalf("it does not ask to be carried: %+v", attempt)
	}
	testkit.Check(t, s.Receive(&wire.Down{CarriedTo: leader}, now))
	s.IdleOpened(leader)
	testkit.Check(t, s.Receive(new(wire.Down), now))
	now.Boot += carriedWhenDeaf
	if err := s.Receive(new(wire.Down), now); !errors.Is(err, errLeaderInReach) {
		t.Errorf("it never tries the leader again: %v", err)
	}
}

// Only the last of the followers has a path that takes batches.
func TestBug5126AHostLeavesAFollowerThatCarriesNoBatch(t *testing.T) {
	const leader = "b"
	for _, members := range [][]string{{"a", leader, "c"}, {"a", leader, "c", "d", "e"}} {
		for _, sound := range members {
			if sound == leader {
				continue
			}
			_, m := newWorld(t, 1)
			s, now := New(m.j, Options{Replicas: members, Jitter: noJitter}), m.now()
			for missed := 0; ; {
				attempt := s.Connect(now)
				carried := attempt.Hello.Hello.Carry
				if carried && attempt.Addr == sound {
					break
				}
				if !carried && attempt.Addr != leader {
					now.Boot += s.Disconnected(s.Receive(&wire.Down{Refusal: notLeader(0, leader)}, now), now)
					continue
				}
				if carried {
					testkit.Check(t, s.Receive(&wire.Down{CarriedTo: leader}, now))
				}
				s.state, s.members = shipping, members
				s.inFlight = []flight{{end: journal.Position{Seq: 1}, sentAt: now.Boot}}
				now.Boot += 2 * time.Second
				err := s.checkHeard(&wire.Down{Unheard: true}, now.Boot)
				if missed++; err == nil || missed > len(members) {
					t.Fatalf("of %v, only %s can carry it; after %d missed batches it is with %s, and has the error %v", members, sound, missed, attempt.Addr, err)
				}
				now.Boot += s.Disconnected(err, now)
			}
		}
	}
}

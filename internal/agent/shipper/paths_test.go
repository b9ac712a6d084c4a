package shipper

import (
	"os"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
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

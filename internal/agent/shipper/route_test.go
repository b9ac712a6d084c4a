package shipper

import (
	"os"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
)

func TestAHostGoesStraightToTheLeaderAfterItsOwnOutage(t *testing.T) {
	for silent := 1; silent < 40; silent++ {
		_, m := newWorld(t, 1)
		s := New(m.j, Options{Replicas: []string{"a", "b", "c"}, Jitter: func(time.Duration) time.Duration { return 0 }})
		var leader string // the last that did not answer
		for range silent {
			leader = s.Connect().Addr
			s.Disconnected(os.ErrDeadlineExceeded, m.now())
		}
		err := s.Receive(&wire.Down{Refusal: &wire.Refusal{Kind: wire.RefusalKind_REFUSAL_NOT_LEADER, Leader: leader}}, m.now())
		wait := s.Disconnected(err, m.now())
		// While others answer, a silent leader has failed, whatever they still say of it.
		if straight := wait == 0 && s.Connect().Addr == leader; straight != (silent >= 3) {
			t.Errorf("after %d silent tries it waits %v and tries %s; the leader is %s", silent, wait, s.Connect().Addr, leader)
		}
	}
}

package consensus

import (
	"testing"
	"time"
)

func TestALeaderTellsOfItsPauseBeforeItsNextTick(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leader()
	c.runFor(3 * time.Second)
	if c.now-leader.toldWoke < 3*time.Second {
		t.Fatalf("with no pause, it woke at %v", leader.toldWoke)
	}
	end := c.now + 2500*time.Millisecond
	for _, n := range c.nodes {
		n.pausedUntil = end
	}
	c.runFor(end - c.now - time.Millisecond)
	leader.work() // as for a request that has waited
	first := leader.toldWoke
	c.runFor(time.Second)
	if first != end-time.Millisecond || leader.toldWoke != end {
		t.Errorf("it told of %v and then %v, for a pause up to %v", first, leader.toldWoke, end)
	}
}

package consensus

import (
	"testing"
	"time"
)

// A replaced disk leaves the members one entry before its successor joins them.
func TestP5TwoWrongClocksAreNotTheWholeCellWhileADiskIsReplaced(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, follower, right := c.roles()
	leader.skew, follower.skew = time.Hour, time.Hour
	for _, n := range c.nodes {
		n.reboot()
	}
	for _, n := range c.nodes {
		n.start()
	}
	c.converge()
	right.wipe()
	c.runFor(readingLasts + time.Second)
	leader = c.leader()
	for _, n := range c.nodes {
		c.cut[[2]*node{right, n}] = n != leader
	}
	right.start()
	c.until("the new disk to join", func() bool {
		_, joined := leader.members.ByID(right.state.ID)
		return joined
	})
	for _, n := range c.nodes {
		if kept := n.KeptTime(); kept != nil {
			t.Errorf("%s has kept a time, %+v, though one clock of three differs", n.addr, *kept)
		}
	}
}

package consensus

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/celltime"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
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

// The power returns to some of a cell's machines. In odd seeds all are an hour ahead but one, which is up for a few seconds at most.
// That is the most that anything could tell them of their error.
func TestBug3021ACellGoesOnWithoutAMissingClockUnlessOneHasDiffered(t *testing.T) {
	testkit.Slow(t)
	for seed := range testkit.Seeds(uint64(12)) {
		var c *cluster
		if seed%3 == 0 {
			c = newClusterWithSpares(t, seed, 1+int(seed%2), time.Hour)
		} else {
			c = newCluster(t, seed, 5)
			c.converge()
		}
		c.idle = true
		missing, up, wrong := c.nodes[len(c.nodes)-1], c.nodes[:len(c.nodes)-1], seed%2 == 1
		for _, n := range c.nodes {
			n.reboot()
		}
		for _, n := range up {
			if wrong {
				n.skew = time.Hour
			}
			c.runFor(c.upTo(5 * time.Second))
			n.start()
		}
		if wrong {
			c.runFor(c.upTo(bootsWithin - 10*time.Second))
			hearer := up[int(seed/4)%len(up)]
			for _, n := range up {
				c.cut[[2]*node{missing, n}] = n != hearer
			}
			missing.start()
			c.runFor(3 * time.Second)
			missing.kill()
			if seed%4 == 1 {
				hearer.kill()
				hearer.start()
			}
		}
		c.runFor(bootsWithin + readingLasts)
		for _, n := range up {
			if kept := n.KeptTime(); (kept == nil) != wrong || !wrong && n.clocks.keeper.Verdict().Unsettled() {
				t.Fatalf("seed %d: with clocks that are %v ahead, %s keeps %+v and judges %+v", seed, n.skew, n.addr, kept, n.clocks.keeper.Verdict())
			}
		}
		if !wrong {
			continue
		}
		for _, n := range up {
			n.skew = 0
		}
		c.runFor(time.Second)
		if n := up[0]; n.KeptTime() == nil || (n.cellClock().Sub(n.clock().Wall)).Abs() > celltime.Tolerance {
			t.Fatalf("seed %d: the clocks are right again, and the cell judges %+v", seed, n.clocks.keeper.Verdict())
		}
	}
}

func TestBug3021NeitherTwoClocksNorAMinorityOfTheVotersStandForACell(t *testing.T) {
	for name, cell := range map[string]struct {
		spares int
		up     []int
	}{"two of three": {0, []int{0, 1}}, "a voter and two spares": {2, []int{0, 3, 4}}} {
		c := newClusterWithSpares(t, 1, cell.spares, time.Hour)
		for _, n := range c.nodes {
			n.reboot()
		}
		for _, i := range cell.up {
			c.nodes[i].start()
		}
		c.runFor(2 * bootsWithin)
		if kept := c.nodes[0].KeptTime(); kept != nil {
			t.Errorf("%s have kept the time %+v", name, *kept)
		}
	}
}

// Four of five machines reboot, and every wall clock is then an hour ahead. The fifth has stayed up, and reaches only one of them.
func TestBug5460ATimeThatOneReplicaHasKeptIsNotOutvoted(t *testing.T) {
	c := newCluster(t, 1, 5)
	c.converge()
	c.idle = true
	witness, rebooted := c.nodes[4], c.nodes[:4]
	if witness.KeptTime() == nil {
		t.Fatal("the cell has kept no time")
	}
	witness.skew = time.Hour
	for i, n := range rebooted {
		n.reboot()
		n.skew = time.Hour
		c.cut[[2]*node{witness, n}], c.cut[[2]*node{n, witness}] = i > 0, i > 0
		n.start()
	}
	c.runFor(2 * bootsWithin)
	for _, n := range rebooted {
		if kept := n.KeptTime(); kept != nil && kept.Offset.Within(celltime.Tolerance, n.clock().WallOffset()) {
			t.Errorf("%s has taken the wrong time", n.addr)
		}
	}
}

// A replica of release 0.6 does not say that it has heard a clock which differs.
func TestBug5460NoClockIsForgoneWhileAnEarlierReleaseMayRun(t *testing.T) {
	c := newCluster(t, 1, 5)
	c.converge()
	c.idle = true
	for _, n := range c.nodes {
		n.reboot()
	}
	for _, n := range c.nodes[:4] {
		n.start()
		n.state.Charter.FoundedAt = cell.ThirdLevel
	}
	c.runFor(2 * bootsWithin)
	for _, n := range c.nodes[:4] {
		if kept := n.KeptTime(); kept != nil {
			t.Errorf("%s has kept the time %+v", n.addr, *kept)
		}
	}
}

func TestBug5441ADisputeThatARestartRemembersEndsOnceTheClocksAgree(t *testing.T) {
	for _, wrong := range []int{0, 1} { // another replica's clock, or that of the one which restarts
		c := newCluster(t, 1, 5)
		c.converge()
		c.idle = true
		for _, n := range c.nodes {
			n.reboot()
		}
		c.nodes[wrong].skew = -time.Hour
		for _, n := range c.nodes[:4] {
			n.start()
		}
		c.runFor(5 * time.Second)
		c.nodes[1].kill()
		c.nodes[1].start()
		c.runFor(5 * time.Second)
		c.nodes[wrong].skew = 0
		c.runFor(bootsWithin + readingLasts)
		for _, n := range c.nodes[:4] {
			if n.KeptTime() == nil {
				t.Errorf("after the correction of clock %d, %s keeps no time", wrong, n.addr)
			}
		}
	}
}

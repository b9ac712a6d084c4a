package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/ballot"
)

// pulse gives signs of life only from a process whose loop alone is stalled. At other times, heartbeats are as new.
func (c *cluster) pulse(addr string) time.Duration {
	return min(c.now, c.nodes[addr[0]-'a'].stalledUntil)
}

// starve pauses a replica again and again until a time. Most pauses are short, and after the first second a few outlast an election timeout.
func (n *node) starve(from, until time.Duration) {
	c := n.c
	pause := 50*time.Millisecond + c.upTo(150*time.Millisecond)
	if c.now > from+time.Second && c.rand.IntN(10) == 0 {
		pause = c.upTo(time.Second)
	}
	if c.now < until {
		n.pausedUntil = c.now + pause
		c.after(pause+time.Millisecond+c.upTo(100*time.Millisecond), func() { n.starve(from, until) })
	}
}

func TestASaturatedMachineCausesNoElection(t *testing.T) {
	withSeeds(t, func(c *cluster, seed uint64) {
		leader := c.leader()
		term := leader.state.Term
		for _, n := range c.nodes {
			if n == leader || seed%2 == 1 {
				n.starve(c.now, c.now+30*time.Second)
			}
		}
		if c.runFor(37 * time.Second); c.leader() != leader || leader.state.Term != term {
			c.broken("there was an election")
		}
		leader.kill()
		if took := c.outage(leader); took > 700*time.Millisecond {
			c.broken("after the saturation, an election took %v", took)
		}
	})
}

func TestADeadLeaderIsReplacedOnASaturatedMachine(t *testing.T) {
	withSeeds(t, func(c *cluster, _ uint64) {
		for _, n := range c.nodes {
			n.starve(c.now, c.now+time.Minute)
		}
		c.runFor(5 * time.Second)
		leader := c.leader()
		leader.kill()
		if took := c.outage(leader); took > 4*ballot.LongestGrace {
			c.broken("the election took %v", took)
		}
	})
}

func TestALeaderWhoseLoopStallsIsWaitedForButNotForEver(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leader()
	term := leader.state.Term
	leader.pausedUntil, leader.stalledUntil = c.now+2*time.Second, c.now+2*time.Second
	if c.runFor(10 * time.Second); leader.state.Term != term {
		t.Fatal("a stall of 2 s caused an election")
	}
	leader.pausedUntil, leader.stalledUntil = c.now+time.Hour, c.now+time.Hour
	if took := c.outage(leader); took > ballot.LongestGrace+time.Second {
		t.Fatalf("a leader whose loop hangs was replaced after %v", took)
	}
}

// The three faults follow each other as in workloads/failover.yaml, so a replica's own pause must not slow the next election.
func TestTheReplicaWithMostHostsTakesOverInOneQuickElection(t *testing.T) {
	withSeeds(t, func(c *cluster, _ uint64) {
		pause := func(n *node) { n.pausedUntil = c.now + 2*time.Second }
		for _, fault := range []func(*node){(*node).kill, pause, c.isolate} {
			old := c.leader()
			others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == old })
			for _, n := range others {
				n.connected = c.rand.Int64N(200)
			}
			best, term := others[c.rand.IntN(len(others))], old.state.Term
			best.connected, old.connected = 300, 333
			c.runFor(500*time.Millisecond + c.upTo(time.Second))
			fault(old)
			if took := c.outage(old); c.leader() != best || best.state.Term != term+1 || took > 600*time.Millisecond {
				c.broken("%s leads after %d elections and %v, and %s has the most hosts", c.leader().addr, c.leader().state.Term-term, took, best.addr)
			}
			c.runFor(2 * time.Second)
			c.mend()
			old.start()
			c.converge()
		}
	})
}

func TestAStarvedLeaderHandsOverOnlyForAWriteThatItsStallsDoNotExplain(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leader()
	term := leader.state.Term
	leader.starve(c.now+time.Hour, c.now+time.Hour)
	c.runFor(2 * time.Second)
	leader.diskDelay = 1500 * time.Millisecond
	if c.runFor(10 * time.Second); leader.state.Term != term {
		t.Fatal("writes of 1.5 s caused an election on a saturated machine")
	}
	leader.diskDelay = time.Minute
	if took := c.outage(leader); took > 3*ballot.LongestGrace {
		t.Fatalf("a leader whose disk hangs was replaced after %v", took)
	}
}

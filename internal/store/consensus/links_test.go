package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/lossy"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// countTraffic does what TCP would with a frame. The entries here are tiny, so a leader's frames count as those of a busy cell.
func (n *node) countTraffic(to *node, bytes int) {
	const packetBytes = 1400
	if n.c.packetLoss == nil {
		return
	}
	if n.isLeader {
		bytes += 8 * packetBytes
	}
	sum, loss := n.sent[to.addr], n.c.packetLoss(n, to)
	sum.Bytes += int64(bytes)
	for range bytes/packetBytes + 1 {
		if sum.Packets++; n.c.rand.Float64() < loss {
			sum.Lost++
		}
	}
	if n.sent == nil {
		n.sent = map[string]lossy.Traffic{}
	}
	n.sent[to.addr] = sum
}

func (n *node) reportTraffic(now clock.Now) {
	if n.c.packetLoss != nil && n.reportTimer.Due(now, lossy.SampleEvery) {
		n.NoteTraffic(n.sent, now)
		n.sent = nil
	}
}

func lossAround(bad *node, loss float64) func(from, to *node) float64 {
	return func(from, to *node) float64 {
		if from == bad || to == bad {
			return loss
		}
		return 0
	}
}

// withSeeds runs a test on cells of three and five replicas, with a quarter of the seeds.
func withSeeds(t *testing.T, test func(c *cluster, seed uint64)) {
	for seed := range testkit.Seeds((*seeds + 3) / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(newClusterWithSegments(t, seed, []int{3, 3, 5}[seed%3], 1<<20), seed)
		})
	}
}

func TestALeaderWhoseLinksLosePacketsGivesWayInOneElection(t *testing.T) {
	withSeeds(t, func(c *cluster, _ uint64) {
		old := c.leader()
		term := old.state.Term
		c.packetLoss = lossAround(old, 0)
		c.runFor(4 * time.Second)
		c.packetLoss = lossAround(old, 0.05)
		c.loses = func(from *node, m *peermsg.Message) bool { return from == old && m.Bulk() && c.rand.IntN(10) > 0 } // a trickle gets through
		c.runFor(1500 * time.Millisecond)
		if named := old.View().Status.LossyLinks; len(named) == 0 || named[0].From != old.addr {
			c.broken("the leader names the links %v", named)
		}
		if !c.reaches(5*time.Second, func() bool { return c.leader() != nil && c.leader() != old }) {
			c.broken("the leader has not given way")
		}
		if c.runFor(10 * time.Second); c.leader().state.Term != term+1 {
			c.broken("there were %d elections", c.leader().state.Term-term)
		}
	})
}

// The loss begins and ends on all links at once, which the leader and the followers notice at different times.
func TestLinksThatAreAllLossyKeepTheirLeader(t *testing.T) {
	withSeeds(t, func(c *cluster, _ uint64) {
		leader, follower, _ := c.roles()
		term := leader.state.Term
		for _, loss := range []float64{0, 0.05, 0, 0.02, 0.2, 0, 0.03, 0} {
			c.packetLoss = func(_, _ *node) float64 { return loss }
			c.runFor(2*time.Second + c.upTo(6*time.Second))
		}
		c.packetLoss = lossAround(follower, 0.1)
		if c.runFor(8 * time.Second); c.leader() != leader || leader.state.Term != term {
			c.broken("there was an election")
		}
	})
}

func TestLossThatFollowsTheLeadDoesNotSendItRound(t *testing.T) {
	testkit.Slow(t)
	c := newClusterWithSegments(t, 1, 3, 1<<20)
	term := c.leader().state.Term
	c.packetLoss = func(from, to *node) float64 { return lossAround(c.leader(), 0.05)(from, to) }
	c.runFor(time.Minute)
	if c.converge(); c.leader().state.Term > term+2 {
		t.Errorf("there were %d elections in a minute", c.leader().state.Term-term)
	}
}

func TestBug1140ACrowdedLeaderGivesWayOnlyIfLossDelaysItsCommits(t *testing.T) {
	testkit.Slow(t)
	withSeeds(t, func(c *cluster, _ uint64) {
		old := c.leader()
		term := old.state.Term
		old.connected = 12_500
		c.packetLoss = lossAround(old, 0.1)
		if c.runFor(15 * time.Second); c.leader() != old || old.state.Term != term {
			c.broken("there was an election, though commits kept up")
		}
		c.loses = func(from *node, m *peermsg.Message) bool { // so entries wait up to 900 ms
			return from == old && m.Bulk() && old.now.Boot%time.Second > 100*time.Millisecond
		}
		if !c.reaches(10*time.Second, func() bool { return c.leader() != nil && c.leader() != old && old.links.leftTerm == term }) {
			c.broken("the leader has not given way")
		}
	})
}

func TestP3RandomFaultsWhileLeadersGiveWay(t *testing.T) {
	withSeeds(t, func(c *cluster, seed uint64) {
		var strike func()
		strike = func() {
			if leader := c.leader(); leader != nil {
				leader.input(0, func(clock.Now) {
					if leader.leading {
						leader.giveWay()
					}
				})
			}
			c.after(c.upTo(4*time.Second), strike)
		}
		strike()
		c.sufferFaults(seed)
	})
}

package consensus

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// tellGone has every other node find, within so long, that n's port is closed.
func (c *cluster) tellGone(n *node, within time.Duration) {
	for _, other := range c.nodes {
		if other != n {
			other.input(c.upTo(within), func(now clock.Now) { other.Gone(n.addr, now) })
		}
	}
}

func TestAKilledLeaderIsReplacedAtOnceInOneElection(t *testing.T) {
	var slowest, total time.Duration
	seeds := testkit.Seeds(uint64(100))
	for seed := range seeds {
		c := newCluster(t, seed, 3+2*int(seed%2))
		c.delay = c.upTo(2 * time.Millisecond)
		for _, n := range c.nodes {
			n.syncTime = c.upTo(4 * time.Millisecond)
		}
		c.runFor(time.Second + c.upTo(time.Second))
		old := c.leader()
		term, began := old.state.Term, c.now
		old.kill()
		c.tellGone(old, 20*time.Millisecond)
		c.until("a new leader", func() bool { return c.leader() != nil })
		slowest, total = max(slowest, c.now-began), total+c.now-began
		if c.runFor(2 * time.Second); c.leader().state.Term != term+1 {
			t.Errorf("seed %d: the term went from %d to %d", seed, term, c.leader().state.Term)
		}
	}
	t.Logf("a mean of %v, and at most %v", total/time.Duration(seeds), slowest)
	if slowest >= minElection {
		t.Errorf("an election took %v", slowest)
	}
}

func TestALostLeadersLastMessagesAndWritesDelayNoElection(t *testing.T) {
	for seed := range testkit.Seeds(uint64(20)) {
		c := newCluster(t, seed, 3)
		old, a, b := c.roles()
		if seed%2 == 0 {
			c.delay = 40 * time.Millisecond
		} else {
			a.diskDelay, b.diskDelay = 60*time.Millisecond, 60*time.Millisecond
		}
		c.runFor(100 * time.Millisecond)
		term := old.state.Term
		old.kill()
		c.delay = 0
		c.tellGone(old, time.Millisecond)
		if !c.reaches(minElection-TickEvery, func() bool { return max(a.state.Term, b.state.Term) > term }) {
			t.Errorf("seed %d: no election has begun", seed)
		}
	}
}

func TestALeaderThatStopsHandsOverToWhereTheHostsAreConnected(t *testing.T) {
	for seed := range testkit.Seeds(uint64(20)) {
		c := newCluster(t, seed, 3)
		old, restarted, other := c.roles()
		if seed%2 == 0 {
			restarted, other = other, restarted
		}
		restarted.connected, other.connected = 2000, 15000
		c.runFor(time.Second)
		old.input(0, func(clock.Now) { old.Stop() })
		c.until("a hand-over", func() bool { return c.leader() != nil && c.leader() != old })
		if c.leader() != other {
			t.Errorf("seed %d: the replica with few hosts leads", seed)
		}
	}
}

func TestOneFollowerThatIsRefusedByALiveLeaderCausesNoElection(t *testing.T) {
	for seed := range testkit.Seeds(uint64(20)) {
		c := newCluster(t, seed, 3)
		leader, a, _ := c.roles()
		term := leader.state.Term
		for range 10 {
			a.input(0, func(now clock.Now) { a.Gone(leader.addr, now) })
			c.runFor(c.upTo(time.Second))
		}
		if c.converge(); c.leader() != leader || leader.state.Term != term {
			t.Errorf("seed %d: the term went from %d to %d", seed, term, c.leader().state.Term)
		}
	}
}

func TestAFollowerOnASlowLinkIsSentTheLogAboutOnce(t *testing.T) {
	const entryBytes = 40 << 10 // about 2 MiB a second
	c := newClusterWithSegments(t, 1, 3, 64<<20)
	leader, behind, _ := c.roles()
	c.entryPadding, c.bulkRate = entryBytes, 8<<20
	from := c.committed()
	c.isolate(behind)
	c.runFor(3 * time.Second)
	clear(c.cut)
	began := c.now
	c.until("the follower is level", func() bool { return behind.applied.Index+8 >= leader.commit })
	took := c.now - began
	c.runFor(time.Second)
	times := float64(behind.bulkBytes) / float64((c.committed()-from)*entryBytes)
	if t.Logf("level after %v, and sent %.2f times the log", took, times); times > 1.2 {
		t.Error("that is too much")
	}
}

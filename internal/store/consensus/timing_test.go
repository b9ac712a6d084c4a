package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestSlowDisksElectALeaderWithinEightSyncs(t *testing.T) {
	const ms = time.Millisecond
	for name, syncs := range map[string][]time.Duration{ // of the replicas that survive the leader
		"one follower at 0.5 s": {500 * ms, 0},
		"all at 0.3 s":          {300 * ms, 300 * ms},
		"all at 2 s":            {2000 * ms, 2000 * ms},
		"five, all at 1 s":      {1000 * ms, 1000 * ms, 1000 * ms, 1000 * ms},
		"five, two at 1 s":      {1000 * ms, 1000 * ms, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var took []time.Duration
			for seed := range testkit.Seeds(*seeds / 4) {
				c := newClusterWithSegments(t, seed, len(syncs)+1, 1<<20) // closing a segment takes five syncs
				leader := c.leader()
				survivors := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == leader })
				for i, n := range survivors {
					n.syncTime = syncs[i]
				}
				c.runFor(c.upTo(2 * time.Second))
				leader.kill()
				began := c.now
				c.reaches(time.Minute, func() bool {
					if detail := survivors[0].View().Status.Detail; strings.Contains(detail, "cell recover") && c.now-began > 3*time.Second {
						c.broken("with a majority up, status says %q", detail)
					}
					return c.leader() != nil
				})
				took = append(took, c.now-began)
			}
			// Two writes may be ahead. The candidate and the voter save two copies of a vote, at the same time.
			// The first entry of a term takes four syncs, as it changes the log's manifest.
			const syncsNeeded = 2 + 2 + 4
			limit := 1700*ms + syncsNeeded*syncs[0]
			worstLimit := limit + 4*syncs[0] // a split vote is saved twice
			slices.Sort(took)
			median, worst := took[len(took)/2], took[len(took)-1]
			if t.Logf("median %v, max %v", median, worst); median > limit || worst > worstLimit {
				t.Fatalf("want a median within %v, and all within %v", limit, worstLimit)
			}
		})
	}
}

func TestAHungDiskHoldsUpNoElectionThatCanDoWithoutIt(t *testing.T) {
	for seed := range uint64(10) {
		c := newCluster(t, seed, 5)
		leader, hung, _ := c.roles()
		hung.syncTime = time.Hour
		leader.kill()
		if took := c.outage(leader); took > 3*time.Second {
			c.broken("the election took %v", took)
		}
	}
}

func TestEquallySlowDisksKeepTheirLeader(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader := c.leader()
	for i, n := range c.nodes {
		n.syncTime = 2*time.Second - time.Duration(i)*time.Millisecond
	}
	leader.syncTime = 2200 * time.Millisecond
	term := leader.state.Term
	if c.runFor(time.Minute); leader.state.Term != term {
		t.Fatal("the lead was handed to a disk that is no better")
	}
	c.answersQueries()
}

func TestDistantReplicasElectALeaderAndAnswerQueries(t *testing.T) {
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond, 1600 * time.Millisecond} {
		for seed := range testkit.Seeds(uint64(10)) {
			c := newCluster(t, seed, 3)
			c.delay = roundTrip / 2
			c.runFor(10 * roundTrip)
			c.converge()
			c.answersQueries()
			leader := c.leader()
			leader.kill()
			c.outage(leader)
			c.converge()
			term := c.leader().state.Term
			if c.answersQueries(); c.leader().state.Term != term {
				c.broken("the new leader did not last")
			}
		}
	}
}

// answersQueries asks each replica that is up a few times. Every query must succeed.
func (c *cluster) answersQueries() {
	c.Helper()
	waiting := 0
	for range 5 {
		for _, n := range c.nodes {
			if n.Core != nil {
				waiting++
				n.query(func(err error) {
					c.must(err)
					waiting--
				})
			}
		}
		c.runFor(130 * time.Millisecond)
	}
	c.until("the answers", func() bool { return waiting == 0 })
}

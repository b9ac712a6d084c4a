package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// outage runs until a new leader has committed something, and returns how long that took.
func (c *cluster) outage(old *node) time.Duration {
	c.Helper()
	began := c.now
	c.until("a new leader", func() bool { return c.leader() != nil && c.leader() != old })
	return c.now - began
}

func TestAFailedLeaderIsReplacedQuickly(t *testing.T) {
	for name, fault := range map[string]struct {
		do    func(*cluster, *node)
		limit time.Duration
	}{
		"killed":  {func(_ *cluster, n *node) { n.kill() }, 1700 * time.Millisecond},
		"paused":  {func(c *cluster, n *node) { n.pausedUntil = c.now + time.Hour }, 1700 * time.Millisecond},
		"cut off": {(*cluster).isolate, 1700 * time.Millisecond},
		"deaf": {func(c *cluster, n *node) {
			for _, other := range c.nodes {
				c.cut[[2]*node{other, n}] = true
			}
		}, 3 * time.Second},
		"stopped":   {func(_ *cluster, n *node) { n.Stop() }, 150 * time.Millisecond},
		"full disk": {func(_ *cluster, n *node) { n.disk.SetCapacity(0) }, 200 * time.Millisecond},
		"slow disk": {func(_ *cluster, n *node) { n.diskDelay = 3 * time.Second }, 1200 * time.Millisecond},
		"bad sync":  {func(_ *cluster, n *node) { n.disk.FailSyncs() }, 1700 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			var took []time.Duration
			for seed := range testkit.Seeds(*seeds) {
				c := newCluster(t, seed, 3)
				c.runFor(200*time.Millisecond + c.upTo(time.Second))
				leader := c.leader()
				fault.do(c, leader)
				took = append(took, c.outage(leader))
			}
			slices.Sort(took)
			t.Logf("median %v, p99 %v, max %v", took[len(took)/2], took[len(took)*99/100], took[len(took)-1])
			if got := took[len(took)*9/10]; got > fault.limit {
				t.Fatalf("a tenth took %v or more", got)
			}
		})
	}
}

func TestP4AWakingLeaderConfirmsNothingStale(t *testing.T) {
	c := newCluster(t, 1, 3)
	old := c.leader()
	old.pausedUntil = c.now + 3*time.Second
	c.isolate(old)
	c.runFor(3 * time.Second)
	var outcome error
	old.query(func(err error) { outcome = err })
	c.runFor(3 * time.Second)
	if cell.CodeOf(outcome) != cell.Unavailable {
		t.Fatalf("the query ended with %v", outcome)
	}
	old.says("no leader")
	c.mend()
	c.converge()
	old.query(func(err error) { outcome = err })
	c.runFor(100 * time.Millisecond)
	c.must(outcome)
}

func TestTroubleOnAFollowerCausesNoElection(t *testing.T) {
	testkit.Slow(t)
	c := newCluster(t, 1, 3)
	leader, a, _ := c.roles()
	term := leader.state.Term
	for _, trouble := range []func(){
		func() { c.isolate(a) },
		func() { c.cut[[2]*node{leader, a}] = true },
		func() { a.pausedUntil = c.now + 3*time.Second },
		func() { a.diskDelay = 2 * time.Second },
		func() { a.disk.SetCapacity(0) },
		func() { a.wipe(); a.start() },
		func() { // the whole machine freezes
			for _, n := range c.nodes {
				n.pausedUntil = c.now + 2*time.Second
			}
		},
	} {
		trouble()
		before := c.committed()
		if c.runFor(4 * time.Second); c.committed() < before+20 {
			t.Fatal("commits stalled")
		}
		c.mend()
		if c.converge(); leader.state.Term != term {
			t.Fatal("there was an election")
		}
	}
}

func TestP3DamageIsRepairedFromPeers(t *testing.T) {
	testkit.Slow(t)
	harms := map[string]func(n *node, path string){
		"flipped": func(n *node, path string) { n.disk.FlipBit(path) },
		"missing": func(n *node, path string) { n.c.must(n.disk.Remove(path)) },
		"truncated": func(n *node, path string) {
			f, err := n.disk.Open(path)
			n.c.must(err)
			n.c.must(f.Truncate(20))
		},
	}
	for name, harm := range harms {
		for _, files := range []string{".seg", ".idx", "checkpoint", "state.a", "state", "manifest"} {
			t.Run(name+" "+files, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				c.retain = 200
				c.runFor(12 * time.Second)
				leader, follower, _ := c.roles()
				for _, n := range []*node{follower, leader} {
					n.kill()
					for _, path := range n.disk.Paths() {
						if strings.Contains(path, files) {
							harm(n, path)
						}
					}
					n.start()
					c.converge()
					c.until("a whole log", n.intact)
				}
			})
		}
	}
}

func TestTheScrubFindsDamageThatNobodyReads(t *testing.T) {
	testkit.Slow(t)
	c := newCluster(t, 1, 3)
	c.runFor(2 * time.Second)
	c.idle = true
	leader, paths := c.leader(), c.leader().disk.Paths()
	leader.disk.FlipBit(paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".seg") })])
	if c.runFor(upkeep.ScrubRest + 5*time.Second); !leader.intact() {
		t.Fatal("the damage is still there")
	}
}

func TestAReplicaBehindTheRetainedLogCopiesAllOfIt(t *testing.T) {
	testkit.Slow(t)
	c := newCluster(t, 1, 3)
	c.retain = 300
	leader, behind, empty := c.roles()
	behind.kill()
	c.runFor(20 * time.Second)
	if leader.Log().FirstIndex() < 100 {
		t.Fatal("a dead replica held retention back")
	}
	for _, n := range []*node{behind, empty} {
		if n == empty {
			n.wipe()
		}
		n.start()
		if c.converge(); !n.intact() || n.Log().FirstIndex() > n.applied.Index-c.retain {
			t.Fatalf("%s has entries %d to %d", n.addr, n.Log().FirstIndex(), n.applied.Index)
		}
	}
}

func TestACellGrowsToFiveAndShrinksAgain(t *testing.T) {
	testkit.Slow(t)
	c := newCluster(t, 1, 3)
	change := func(do func(*Core, string) error, n *node, voters int) {
		c.until("the change", func() bool { return c.leader() != nil && do(c.leader().Core, n.addr) == nil })
		if m := c.leader().members; len(m.Voters) != voters || len(m.Addrs()) != voters {
			t.Fatalf("want %d voters, have %+v", voters, m)
		}
	}
	remove := func(leader *Core, addr string) error { return leader.Remove(addr, false) }
	change((*Core).Add, c.addNode(), 4)
	change((*Core).Add, c.addNode(), 5)
	leader, dead, live := c.roles()
	dead.kill()
	change(remove, leader, 4)
	change(remove, dead, 3)
	dead.start()
	c.runFor(time.Second)
	leader.says("removed")
	dead.says("removed")
	change((*Core).Add, dead, 4)
	change(remove, dead, 3)

	live.kill()
	c.runFor(3 * time.Second)
	if err := c.leader().Remove(c.leader().addr, true); cell.CodeOf(err) != cell.Conflict {
		t.Fatalf("a removal that leaves no majority gave %v", err)
	}
}

func TestOneBadClockDoesNotMoveTheCellClock(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, a, _ := c.roles()
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		leader.skew = skew
		c.runFor(time.Second)
		if off := leader.View().CellClock.Sub(a.clock().Wall).Abs(); off > 2*TickEvery {
			t.Fatalf("the cell clock is %v off", off)
		}
	}
}

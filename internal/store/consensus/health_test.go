package consensus

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func eachSeed(t *testing.T, size int, test func(c *cluster)) {
	t.Parallel()
	for seed := range testkit.Seeds(*seeds / 5) {
		test(newCluster(t, seed, size))
	}
}

// goesOnWithout waits until another replica leads, and checks that it keeps the lead and commits.
func (c *cluster) goesOnWithout(n *node, within time.Duration) {
	c.Helper()
	if took := c.outage(n); took > within {
		c.broken("another replica led only after %v", took)
	}
	leader, before := c.leader(), c.committed()
	if c.runFor(12 * time.Second); c.leader() != leader || c.committed() < before+50 {
		c.broken("the new leader did not last, or committed only %d entries", c.committed()-before)
	}
}

func (n *node) leaveFree(bytes int64) { n.disk.SetCapacity(n.disk.Used() + bytes) }

func (c *cluster) setReserves(bytes int64) {
	for _, n := range c.nodes {
		n.reserve = bytes
	}
}

func TestALeaderNearItsReserveHandsOverToARoomierReplica(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 5, func(c *cluster) {
		c.setReserves(1 << 30)
		leader, alsoShort, _ := c.roles()
		leader.leaveFree(900 << 20)
		alsoShort.leaveFree(950 << 20)
		c.runFor(200 * time.Millisecond)
		if c.goesOnWithout(leader, 6*time.Second); c.leader() == alsoShort {
			c.broken("the lead went to another disk that is short of space")
		}
	})
}

func TestReplicasThatAreAllShortOfSpaceKeepTheirLeader(t *testing.T) {
	eachSeed(t, 3, func(c *cluster) {
		leader, a, b := c.roles()
		c.setReserves(1 << 30)
		a.leaveFree(550 << 20)
		b.leaveFree(100 << 30) // no majority has that much
		c.runFor(time.Second)
		leader.leaveFree(500 << 20)
		term := leader.state.Term
		if c.runFor(15 * time.Second); leader.state.Term != term {
			c.broken("the lead was handed to a replica that could take no more")
		}
	})
}

func TestAFullFollowerFreesWhatTheLeaderHasDropped(t *testing.T) {
	testkit.Slow(t)
	for name, test := range map[string]struct {
		segmentBytes int64
		keepsItsEnd  bool
	}{"part of its log": {4 << 10, true}, "all of it": {4 << 10, false}, "its only segment": {64 << 10, false}} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithSegments(t, 1, 3, test.segmentBytes)
			leader, full, other := c.roles()
			c.runFor(7 * time.Second)
			full.leaveFree(1)
			c.until("the disk to fill", func() bool { return full.writeErr != nil })
			c.idle = test.keepsItsEnd
			c.runFor(12 * time.Second)
			if c.retain = 20; test.keepsItsEnd {
				c.retain = 100
				full.keeps = new(uint64) // its ledger's clock stands still
			}
			c.until("retention", func() bool { return leader.Log().FirstIndex() > 1 })
			c.until("the follower to catch up", func() bool { return full.applied.Index+3 > c.committed() && full.writeErr == nil })
			c.idle = false
			other.kill()
			c.converge()
		})
	}
}

func TestAFullDiskThatWinsAnElectionHandsOver(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 3, func(c *cluster) {
		full, a, b := c.roles()
		a.kill()
		b.kill()
		c.runFor(100 * time.Millisecond) // its log is now the longest
		full.kill()
		full.leaveFree(0)
		full.start()
		a.start()
		c.until("the full disk to win", func() bool { return full.isLeader })
		b.start()
		c.goesOnWithout(full, 3*time.Second)
	})
}

// hangEarlyWrite hangs a write that is made while the one before it syncs.
func (n *node) hangEarlyWrite() {
	n.cfg.EarlyBytes, n.syncTime = 1, 40*time.Millisecond
	n.hangs = func() bool { return n.early }
	n.c.until("an early write", func() bool { return n.early })
	n.hangs = nil
}

func TestALeaderWhoseEarlyWriteHangsHandsOver(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 3, func(c *cluster) {
		leader := c.leader()
		leader.hangEarlyWrite()
		c.goesOnWithout(leader, 1500*time.Millisecond)
	})
}

func TestAFollowerWhoseEarlyWriteHangsHoldsUpNoElection(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 5, func(c *cluster) {
		leader, hung, _ := c.roles()
		hung.hangEarlyWrite()
		c.runFor(time.Second)
		leader.kill()
		c.goesOnWithout(leader, 3*time.Second)
	})
}

func TestAFollowerWithAHungDiskServesNobodyAndHoldsNothingBack(t *testing.T) {
	eachSeed(t, 3, func(c *cluster) {
		leader, hung, _ := c.roles()
		hung.syncTime, c.retain = time.Hour, 50
		hung.hangs = func() bool { return hung.running }
		c.runFor(hungWrite + 2*time.Second)
		hung.says("has not returned")
		if !c.peersHear(hung, func(p *peer) bool { return p.Stuck }) {
			c.broken("its peers do not know")
		}
		c.loses = appendsTo(hung) // as once its queue is full
		c.until("retention to pass it", func() bool { return leader.Log().FirstIndex() > hung.last.Index+1 })
	})
}

func (c *cluster) peersHear(n *node, holds func(*peer) bool) bool {
	return !slices.ContainsFunc(c.nodes, func(other *node) bool { return other != n && !holds(other.peers[n.addr]) })
}

func appendsTo(n *node) func(*node, *peermsg.Message) bool {
	return func(_ *node, m *peermsg.Message) bool { return m.To == n.addr && m.Bulk() }
}

func TestAFollowerThatStaysBehindHoldsRetentionOnlyWhileThereIsRoom(t *testing.T) {
	testkit.Slow(t)
	c := newCluster(t, 1, 3)
	leader, behind, _ := c.roles()
	c.setReserves(1 << 30)
	c.loses, c.retain = appendsTo(behind), 50
	if c.runFor(15 * time.Second); leader.Log().FirstIndex() > behind.last.Index+1 {
		t.Fatal("retention passed a replica that is up")
	}
	for _, n := range c.nodes {
		n.leaveFree(1100 << 20)
	}
	c.until("retention to pass it", func() bool { return leader.Log().FirstIndex() > behind.last.Index+1 })
	c.loses = nil
	c.converge()
}

func TestALeaderThatCannotSendEntriesStepsDown(t *testing.T) {
	testkit.Slow(t)
	for name, size := range map[string]int{"of three": 3, "of five": 5} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, size, func(c *cluster) {
				leader := c.leader()
				c.loses = func(from *node, m *peermsg.Message) bool { return from == leader && m.Raft.GetType() == pb.MsgApp }
				c.goesOnWithout(leader, leastPatience+2*time.Second)
			})
		})
	}
}

// Stepping down cannot help, so it must not keep the entries from ever arriving.
func TestACellWhoseEntriesAllTravelSlowlySettlesOnALeader(t *testing.T) {
	testkit.Slow(t)
	c := newCluster(t, 1, 3)
	c.loses = func(_ *node, m *peermsg.Message) bool {
		if m.Raft.GetType() != pb.MsgApp {
			return false
		}
		late, err := peermsg.Decode(slices.Concat(m.Encode()...))
		c.must(err)
		to := c.nodes[m.To[0]-'a']
		to.input(3*leastPatience, func(now clock.Now) { to.Step(late, now) })
		return true
	}
	c.runFor(3 * time.Minute)
	leader, before := c.leader(), c.committed()
	if c.runFor(time.Minute); leader == nil || c.leader() != leader || c.committed() == before {
		t.Fatal("no leader lasts and commits")
	}
}

// The hellos that were queued during the pause all seem to have taken that long.
func TestAPauseDelaysNoLaterCampaign(t *testing.T) {
	eachSeed(t, 3, func(c *cluster) {
		leader, paused, behind := c.roles()
		behind.kill()
		c.runFor(time.Second)
		paused.pausedUntil = c.now + 30*time.Second
		c.runFor(3 * time.Second)
		leader.kill()
		c.runFor(28 * time.Second)
		behind.start()
		if took := c.outage(leader); took > 3*time.Second {
			c.broken("the election took %v", took)
		}
	})
}

func TestRetentionGoesByTheReplicasClockOnlyWhileItsDiskIsFull(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.runFor(3 * time.Second)
	for _, n := range c.nodes {
		if n.keptAt.Boot != 0 {
			t.Fatalf("%s has room, and was asked what to keep at %v", n.addr, n.keptAt.Boot)
		}
		n.disk.SetHook(func(op memdisk.Op, _ string) error {
			if op == memdisk.OpWrite {
				return syscall.ENOSPC
			}
			return nil
		})
	}
	c.runFor(10 * time.Second)
	for _, n := range c.nodes {
		if c.now-n.keptAt.Boot > 2*upkeep.RetentionEvery {
			t.Errorf("%s was last asked what to keep at %v, and it is %v", n.addr, n.keptAt.Boot, c.now)
		}
	}
}

// With a wrong MTU, a hello jams its connection as an append does. Heartbeats have others.
func TestBug5125ALeaderThatHearsOnlyHeartbeatsStepsDown(t *testing.T) {
	testkit.Slow(t)
	for name, loses := range map[string]func(m *peermsg.Message, outgoing bool) bool{
		"both ways":         func(m *peermsg.Message, _ bool) bool { return !m.Heartbeat() },
		"incoming":          func(m *peermsg.Message, outgoing bool) bool { return !m.Heartbeat() && !outgoing },
		"though votes pass": func(m *peermsg.Message, _ bool) bool { return m.Hello != nil || m.Bulk() },
	} {
		for _, size := range []int{3, 5} {
			t.Run(fmt.Sprint(name, " of ", size), func(t *testing.T) {
				eachSeed(t, size, func(c *cluster) {
					leader := c.leader()
					c.loses = func(from *node, m *peermsg.Message) bool {
						return (from == leader || m.To == leader.addr) && loses(m, from == leader)
					}
					c.goesOnWithout(leader, leastPatience+2*time.Second)
					c.loses = nil
					c.converge()
				})
			})
		}
	}
}

func TestALeaderThatHearsOnlyHeartbeatsStaysIfNoMajorityIsLeftWithoutIt(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 3, func(c *cluster) {
		leader, dead, _ := c.roles()
		term := leader.state.Term
		c.loses = func(_ *node, m *peermsg.Message) bool { return !m.Heartbeat() }
		c.runFor(time.Second)
		dead.kill()
		if c.runFor(3 * leastPatience); c.leader() != leader || leader.state.Term != term {
			c.broken("it stepped down, though no other could win")
		}
	})
}

package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// A disk from when the cell had one replica believes that it is a majority by itself.
func TestP3ADiskFromBeforeTheCellGrewDoesNotLeadAlone(t *testing.T) {
	for _, invited := range []bool{false, true} {
		c := newCluster(t, 1, 1)
		first, image := c.nodes[0], c.nodes[0].disk.Clone()
		for i := range 2 {
			n := c.addNode()
			if invited && i == 0 {
				n.kill()
				_ = first.Add(n.addr) // it waits for n
				c.runFor(time.Second)
				image = first.disk.Clone()
				n.start()
			}
			c.until("the addition", func() bool { return c.leader() != nil && c.leader().Add(n.addr) == nil })
		}
		first.reboot()
		c.converge()
		if first.rollBack(image); invited {
			c.isolate(first)
		}
		first.start()
		if c.runFor(3 * time.Second); invited {
			first.says(c.nodes[1].addr)
			c.mend()
		}
		c.converge()
	}
}

func TestALoneReplicaWithAnOldDiskCanBeRecovered(t *testing.T) {
	c := newCluster(t, 1, 1)
	n, image := c.nodes[0], c.nodes[0].disk.Clone()
	c.runFor(time.Second)
	n.rollBack(image)
	n.start()
	c.staysLeaderless(3 * time.Second)
	c.history, c.leaders = c.history[:n.last.Index+1], map[uint64]*node{}
	c.must(n.Recover(n.now.Wall))
	c.converge()
}

func TestP7RecoveryDropsWhatADeposedLeaderNeverCommitted(t *testing.T) {
	c := newCluster(t, 1, 3)
	survivor, a, b := c.roles()
	c.isolate(survivor)
	c.runFor(3 * time.Second)
	committed := survivor.commit
	if survivor.last.Index == committed {
		t.Fatal("the leader proposed nothing while it was cut off")
	}
	a.kill()
	b.kill()
	c.history, c.leaders = c.history[:committed+1], map[uint64]*node{}
	c.must(survivor.Recover(survivor.now.Wall))
	c.converge()
	if began := survivor.state.Joined; began != committed {
		t.Fatalf("the new life began after entry %d, and only %d were committed", began, committed)
	}
}

// The leader sends entries before it syncs them. It loses power, and the other two then commit others in their place.
func TestP7RecoveryDropsWhatOnlyAFollowerHad(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, survivor, b := c.roles()
	c.cut[[2]*node{leader, b}], c.cut[[2]*node{b, leader}], leader.diskDelay = true, true, time.Hour
	c.runFor(100 * time.Millisecond)
	leader.kill()
	clear(c.cut)
	c.isolate(survivor)
	leader.diskDelay = 0
	leader.start()
	c.runFor(3 * time.Second)
	if tail := survivor.last; c.committed() < tail.Index || b.dir.At(tail.Index) == tail {
		t.Fatalf("the others have not replaced the survivor's entry %v", tail)
	}
	leader.kill()
	b.kill()
	c.must(survivor.Recover(survivor.now.Wall))
	c.runFor(TickEvery)
	c.history, c.leaders = c.history[:survivor.state.Joined+1], map[uint64]*node{}
	c.converge() // every entry that it kept is checked against the history
}

func TestP1RecoveryAfterARestartKeepsWhatTheLogProvesCommitted(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.runFor(2 * time.Second)
	leader, survivor, b := c.roles()
	leader.kill()
	b.kill()
	c.runFor(100 * time.Millisecond)
	last := survivor.last.Index
	survivor.reboot()
	survivor.start()
	c.runFor(3 * time.Second)
	c.must(survivor.Recover(survivor.now.Wall))
	c.runFor(TickEvery)
	if began := survivor.state.Joined; began != last-1 {
		t.Fatalf("the new life began after entry %d of %d", began, last)
	}
}

// New hosts start at the given watermark, so one in the future would move their events there for good.
func TestRecoveryRefusesAWatermarkInTheFuture(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, survivor, b := c.roles()
	leader.kill()
	b.kill()
	c.runFor(3 * time.Second)
	now := survivor.clock().Wall
	for ahead, want := range map[time.Duration]cell.Code{time.Second: cell.Unavailable, 24 * time.Hour: cell.Invalid} {
		if err := survivor.Recover(now.Add(ahead)); cell.CodeOf(err) != want {
			t.Fatalf("%v ahead: %v", ahead, err)
		}
	}
	c.runFor(2 * time.Second)
	c.must(survivor.Recover(now.Add(time.Second)))
}

func TestARemovalDoesNotCountOnAReplicaThatCannotWrite(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, full, healthy := c.roles()
	full.disk.SetCapacity(full.disk.Used())
	c.runFor(time.Second)
	if err := leader.Remove(healthy.addr, true); cell.CodeOf(err) != cell.Conflict {
		t.Fatalf("got %v", err)
	}
}

// The producer table never shrinks, so in time a checkpoint outgrows any frame.
func TestACheckpointLargerThanAFrameReachesAnEmptyReplica(t *testing.T) {
	testkit.Slow(t)
	c := newCluster(t, 1, 3)
	c.retain = 50
	c.runFor(12 * time.Second)
	leader, a, _ := c.roles()
	leader.padding = maxFrame
	a.wipe()
	a.start()
	c.converge()
}

// A pass over a long log takes days. If each start began at the oldest entry, the rest might never be read.
func TestTheScrubStartsAnywhereAndStillReadsEverything(t *testing.T) {
	for seed := range testkit.Seeds(uint64(20)) {
		c := newCluster(t, seed, 3)
		c.runFor(5 * time.Second)
		_, n, _ := c.roles()
		starts := map[uint64]bool{}
		for range 5 {
			n.kill()
			n.start()
			starts[n.upkeep.Damage.ScrubFrom] = true
		}
		n.spoilOldest()
		c.until("a repair", func() bool { return n.upkeep.Damage.Asks() > 0 })
		if len(starts) < 3 {
			t.Fatalf("five scrubs started at %v", starts)
		}
	}
}

// No peer has the entry, so the copy can only go on once retention has dropped it.
func TestACopyThatWaitsForALostEntryDoesNotHoldRetention(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.runFor(8 * time.Second)
	survivor := c.nodes[0]
	survivor.kill()
	survivor.spoilOldest()
	survivor.start()
	c.converge()
	n := c.addNode()
	added := func() bool { return survivor.Add(n.addr) == nil }
	if c.reaches(3*time.Second, added) {
		t.Fatal("a damaged log was copied")
	}
	c.retain = 50
	c.until("the addition", added)
}

func (n *node) spoilOldest() {
	paths := n.disk.Paths()
	n.disk.FlipBit(paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".seg") })])
}

// Once a replacement serves, an operator may take the next replica down.
func TestAReplacementServesOnlyOnceTheCellCanSpareAnother(t *testing.T) {
	// At 390 the replica with the longest log does not know that the swap has ended.
	for _, seed := range []uint64{0, 1, 2, 3, 390} {
		c := newCluster(t, seed, 3)
		leader, n, other := c.roles()
		c.loss, c.jitter = 0.1, 40*time.Millisecond
		n.wipe()
		n.start()
		for n.View().Serving != nil {
			c.runFor(100 * time.Microsecond)
		}
		victim := []*node{leader, other}[seed%2]
		c.isolate(victim)
		victim.kill()
		c.loss, c.jitter = 0, 0
		c.converge()
	}
}

// The peer's checkpoint is past the end of the log, which reaches the peer's log and so is kept.
func TestAPeersCheckpointPassesDamageThatNoPeerRetains(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.runFor(8 * time.Second)
	leader, n, _ := c.roles()
	n.kill()
	n.spoilOldest()
	c.retain = c.committed() / 2
	c.until("retention", func() bool { return leader.Log().FirstIndex() > 50 })
	c.retain = 1 << 30
	c.runFor(time.Second)
	cp := leader.takeCheckpoint()()
	cp.Base = leader.dir.Base()
	n.start()
	if !n.holds(cp.Base) || n.holds(cp.At) {
		t.Fatalf("the log ends at %v, and the checkpoint is from %v to %v", n.last, cp.Base, cp.At)
	}
	c.must(n.dir.SaveCheckpoint(cp))
	n.kill()
	if n.start(); n.applied.Index < cp.Base.Index {
		t.Fatalf("it reads on from entry %d, and its peers have none before %d", n.applied.Index, cp.Base.Index+1)
	}
	c.converge()
}

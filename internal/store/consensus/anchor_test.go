package consensus

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// survives leaves one replica of a cell whose reader has kept 600 entries behind, and returns the first that it awaits.
func survives(t *testing.T, retain uint64) (c *cluster, n *node, awaited uint64) {
	testkit.Slow(t)
	c = newCluster(t, 1, 3)
	c.retain = retain
	for range 70 {
		awaited = c.committed() - min(c.committed(), 600)
		for _, n := range c.nodes {
			n.awaits = new(awaited)
		}
		c.runFor(time.Second)
	}
	leader, n, other := c.roles()
	leader.kill()
	other.kill()
	if n.upkeep.Checkpoints.Index() < awaited+50 || (n.Log().FirstIndex() > 1) != (retain > 0) {
		t.Fatalf("the log begins at %d, with a checkpoint at %d and a reader at %d", n.Log().FirstIndex(), n.upkeep.Checkpoints.Index(), awaited)
	}
	return c, n, awaited
}

func (n *node) findsRot(index uint64) {
	n.rots(index)
	n.Damaged(&seglog.DamageError{From: index, To: index})
	n.c.runFor(2 * upkeep.DamageSettles)
}

// refill gives the other replicas empty disks, and waits until they vote.
func (c *cluster) refill(survivor *node) {
	c.Helper()
	for _, n := range c.nodes {
		if n != survivor {
			n.wipe()
			n.start()
		}
	}
	c.converge()
}

func TestP1ASurvivorGoesBackToBeforeDamageThatIsAwaited(t *testing.T) {
	for _, retain := range []uint64{0, 2000} {
		for _, late := range []bool{false, true} {
			t.Run(fmt.Sprint("retain ", retain, ", found after the recovery ", late), func(t *testing.T) {
				c, n, awaited := survives(t, retain)
				n.reboot()
				n.start()
				c.runFor(time.Second)
				if late {
					n.recovers()
					c.converge()
				}
				bad, shown, applied := awaited+5, n.AppliedWatermark(), n.index
				n.findsRot(bad)
				if detail := n.View().Status.Detail; late && !strings.Contains(detail, "cell recover --watermark") {
					t.Errorf("the status says %q", detail)
				}
				c.must(n.Recover(n.state.Charter.Published)) // which is too low
				c.until("a new life", func() bool { return n.change == nil })
				if kept := n.state.Joined; kept != bad-1 || n.state.Charter.Published < shown {
					t.Fatalf("it keeps %d entries, with damage at %d, and has published %v of %v", kept, bad, n.state.Charter.Published, shown)
				}
				if _, through := n.noted(); through < applied {
					t.Fatalf("the App has a note of the entries up to %d, and had applied %d", through, applied)
				}
				c.history, c.leaders = c.history[:bad], map[uint64]*node{}
				c.refill(n)
				for _, n := range c.nodes {
					if !n.intact() {
						t.Fatalf("%s cannot read its log", n.addr)
					}
				}
			})
		}
	}
}

func (n *node) Replay(_ Identity, index uint64, data []byte) (func(uint64, uint64, []byte) error, func() []byte, error) {
	var sum uint32
	if len(data) > 0 {
		sum = binary.BigEndian.Uint32(data)
	}
	apply := func(next, term uint64, data []byte) error {
		if index++; next != index {
			n.c.broken("%s replays entry %d in place of %d", n.addr, next, index)
		}
		sum = chain(sum, term, data)
		return nil
	}
	return apply, func() []byte { return binary.BigEndian.AppendUint32(nil, sum) }, nil
}

// Only the reader keeps the log, which so begins just before what it awaits. A replica is replaced meanwhile.
func TestP1ASurvivorGoesBackThoughRetentionFollowsItsReader(t *testing.T) {
	testkit.Slow(t)
	for _, short := range []bool{false, true} {
		t.Run(fmt.Sprint("short of space ", short), func(t *testing.T) {
			c := newCluster(t, 1, 3)
			leader, n, other := c.roles()
			if short {
				n.reserve = math.MaxInt64 / 8
			}
			var awaited uint64
			for second := range 60 {
				if awaited = c.committed() - min(c.committed(), 1500); second == 5 {
					other.kill()
					other.wipe()
					other.start()
				}
				for _, n := range c.nodes {
					n.awaits, n.keeps = new(awaited), new(awaited)
				}
				c.runFor(time.Second)
			}
			leader.kill()
			other.kill()
			bad := awaited + 5
			if first := n.Log().FirstIndex(); first <= n.members.Index || first > awaited || n.upkeep.Short(n.upkeep.Space()) != short {
				t.Fatalf("the log begins at %d, with a reader at %d and a change of members at %d; %d bytes are free", first, awaited, n.members.Index, n.upkeep.Space())
			}
			n.findsRot(bad)
			for slot, at := range n.upkeep.Origins.Anchors {
				if got := testkit.Must(n.dir.ReadAnchor(slot)).Members; at == n.upkeep.Origins.Origin() && fmt.Sprint(got) != fmt.Sprint(n.members) {
					t.Errorf("the anchor has the members %+v, want %+v", got, n.members)
				}
			}
			if n.reserve = 0; n.recovers() != bad-1 {
				t.Fatalf("it keeps %d entries, with damage at %d", n.state.Joined, bad)
			}
			c.refill(n)
		})
	}
}

// The reader stands still, from before the copy until the disaster.
func TestP1ASurvivorThatCopiedTheLogGoesBackToItsPeersAnchor(t *testing.T) {
	testkit.Slow(t)
	c := newCluster(t, 1, 3)
	leader, n, other := c.roles()
	c.runFor(20 * time.Second)
	awaited := c.committed()
	for _, n := range c.nodes {
		n.awaits, n.keeps = new(awaited), new(awaited)
	}
	c.runFor(15 * time.Second)
	n.kill()
	n.wipe()
	n.start()
	c.converge()
	c.runFor(10 * time.Second)
	leader.kill()
	other.kill()
	if first := n.Log().FirstIndex(); first == 1 || first > awaited {
		t.Fatalf("the log begins at %d, with a reader at %d", first, awaited)
	}
	bad := awaited + 5
	if n.findsRot(bad); n.recovers() != bad-1 {
		t.Fatalf("it keeps %d entries, with damage at %d", n.state.Joined, bad)
	}
	c.refill(n)
}

func TestASurvivorsDamageThatNobodyAwaitsStopsNoReaderOrCopy(t *testing.T) {
	c, n, awaited := survives(t, 0)
	bad, applied := awaited-20, n.applied.Index
	n.findsRot(bad)
	if kept := n.recovers(); kept < applied {
		t.Fatalf("it keeps %d entries of %d", kept, applied)
	}
	c.refill(n)
	for _, other := range c.nodes {
		if from := max(other.View().ReadableFrom, other.Log().FirstIndex()); from != bad+1 || other != n && !other.intact() {
			t.Errorf("%s can be read from entry %d, with damage at %d", other.addr, from, bad)
		}
	}
}

// The entry has been applied and nobody awaits it, but a restart from the last checkpoint would need it.
func TestASurvivorLeadsThoughItsLastCheckpointIsBeforeDamageThatNobodyAwaits(t *testing.T) {
	testkit.Slow(t)
	for _, known := range []bool{true, false} {
		c := newCluster(t, 1, 3)
		c.runFor(2 * upkeep.CheckpointEvery)
		leader, n, other := c.roles()
		c.until("a checkpoint that is done", func() bool { return !n.upkeep.Checkpoints.Saving && !n.upkeep.Checkpoints.Due() })
		n.upkeep.Checkpoints.Timer, n.upkeep.Damage.ScrubTimer = chore.After(n.now, time.Hour), chore.After(n.now, time.Hour)
		c.until("more entries", func() bool { return n.applied.Index > n.upkeep.Checkpoints.Index()+20 })
		leader.kill()
		other.kill()
		bad, applied := n.upkeep.Checkpoints.Index()+5, n.applied.Index
		n.awaits = new(bad + 1)
		if known {
			n.findsRot(bad)
		} else {
			n.rots(bad)
			c.runFor(2 * upkeep.DamageSettles)
		}
		if kept := n.recovers(); kept < applied {
			t.Fatalf("it keeps %d entries of %d", kept, applied)
		}
		c.until("a leader", func() bool { return n.leading })
		c.refill(n)
	}
}

func TestP4ALoneReplicaThatDiesAsItGoesBackNeverLeadsItsEarlierLife(t *testing.T) {
	testkit.Slow(t)
	for calls := 1; ; calls++ {
		c := newCluster(t, 1, 1)
		n := c.nodes[0]
		c.until("a checkpoint", func() bool { return n.upkeep.Checkpoints.Index() > 20 })
		n.findsRot(10)
		life, committed, left := n.state.Charter.Life, n.durable, calls
		n.apart = true
		n.disk.SetHook(func(memdisk.Op, string) error {
			if left--; left < 0 {
				return seglog.ErrFailed
			}
			return nil
		})
		if err := n.Recover(n.now.Wall); cell.CodeOf(err) != "" {
			t.Fatal(err)
		}
		c.until("a death or a new life", func() bool { return n.Core == nil || n.change == nil })
		finished := n.Core != nil
		n.reboot()
		n.start()
		c.runFor(3 * time.Second)
		if n.leading && n.state.Charter.Life == life && n.last.Index < committed {
			t.Fatalf("after %d calls it leads with %d of %d entries", calls, n.last.Index, committed)
		}
		if finished {
			return
		}
	}
}

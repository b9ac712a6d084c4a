package consensus

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// survives leaves one replica of a cell whose reader has kept 600 entries behind, and returns the first that it awaits.
func survives(t *testing.T, retain uint64) (c *cluster, n *node, awaited uint64) {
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
	if n.checkpointed < awaited+50 || (n.Log().FirstIndex() > 1) != (retain > 0) {
		t.Fatalf("the log begins at %d, with a checkpoint at %d and a reader at %d", n.Log().FirstIndex(), n.checkpointed, awaited)
	}
	return c, n, awaited
}

func (n *node) findsRot(index uint64) {
	n.rots(index)
	n.Damaged(&seglog.DamageError{From: index, To: index})
	n.c.runFor(2 * damageSettles)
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

// A replica that has just been upgraded has no anchors, and retention has taken the beginning of its log.
func TestP1ASurvivorWithNoAnchorGetsPastDamageThatIsAwaited(t *testing.T) {
	c, n, awaited := survives(t, 2000)
	c.must(n.files.remove(anchorName))
	n.reboot()
	n.start()
	c.runFor(time.Second)
	bad := awaited + 5
	if first := n.Log().FirstIndex(); first > bad {
		t.Fatalf("the log begins at %d, after the damage at %d", first, bad)
	}
	n.findsRot(bad)
	var wrong error
	if kept := n.recovers(); kept >= bad && !n.intact() {
		wrong = fmt.Errorf("it keeps %d entries, so no host sends entry %d again, which it cannot read and a reader awaits", kept, bad)
	}
	testkit.KnownBug(t, 124, wrong)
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

func TestP4ALoneReplicaThatDiesAsItGoesBackNeverLeadsItsEarlierLife(t *testing.T) {
	for calls := 1; ; calls++ {
		c := newCluster(t, 1, 1)
		n := c.nodes[0]
		c.until("a checkpoint", func() bool { return n.checkpointed > 20 })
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

package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// survivesLostSegment leaves one replica whose reader awaits the last entry of a lost segment, which also has an anchor.
func survivesLostSegment(t *testing.T) (c *cluster, n *node, anchor uint64, holder seglog.Segment) {
	testkit.Slow(t)
	c = newCluster(t, 1, 3)
	leader, n, other := c.roles()
	await := func(index uint64) {
		for _, n := range c.nodes {
			n.awaits, n.keeps = new(index), new(index)
		}
	}
	c.runFor(2 * upkeep.CheckpointEvery)
	for range 20 {
		anchor = max(n.upkeep.Origins.Anchors[0].Index, n.upkeep.Origins.Anchors[1].Index)
		if holder, _ = n.Log().Holder(anchor); 1 < holder.First && holder.First < anchor && anchor+2 < holder.Last {
			break
		}
		await(anchor + 1)
		c.runFor(2 * upkeep.CheckpointEvery)
	}
	await(holder.Last)
	c.runFor(2 * upkeep.CheckpointEvery)
	leader.kill()
	other.kill()
	if first := n.Log().FirstIndex(); first == 1 || first != holder.First || min(n.upkeep.Origins.Anchors[0].Index, n.upkeep.Origins.Anchors[1].Index) != anchor {
		t.Fatalf("the log begins at %d, with the anchors %v and a reader at the end of %+v", first, n.upkeep.Origins.Anchors, holder)
	}
	n.reboot()
	testkit.OK(n.disk.Remove(fmt.Sprintf("/data/log/%016x-%08x.seg", holder.First, holder.ID)))
	n.start()
	return c, n, anchor, holder
}

// awaitsAsOf is for a state that has gone back, and with it the position of its reader.
func (c *cluster) awaitsAsOf(index uint64) {
	for _, n := range c.nodes {
		n.awaits, n.keeps = new(index-1), new(index-1)
	}
}

// refillFrom checks that readers and copies of a recovered cell begin at an entry, also after a restart.
func (c *cluster) refillFrom(survivor *node, first uint64) {
	c.Helper()
	survivor.reboot()
	survivor.start()
	c.refill(survivor)
	for _, n := range c.nodes {
		if from := max(n.View().ReadableFrom, n.Log().FirstIndex()); from != first || n != survivor && !n.intact() {
			c.Errorf("%s can be read from entry %d, want %d", n.addr, from, first)
		}
	}
}

func TestP1ASurvivorGoesBackToAnAnchorInsideADamagedSegment(t *testing.T) {
	for _, found := range []string{"by the scrub", "by the reader", "after the recovery"} {
		t.Run(found, func(t *testing.T) {
			c, n, anchor, holder := survivesLostSegment(t)
			switch found {
			case "by the reader":
				n.Damaged(&seglog.DamageError{From: holder.Last, To: holder.Last})
			case "after the recovery":
				n.upkeep.Damage.ScrubTimer = chore.After(n.now, time.Hour)
				if kept := n.recovers(); kept < holder.Last {
					t.Fatalf("it has met the damage, and keeps %d entries", kept)
				}
				fallthrough
			default:
				c.until("the scrub", func() bool { return n.upkeep.Damage.Has(holder.Last) })
			}
			if kept := n.recovers(); kept != anchor {
				t.Fatalf("it keeps %d entries, with an anchor at %d and damage in %+v", kept, anchor, holder)
			}
			c.awaitsAsOf(anchor)
			c.refillFrom(n, anchor+1)
		})
	}
}

func TestP1ASurvivorThatDiesAsItGoesBackIntoADamagedSegmentGetsPastIt(t *testing.T) {
	c, n, anchor, holder := survivesLostSegment(t)
	c.until("the scrub", func() bool { return n.upkeep.Damage.Has(holder.Last) })
	life, wentBack := n.state.Charter.Life, false
	n.apart = true
	n.recoversApart()
	n.disk.SetHook(func(_ memdisk.Op, path string) error {
		if wentBack = wentBack || path == "/data/checkpoint.b" && n.change != nil; wentBack && path != "/data/checkpoint.b" {
			return seglog.ErrFailed
		}
		return nil
	})
	c.until("a death", func() bool { return n.Core == nil })
	c.awaitsAsOf(anchor)
	n.apart = false
	n.reboot()
	n.start()
	if c.runFor(time.Second); n.state.Charter.Life != life || n.restored.Index != anchor {
		t.Fatalf("it did not die between going back to %d and beginning a life: its checkpoint is at %d", anchor, n.restored.Index)
	}
	if kept := n.recovers(); kept != anchor {
		t.Fatalf("it keeps %d entries, with an anchor at %d", kept, anchor)
	}
	c.refillFrom(n, anchor+1)
}

// The anchor's own reader had yet to pass the first of two damaged entries.
func TestP1GoingBackDoesNotMakeEarlierDamageAwaitedAgain(t *testing.T) {
	c, n, awaited := survives(t, 2000)
	passed, bad := min(n.upkeep.Origins.Anchors[0].Index, n.upkeep.Origins.Anchors[1].Index)-1, awaited+5
	if slices.Contains(n.upkeep.Origins.Anchors[:], datadir.Position{}) || passed <= n.Log().FirstIndex() || passed >= awaited {
		t.Fatalf("the log begins at %d, with the anchors %v and a reader at %d", n.Log().FirstIndex(), n.upkeep.Origins.Anchors, awaited)
	}
	n.findsRot(passed)
	if n.findsRot(bad); n.recovers() != bad-1 {
		t.Fatalf("it keeps %d entries, with damage at %d", n.state.Joined, bad)
	}
	c.awaitsAsOf(passed)
	c.refillFrom(n, passed+1)
}

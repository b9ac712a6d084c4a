package consensus

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/upkeep"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

func TestALargeCheckpointWaitsWhileTheLogHardlyGrowsButNotForEver(t *testing.T) {
	for name, want := range map[string]struct {
		padding  int
		maxBytes int64
		every    time.Duration
	}{
		"small":                  {every: upkeep.CheckpointEvery},
		"large":                  {padding: upkeep.UsualCheckpoint / 2, every: upkeep.IdleCheckpoints * upkeep.CheckpointEvery},
		"large, and little room": {padding: upkeep.UsualCheckpoint / 2, maxBytes: upkeep.LowSpace, every: upkeep.CheckpointEvery},
	} {
		c := newCluster(t, 1, 1)
		n := c.nodes[0]
		n.kill()
		n.padding, n.maxBytes = want.padding, want.maxBytes
		n.start()
		gap := func() time.Duration {
			was, began := n.upkeep.Checkpoints.Index(), c.now
			c.reaches(2*want.every, func() bool { return n.upkeep.Checkpoints.Index() > was })
			return c.now - began
		}
		gap()
		gap() // by now it knows their size
		if got := gap(); (got - want.every).Abs() > time.Second {
			t.Errorf("%s: one is saved after %v, want %v", name, got, want.every)
		}
	}
}

func TestACellThatRestartsWithEveryDiskFullFreesWhatNoEntryPins(t *testing.T) {
	for _, size := range []int{1, 3} {
		c := newCluster(t, 1, size)
		c.runFor(23 * time.Second)
		old := c.committed() / 2
		for _, n := range c.nodes {
			n.kill()
			n.disk.SetHook(func(op memdisk.Op, path string) error {
				if op == memdisk.OpWrite && strings.HasSuffix(path, ".seg") && n.Core != nil && n.Log().FirstIndex() < old/2 {
					return syscall.ENOSPC
				}
				return nil
			})
		}
		c.pinned = 1
		for _, n := range c.nodes {
			n.start()
			n.keeps = &old
		}
		c.runFor(10 * time.Second)
		for _, n := range c.nodes {
			if first := n.Log().FirstIndex(); first > 1 {
				t.Fatalf("%s has dropped entries up to %d, which one that it has yet to apply pins", n.addr, first)
			}
		}
		c.pinned = 0
		goal := c.committed() + 10
		c.until("the cell going on", func() bool { return c.committed() > goal })
	}
}

package consensus

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestALeaderServesWhatOnlyItsFollowersHaveSynced(t *testing.T) {
	for seed := range testkit.Seeds(uint64(20)) {
		c := newCluster(t, seed, 3)
		leader, a, b := c.roles()
		leader.diskDelay = 400 * time.Millisecond
		c.until("entries applied ahead of the log", func() bool { return leader.index > leader.Log().LastIndex()+10 })
		index := leader.View().Status.AppliedIndex
		if index != leader.index || a.durable < index || b.durable < index {
			t.Fatalf("seed %d: %d is applied and %d shown, and the followers have synced %d and %d", seed, leader.index, index, a.durable, b.durable)
		}
		entries, err := leader.Read(index, index+1, 1, seglog.Unpacked.Entry)
		if err != nil || chain(c.history[index-1], entries[0].Term, entries[0].Data) != c.history[index] {
			t.Fatalf("seed %d: entry %d reads as %v, %v", seed, index, entries, err)
		}

		// It goes on saving checkpoints, and none is ahead of its log.
		saved := leader.upkeep.Checkpoints.Index()
		c.until("a checkpoint", func() bool { return leader.upkeep.Checkpoints.Index() > saved })
		leader.reboot()
		leader.diskDelay = 0
		leader.start()
		if leader.restored.Index > leader.durable {
			t.Fatalf("seed %d: the checkpoint is at %d, and the log ends at %d", seed, leader.restored.Index, leader.durable)
		}
		c.converge()
	}
}

func TestALeaderWithOneFollowerWaitsForItsOwnDisk(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, a, _ := c.roles()
	a.kill()
	c.runFor(100 * time.Millisecond)
	leader.diskDelay = 400 * time.Millisecond
	goal := leader.index + 20
	c.until("more entries", func() bool {
		if leader.index > leader.durable {
			t.Fatalf("entry %d is applied, and synced on one replica only", leader.index)
		}
		return leader.index > goal
	})
}

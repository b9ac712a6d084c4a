package consensus

import (
	"testing"
	"time"
)

func TestALargeCheckpointWaitsWhileTheLogHardlyGrowsButNotForEver(t *testing.T) {
	for name, want := range map[string]struct {
		padding  int
		maxBytes int64
		every    time.Duration
	}{
		"small":                  {every: checkpointEvery},
		"large":                  {padding: usualCheckpoint / 2, every: idleCheckpoints * checkpointEvery},
		"large, and little room": {padding: usualCheckpoint / 2, maxBytes: lowSpace, every: checkpointEvery},
	} {
		c := newCluster(t, 1, 1)
		n := c.nodes[0]
		n.kill()
		n.padding, n.maxBytes = want.padding, want.maxBytes
		n.start()
		gap := func() time.Duration {
			was, began := n.checkpointed, c.now
			c.reaches(2*want.every, func() bool { return n.checkpointed > was })
			return c.now - began
		}
		gap()
		gap() // by now it knows their size
		if got := gap(); (got - want.every).Abs() > time.Second {
			t.Errorf("%s: one is saved after %v, want %v", name, got, want.every)
		}
	}
}

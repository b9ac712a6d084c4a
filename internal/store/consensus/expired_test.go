package consensus

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

func TestDamagePastRetentionThatNoPeerMendsHasExpired(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.runFor(8 * time.Second)
	leader, n, other := c.roles()
	leader.kill()
	other.kill()
	first := n.Log().FirstIndex()
	n.Damaged(&seglog.DamageError{From: first + 1, To: first + 1})
	c.runFor(2 * repairPatience)
	if from := n.View().ReadableFrom; from != 0 {
		t.Fatalf("entries before %d have expired, though retention keeps them all", from)
	}
	c.retain = n.applied.Index - first - 5 // too few to drop a segment
	c.runFor(2 * time.Second)
	if from := n.View().ReadableFrom; from != first+2 || n.Log().FirstIndex() != first {
		t.Fatalf("the log begins at %d and is readable from %d, with damage at %d", n.Log().FirstIndex(), from, first+1)
	}
}

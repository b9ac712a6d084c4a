package consensus

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

func TestDamagePastRetentionThatNoPeerMendsHasExpired(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.runFor(8 * time.Second)
	leader, n, other := c.roles()
	leader.kill()
	other.kill()
	first := n.Log().FirstIndex()
	entries, err := n.Log().Read(first+1, first+2, 1)
	c.must(err)
	path := fmt.Sprintf("/data/log/%016x-%08x.seg", first, n.Log().Segments()[0].ID)
	segment, err := disk.ReadFile(n.disk, path)
	c.must(err)
	n.disk.FlipBitAt(path, int64(bytes.Index(segment, entries[0].Data)))
	n.Damaged(&seglog.DamageError{From: first + 1, To: first + 1})
	c.runFor(2 * upkeep.RepairPatience)
	if from := n.View().ReadableFrom; from != 0 {
		t.Fatalf("entries before %d have expired, though retention keeps them all", from)
	}
	c.retain = n.applied.Index - first - 5 // too few to drop a segment
	c.runFor(2 * time.Second)
	if from := n.View().ReadableFrom; from != first+2 || n.Log().FirstIndex() != first {
		t.Fatalf("the log begins at %d and is readable from %d, with damage at %d", n.Log().FirstIndex(), from, first+1)
	}
}

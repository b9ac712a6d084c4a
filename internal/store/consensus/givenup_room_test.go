package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// cramped returns a survivor with no room for what follows its damage, once it has refused to recover.
func cramped(t *testing.T) (c *cluster, n *node, bad uint64, readable []uint64) {
	c, n, awaited := survives(t, 2000)
	bad = awaited + 5
	readable = n.appsEntries(bad + 1)
	n.salvages = true
	n.findsRot(bad)
	n.cfg.MaxBytes = n.Log().Bytes() + 100
	c.runFor(3 * time.Second)
	last := n.Log().LastIndex()
	var err error
	c.until("an answer", func() bool {
		err = n.Recover(n.now.Wall)
		return cell.CodeOf(err) != cell.Unavailable
	})
	c.runFor(time.Second)
	if cell.CodeOf(err) != cell.Conflict || !strings.Contains(err.Error(), "needs 1 MiB free") || n.Log().LastIndex() != last {
		t.Fatalf("the recovery gives %v, and leaves %d of %d entries", err, n.Log().LastIndex(), last)
	}
	return c, n, bad, readable
}

func TestP1ASurvivorWithNoRoomKeepsItsEventsUntilItHasSome(t *testing.T) {
	testkit.Slow(t)
	c, n, bad, want := cramped(t)
	n.cfg.MaxBytes = 0
	c.runFor(3 * time.Second)
	n.recovers()
	c.until("the salvage", func() bool { return n.salvageEnded && !n.givenUp.HasParts() })
	got := slices.DeleteFunc(n.salvaged, func(index uint64) bool { return index < bad }) // those are in the log too
	if len(got) < len(want) || !slices.Equal(got[:len(want)], want) {
		t.Errorf("it salvages %v, want %v", got, want)
	}
}

func TestASurvivorWithNoRoomCanBeForced(t *testing.T) {
	testkit.Slow(t)
	_, n, bad, _ := cramped(t)
	if kept := n.recoversBy(n.ForceRecover); kept != bad-1 {
		t.Errorf("it keeps %d entries, with damage at %d", kept, bad)
	}
}

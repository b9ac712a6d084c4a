package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// lookUp finds the earlier state in the cluster's history, once it has twice been given the entries since.
type lookUp struct {
	c             *cluster
	from, last    uint64
	later         uint32
	passes, taken int
}

func (n *node) Unwind(_ Identity, index uint64, later []byte) (Unwinding, error) {
	if !n.unwinds {
		return nil, errors.ErrUnsupported
	}
	return &lookUp{c: n.c, from: index, last: index, later: binary.BigEndian.Uint32(later)}, nil
}

func (l *lookUp) Take(index, term uint64, data []byte) error {
	if index <= l.last || chain(l.c.history[index-1], term, data) != l.c.history[index] {
		l.c.broken("entry %d is given after %d, or is not the committed one", index, l.last)
	}
	l.last, l.taken = index, l.taken+1
	return nil
}

func (l *lookUp) EndPass() ([]byte, error) {
	const raftsOwn = 10
	if to := slices.Index(l.c.history, l.later); int(l.last) > to || l.taken+raftsOwn < to-int(l.from) {
		l.c.broken("a pass from %d has had %d entries, up to %d", l.from, l.taken, l.last)
	}
	if l.passes, l.last, l.taken = l.passes+1, l.from, 0; l.passes < 2 {
		return nil, nil
	}
	return binary.BigEndian.AppendUint32(nil, l.c.history[l.from]), nil
}

// upgrade restarts a replica with no anchors.
func (n *node) upgrade() {
	n.removeAnchors()
	n.unwinds = true
	n.reboot()
	n.start()
}

// A replica that has just been upgraded has no anchors, and retention has taken the beginning of its log.
func TestP1ASurvivorWithNoAnchorGetsPastDamageThatIsAwaited(t *testing.T) {
	c, n, awaited := survives(t, 2000)
	n.upgrade()
	c.runFor(time.Second)
	bad := awaited + 5
	if first := n.Log().FirstIndex(); first > bad {
		t.Fatalf("the log begins at %d, after the damage at %d", first, bad)
	}
	n.findsRot(bad)
	if kept := n.recovers(); kept != bad-1 {
		t.Fatalf("it keeps %d entries, with damage at %d", kept, bad)
	}
	c.refill(n)
}

// The entry is damaged before the upgrade, and the other disks are gone before they have repaired it.
// No earlier state can be worked out, so this is a limit: nothing awaited is skipped, and the stall is named.
func TestP1ASurvivorThatNeverHadAnAnchorNamesTheDamageThatIsAwaited(t *testing.T) {
	c, n, awaited := survives(t, 2000)
	bad := awaited + 5
	n.rots(bad)
	n.upgrade()
	c.runFor(2 * upkeep.DamageSettles)
	if !n.upkeep.Damage.Has(bad) {
		t.Fatalf("it has not met the damage at %d", bad)
	}
	if kept := n.recovers(); kept < bad {
		t.Fatalf("with no anchor it went back to entry %d", kept)
	}
	c.runFor(2 * upkeep.DamageSettles)
	stall := n.View().Status.Detail
	if !strings.Contains(stall, fmt.Sprintf("entries %d to", bad)) || !strings.Contains(stall, "cell recover --from") || n.Log().FirstIndex() > awaited {
		t.Fatalf("with damage at %d, its log begins at %d, and it says %q", bad, n.Log().FirstIndex(), stall)
	}
}

// A replica has been replaced since what is awaited, and an entry must be repaired. Then the reader moves on, and retention follows.
func TestP1AnAnchorThatWasWorkedOutIsAdvancedPastAChangeOfMembers(t *testing.T) {
	testkit.Slow(t)
	c := newCluster(t, 1, 3)
	leader, n, other := c.roles()
	await := func(index uint64) {
		for _, n := range c.nodes {
			n.awaits, n.keeps = new(index), new(index)
		}
		c.runFor(10 * time.Second)
	}
	c.runFor(20 * time.Second)
	first := c.committed()
	await(first)
	other.kill()
	other.wipe()
	other.start()
	c.converge()
	second := c.committed() + 300
	c.until("more entries", func() bool { return c.committed() > second+300 })

	n.rots(first + 5)
	for _, each := range []*node{leader, other, n} {
		each.removeAnchors()
		each.kill()
	}
	for _, each := range c.nodes {
		each.unwinds = each == n
		each.start()
	}
	c.converge()
	c.runFor(10 * time.Second)
	await(second)
	if begins := n.Log().FirstIndex(); begins <= n.members.Index {
		t.Fatalf("the log begins at %d, and the members changed at %d", begins, n.members.Index)
	}
	leader.kill()
	other.kill()
	bad := second + 5
	if n.findsRot(bad); n.recovers() != bad-1 {
		t.Fatalf("it keeps %d entries, with damage at %d", n.state.Joined, bad)
	}
	c.refill(n)
}

// The new life's entries follow from the state that it began with. One that was worked out has yet to become the same.
func TestP1ARecoveryFromAnotherAnchorDropsOneThatWasWorkedOutFromLaterEntries(t *testing.T) {
	c, n, awaited := survives(t, 2000)
	newer := max(n.upkeep.Origins.Anchors[0].Index, n.upkeep.Origins.Anchors[1].Index)
	if newer < awaited || newer+5 > n.upkeep.Checkpoints.Index() {
		t.Fatalf("the newer anchor is at %d, with a reader at %d and a checkpoint at %d", newer, awaited, n.upkeep.Checkpoints.Index())
	}
	older := slices.IndexFunc(n.upkeep.Origins.Anchors[:], func(at datadir.Position) bool { return at.Index != newer })
	c.must(n.disk.Remove(filepath.Join(n.dir.Path(), anchorFiles[older])))
	n.kill()
	n.unwinds = true
	n.start()
	c.until("an anchor that is worked out", func() bool { return n.upkeep.Origins.Anchors[older].Index == awaited-1 })
	n.unwinds = false
	bad := newer + 2
	if n.findsRot(bad); n.recovers() != bad-1 {
		t.Fatalf("it keeps %d entries, with damage at %d", n.state.Joined, bad)
	}
	if n.upkeep.Origins.Anchors[older].Index == awaited-1 {
		t.Fatalf("it went back to entry %d, and still has the anchor that was worked out from later ones", newer)
	}
}

var anchorFiles = []string{"anchor.a", "anchor.b"}

func (n *node) removeAnchors() {
	for _, name := range anchorFiles {
		if err := n.disk.Remove(filepath.Join(n.dir.Path(), name)); !errors.Is(err, fs.ErrNotExist) {
			n.c.must(err)
		}
	}
	n.c.must(n.disk.SyncDir(n.dir.Path()))
}

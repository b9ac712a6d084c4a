package consensus

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/chore"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// takesParts reports whether the salvage needs its last entry.
func (n *node) takesParts(parts Salvage) bool {
	for !n.salvageEnded {
		part, more := parts.Next()
		switch {
		case !more:
			if n.keepsParts {
				parts.Keep()
			} else {
				parts.Done()
			}
			n.salvageEnded, n.nextProposal = true, 0
			return true
		case part == nil:
			return false
		case len(part) > 0:
			n.salvaged = append(n.salvaged, binary.BigEndian.Uint64(part))
		}
	}
	return false
}

func (n *node) appsEntries(from uint64) (all []uint64) {
	for index := from; index <= n.applied.Index; index++ {
		if datadir.IsApps(testkit.Must(n.Log().Read(index, index+1, 1))[0]) {
			all = append(all, index)
		}
	}
	return all
}

func TestP1NoReplicaJoinsUntilTheEntriesAfterTheDamageAreSalvaged(t *testing.T) {
	c, n, awaited := survives(t, 2000)
	bad := awaited + 5
	want := n.appsEntries(bad + 1)
	n.salvages = true
	n.findsRot(bad)
	n.recovers()
	n.diskDelay = 20 * time.Millisecond
	for _, other := range c.nodes {
		if other != n {
			other.wipe()
			other.start()
		}
	}
	c.until("the salvage", func() bool {
		if !n.salvageEnded && len(n.members.Members) > 1 {
			t.Fatal("a replica joins, and could take the lead without the parts")
		}
		return n.salvageEnded
	})
	c.converge()
	if len(n.salvaged) < len(want) || !slices.Equal(n.salvaged[:len(want)], want) {
		t.Errorf("it salvages %v, want %v", n.salvaged, want)
	}
	if names := testkit.Must(n.dir.PartNames()); len(names) > 0 {
		t.Errorf("%d parts are left", len(names))
	}
}

func TestP1ASurvivorKeepsItsPartsAndTheLeadUntilTheyAreNotNeeded(t *testing.T) {
	c, n, awaited := survives(t, 2000)
	want := n.appsEntries(awaited + 6)
	n.salvages, n.keepsParts = true, true
	n.findsRot(awaited + 5)
	n.recovers()
	for _, other := range c.nodes {
		if other != n {
			other.wipe()
			other.start()
		}
	}
	c.until("three voters", func() bool { return len(n.members.Voters) == 3 })
	c.converge()
	n.reboot()
	c.until("another leader", func() bool {
		return slices.ContainsFunc(c.nodes, func(other *node) bool { return other.Core != nil && other.leading })
	})
	n.salvaged, n.salvageEnded, n.keepsParts = nil, false, false
	n.start()
	c.until("another pass", func() bool { return n.salvageEnded && !n.givenUp.HasParts() })
	if len(n.salvaged) < len(want) || !slices.Equal(n.salvaged[:len(want)], want) {
		t.Errorf("it salvages %v, want %v", n.salvaged, want)
	}
}

// One entry of the new life is damaged, with no peer to repair it.
func TestASurvivorIsGivenAllTheReadableEntriesSinceItsRecovery(t *testing.T) {
	c, n, awaited := survives(t, 0)
	n.salvages, n.keepsParts = true, true
	n.findsRot(awaited + 5)
	kept := n.recovers()
	c.until("entries of the new life", func() bool { return n.givenUp.Keeping() && n.applied.Index > kept+50 })
	c.idle = true
	c.runFor(time.Second)
	want := n.appsEntries(kept + 1)
	n.rots(want[10])
	want = slices.Delete(want, 10, 11)

	var got []uint64
	var from uint64
	c.until("the end of the log", func() bool {
		entries, next := n.givenUp.SalvageIf(true).Since(from)
		for _, e := range entries {
			got = append(got, binary.BigEndian.Uint64(e.Data))
		}
		from = max(from, next)
		return from > n.applied.Index
	})
	if !slices.Equal(got, want) {
		t.Errorf("it is given %v, want %v", got, want)
	}
}

// The disk fails at each call in turn, and the recovery is given again if it had not begun.
func TestP1ASurvivorThatDiesAsItGoesBackSalvagesAllTheSame(t *testing.T) {
	testkit.Slow(t)
	for calls := 1; ; calls += 3 {
		c := newCluster(t, 1, 1)
		n := c.nodes[0]
		c.until("a checkpoint", func() bool { return n.upkeep.Checkpoints.Index() > 20 })
		c.idle = true
		c.runFor(time.Second)
		bad := n.upkeep.Checkpoints.Index() - 5
		c.idle, n.nextProposal = false, chore.Timer(time.Hour)
		want, life, left := n.appsEntries(bad+1), n.state.Charter.Life, calls
		n.findsRot(bad)
		n.apart, n.salvages = true, true
		n.disk.SetHook(func(memdisk.Op, string) error {
			if left--; left < 0 {
				return seglog.ErrFailed
			}
			return nil
		})
		c.must(n.Recover(n.now.Wall))
		c.until("a death or a new life", func() bool { return n.Core == nil || n.change == nil })
		finished := left >= 0
		n.reboot()
		n.salvaged = nil
		n.start()
		c.runFor(3 * time.Second)
		if n.state.Charter.Life == life {
			if n.last.Index >= bad {
				n.Damaged(&seglog.DamageError{From: bad, To: bad})
				c.runFor(2 * upkeep.DamageSettles)
			}
			n.recoversApart()
		}
		c.until("the salvage", func() bool { return n.salvageEnded && !n.givenUp.HasParts() })
		if !slices.Equal(n.salvaged, want) {
			t.Fatalf("after %d calls it salvages %v, want %v", calls, n.salvaged, want)
		}
		if finished {
			return
		}
	}
}

func (n *node) recoversApart() {
	n.c.until("a recovery", func() bool {
		err := n.Recover(n.now.Wall)
		if cell.CodeOf(err) != cell.Unavailable {
			n.c.must(err)
		}
		return err == nil
	})
}

// The scrub has found only the later of two damaged entries. The other is there already, or comes as the log is cut.
func TestP1ASurvivorSalvagesAllThatFollowsTwoDamagedEntries(t *testing.T) {
	for _, late := range []bool{false, true} {
		c, n, awaited := survives(t, 2000)
		first, second := awaited+5, awaited+15
		want := slices.DeleteFunc(n.appsEntries(first+1), func(index uint64) bool { return index == second })
		n.salvages = true
		if !late {
			n.rots(first)
		}
		if n.findsRot(second); late {
			n.rots(first)
		}
		n.recovers()
		if c.runFor(3 * upkeep.DamageSettles); late {
			n.recovers()
		}
		c.until("the salvage", func() bool { return n.salvageEnded && !n.givenUp.HasParts() })
		got := slices.DeleteFunc(n.salvaged, func(index uint64) bool { return index < first }) // those are in the log too
		if len(got) < len(want) || !slices.Equal(got[:len(want)], want) {
			t.Errorf("late %t: it salvages %v, want %v", late, got, want)
		}
	}
}

// Retention has dropped the entries after the old anchor, and its job has yet to report the new one.
func TestP1ARecoveryWaitsForAnAnchorThatIsBeingAdvanced(t *testing.T) {
	_, n, awaited := survives(t, 2000)
	n.findsRot(awaited + 5)
	advanced := n.upkeep.Origins.Anchors
	n.upkeep.Origins.Anchors, n.upkeep.Origins.Advancing = upkeep.Anchors{}, true
	if err := n.Recover(n.now.Wall); cell.CodeOf(err) != cell.Unavailable {
		t.Fatalf("the recovery gives %v, and keeps the damage", err)
	}
	n.upkeep.Origins.Anchors, n.upkeep.Origins.Advancing = advanced, false
	if kept := n.recovers(); kept != awaited+4 {
		t.Fatalf("it keeps %d entries, with damage at %d", kept, awaited+5)
	}
}

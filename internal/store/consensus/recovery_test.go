package consensus

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (n *node) Confirmed() bool { return !n.unconfirmedLife }

func (n *node) Confirms(data []byte) bool { return binary.BigEndian.Uint64(data) == n.confirmedAt }

func (*node) DefinedFrom(index uint64) uint64 { return index }

// GiveUp saves each entry's first index as a part.
func (n *node) GiveUp([]byte) func(iter.Seq[CutEntry], func([]byte) bool) []byte {
	applied := n.index
	return func(entries iter.Seq[CutEntry], save func([]byte) bool) []byte {
		count, saving := 0, true
		for e := range entries {
			if e.Data != nil && !e.Applied {
				count++
			}
			saving = saving && (e.Data == nil || !n.salvages || save(e.Data[:8]))
		}
		return fmt.Append(nil, count, applied)
	}
}

// noted reads the note that the replica keeps from GiveUp.
func (n *node) noted() (unapplied, applied uint64) {
	_, _ = fmt.Sscan(string(n.givenUp.Note()), &unapplied, &applied)
	return unapplied, applied
}

// recovers recovers from a replica, and returns how many entries it keeps. All that it then applies
// is checked against those.
func (n *node) recovers() uint64 {
	n.c.Helper()
	return n.recoversBy(n.Recover)
}

func (n *node) recoversBy(begin func(event.Time) error) uint64 {
	n.c.Helper()
	n.c.until("a recovery", func() bool {
		err := begin(n.now.Wall)
		if cell.CodeOf(err) != cell.Unavailable {
			n.c.must(err)
		}
		return err == nil
	})
	n.c.until("a new life", func() bool { return n.change == nil })
	kept := n.state.Joined
	n.c.history, n.c.leaders = n.c.history[:kept+1], map[uint64]*node{}
	return kept
}

// startsLife is recoversBy, and the new life must then serve a whole log.
func (n *node) startsLife(begin func(event.Time) error) uint64 {
	n.c.Helper()
	kept := n.recoversBy(begin)
	n.c.converge()
	if !n.intact() {
		n.c.Fatal("the new life's log cannot be read")
	}
	return kept
}

// A peer's checkpoint says that events have landed which the log lacks, so a recovery must not start from it.
func TestP1ASurvivorThatWasCopyingRecoversFromWhatItHadBefore(t *testing.T) {
	testkit.Slow(t)
	for name, s := range map[string]struct {
		wiped  bool
		retain uint64
		away   time.Duration
	}{
		"behind the leader's log": {retain: 50, away: 15 * time.Second},
		"an empty disk":           {wiped: true, retain: 50, away: 15 * time.Second},
	} {
		for _, reboots := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				c := newCluster(t, 1, 3)
				c.retain = s.retain
				c.runFor(20 * time.Second)
				leader, survivor, b := c.roles()
				c.idle = true
				c.runFor(6 * time.Second)
				c.idle = false
				least := survivor.upkeep.Checkpoints.Index()
				if survivor.reboot(); s.wiped {
					survivor.wipe()
					least = 0
				}
				c.runFor(s.away)
				survivor.start()
				survivor.diskDelay = 10 * time.Millisecond // so that the copy takes a while
				c.until("a peer's checkpoint", func() bool { return survivor.restored.Index > survivor.last.Index })
				leader.kill()
				b.kill()
				if c.runFor(time.Second); reboots {
					survivor.reboot()
					survivor.start()
				}
				c.runFor(3 * time.Second)
				ahead := survivor.restored.Index
				if (survivor.Log().FirstIndex() > 1) != (s.retain > 0) {
					t.Fatalf("its log begins at %d", survivor.Log().FirstIndex())
				}
				begin := survivor.Recover
				if s.wiped {
					survivor.isRefusedAsCopying()
					begin = survivor.ForceRecover
				}
				if kept := survivor.startsLife(begin); kept < least || kept >= ahead {
					t.Fatalf("it keeps %d entries, having had %d, with a peer's checkpoint at %d", kept, least, ahead)
				}
			})
		}
	}
}

func (n *node) isRefusedAsCopying() {
	n.c.Helper()
	life := n.state.Charter.Life
	if err := n.Recover(n.now.Wall); cell.CodeOf(err) != cell.Conflict || !strings.Contains(err.Error(), "not finished copying") {
		n.c.Fatalf("a recovery that could keep %d of %d entries gives %v", n.upkeep.Origins.Recoverable().Index, n.c.committed(), err)
	}
	if n.c.runFor(time.Second); n.state.Charter.Life != life {
		n.c.Fatal("a refused recovery began a life")
	}
}

func TestP1AnEmptiedReplicaIsNoSurvivorUntilItHasCopiedTheLog(t *testing.T) {
	testkit.Slow(t)
	for name, reached := range map[string]func(*node) bool{
		"taken in": func(n *node) bool { return !n.blank() },
		"a part":   func(n *node) bool { return n.durable > 0 },
		"all":      func(n *node) bool { return !n.blank() && n.applied.Index > n.state.Joined },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 3)
			c.runFor(20 * time.Second)
			leader, n, other := c.roles()
			had := c.committed()
			c.alters = func(m *peermsg.Message) { // so that the log does not come in one message
				if m.Raft != nil {
					m.Raft.Entries = m.Raft.Entries[:min(len(m.Raft.Entries), 100)]
				}
			}
			n.wipe()
			n.start()
			n.diskDelay = 10 * time.Millisecond // so that the copy takes a while
			c.until(name, func() bool { return reached(n) })
			leader.kill()
			other.kill()
			c.runFor(5 * time.Second)
			if name != "all" {
				n.isRefusedAsCopying()
				n.startsLife(n.ForceRecover)
			} else if kept := n.startsLife(n.Recover); kept < had {
				t.Fatalf("it keeps %d entries of %d", kept, had)
			}
		})
	}
}

func TestTheFallbackGoesOnceTheCopyHasEnded(t *testing.T) {
	testkit.Slow(t)
	c := newCluster(t, 1, 3)
	c.retain = 50
	c.runFor(10 * time.Second)
	_, n, _ := c.roles()
	n.kill()
	c.runFor(15 * time.Second)
	n.start()
	c.until("a fallback", func() bool { return n.upkeep.Origins.Fallback.Index > 0 })
	c.runFor(15 * time.Second)
	if names, _ := n.disk.List("/data"); strings.Contains(strings.Join(names, " "), "fallback") {
		t.Fatal(names)
	}
}

func TestRecoveryWaitsToHearWhichReplicasAreUp(t *testing.T) {
	c := newCluster(t, 1, 3)
	_, n, _ := c.roles()
	n.kill()
	n.start()
	for range 600 {
		if n.Recover(n.now.Wall) == nil {
			t.Fatal("a healthy cell was recovered")
		}
		c.runFor(5 * time.Millisecond)
	}
}

func TestALifeThatServesYieldsOnlyToAConfirmedRecovery(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, stray, b := c.roles()
	c.isolate(stray)
	c.runFor(3 * time.Second)
	stray.unconfirmedLife, stray.apart = true, true
	published := stray.now.Wall
	c.must(stray.Recover(published))
	c.runFor(time.Second)
	clear(c.cut)
	for _, n := range []*node{leader, b} { // each has no leader for a while
		n.kill()
		c.runFor(3 * time.Second)
		n.start()
		goal := c.committed() + 10
		c.until("the old life going on", func() bool { return n.applied.Index > goal && n.View().Serving == nil })
	}
	if led := stray.Outlived(); led.At <= published {
		t.Fatalf("the recovery has heard only %+v", led)
	}
	stray.unconfirmedLife = false
	c.runFor(time.Second)
	leader.says("to rejoin, empty")
	b.says("to rejoin, empty")
}

// A witness knows of committed entries that no log has, so three replicas are up and none serves.
func TestACellThatStallsWithAllItsReplicasUpCanBeRecovered(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, a, b := c.roles()
	a.kill()
	first, second := leader.disk.Clone(), b.disk.Clone()
	c.runFor(8 * time.Second)
	leader.rollBack(first)
	b.rollBack(second)
	b.reboot()
	for _, n := range c.nodes {
		n.start()
	}
	c.staysLeaderless(10 * time.Second)
	survivor := leader
	for _, n := range c.nodes {
		if n.unconfirmedLife = true; survivor.last.Before(n.last) {
			survivor = n
		}
	}
	survivor.apart = true
	c.must(survivor.Recover(survivor.now.Wall))
	c.runFor(3 * time.Second)
	for _, n := range c.nodes {
		if n != survivor {
			n.says("to rejoin, empty")
		}
	}
	c.must(survivor.View().Serving)
}

// rots flips a bit in an entry.
func (n *node) rots(index uint64) {
	entries := testkit.Must(n.Log().Read(index, index+1, 1))
	for _, path := range n.disk.Paths() {
		if at := bytes.Index(testkit.Must(disk.ReadFile(n.disk, path)), entries[0].Data); at >= 0 && strings.HasSuffix(path, ".seg") {
			n.disk.FlipBitAt(path, int64(at))
			return
		}
	}
	n.c.Fatalf("no segment has entry %d", index)
}

func TestP1ARecoveryEndsTheLogBeforeDamageThatNoCheckpointCovers(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, n, other := c.roles()
	c.until("entries after a checkpoint", func() bool {
		return n.upkeep.Checkpoints.Index() > 0 && n.applied.Index > n.upkeep.Checkpoints.Index()+20
	})
	leader.kill()
	other.kill()
	bad := n.upkeep.Checkpoints.Index() + 5
	n.rots(bad)
	n.kill()
	n.start()
	if kept := n.startsLife(n.Recover); kept != bad-1 {
		t.Fatalf("it keeps %d entries, with damage at %d", kept, bad)
	}
	n.reboot()
	n.start()
	c.until("a start", func() bool { return n.change == nil })
	if unapplied, _ := n.noted(); unapplied < 10 {
		t.Fatalf("the App has a note of %d entries after the damage", unapplied)
	}
}

// outlive recovers a cell from one replica while the others are down, and returns them all.
func outlive(t *testing.T) (c *cluster, survivor *node, old []*node) {
	c = newCluster(t, 1, 3)
	a, survivor, b := c.roles()
	a.kill()
	b.kill()
	c.runFor(3 * time.Second)
	survivor.unconfirmedLife, survivor.apart = true, true
	c.must(survivor.Recover(survivor.now.Wall))
	c.runFor(time.Second)
	return c, survivor, []*node{a, b}
}

func (c *cluster) electsNoneOf(old []*node) {
	c.Helper()
	if c.reaches(10*time.Second, func() bool { return slices.ContainsFunc(old, func(n *node) bool { return n.inCharge }) }) {
		c.Fatal("the earlier life has a leader again")
	}
}

func TestP4AnAbandonedLifeNeverServesAgain(t *testing.T) {
	c, survivor, old := outlive(t)
	survivor.unconfirmedLife = false
	for _, n := range old {
		c.until("its removal", func() bool {
			return survivor.Remove(n.addr, true) == nil && !slices.Contains(survivor.roster.Addrs(), n.addr)
		})
	}
	for range 2 { // the second time, no replica of the later life is there to tell them
		for _, n := range old {
			n.start()
		}
		c.electsNoneOf(old)
		for _, n := range old {
			n.says("to rejoin, empty")
		}
		for _, n := range c.nodes {
			n.kill()
		}
	}
	// If the later life is destroyed in its turn, such a disk can still be a survivor.
	old[0].start()
	c.runFor(3 * time.Second)
	old[0].apart = true
	c.must(old[0].Recover(old[0].now.Wall))
	c.runFor(3 * time.Second)
	c.must(old[0].View().Serving)
}

// Hosts may have taken epochs in the recovery, or retired, so it must be the one that goes on.
func TestP1ReplicasThatReturnDuringARecoveryWaitForIt(t *testing.T) {
	c, survivor, old := outlive(t)
	for _, n := range old {
		n.start()
	}
	c.electsNoneOf(old)
	old[0].says("keep this disk")
	survivor.kill()
	c.until("the earlier life going on", func() bool { return old[0].View().Serving == nil })
}

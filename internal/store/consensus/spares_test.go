package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/peermsg"
	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// quickSwap keeps the tests short. The first test has the default.
const quickSwap = 3 * time.Second

func newClusterWithSpares(t *testing.T, seed uint64, spares int, swapAfter time.Duration) *cluster {
	c := newClusterWithSegments(t, seed, 3, 1<<20)
	c.swapAfter = swapAfter
	for _, n := range c.nodes {
		n.kill()
		n.start()
	}
	c.converge()
	for range spares {
		spare := c.addNode()
		c.until("a spare", func() bool { return c.leader().AddSpare(spare.addr) == nil })
	}
	c.converge()
	return c
}

// votersAre reports whether a leader has exactly these voters, with no change under way.
func (c *cluster) votersAre(want ...*node) bool {
	leader := c.leader()
	if leader == nil || len(leader.members.Outgoing) > 0 || len(leader.members.Voters) != len(want) {
		return false
	}
	return !slices.ContainsFunc(want, func(n *node) bool { return !leader.describe(n.addr).Votes })
}

func (c *cluster) awaitVoters(want ...*node) {
	c.Helper()
	c.until("the expected voters", func() bool { return c.votersAre(want...) })
}

func TestASpareVotesWhileAVoterIsDeadSoThatAnotherCanReboot(t *testing.T) {
	testkit.Slow(t)
	c := newClusterWithSpares(t, 1, 1, 0)
	dead, a, b := c.roles()
	spare := c.nodes[3]
	if role := spare.View().Status.Role; role != cell.Spare {
		t.Fatalf("the spare is a %s", role)
	}
	dead.reboot()
	c.runFor(30 * time.Second)
	c.leader().raiseTerm(a.state.Term + 1) // an election does not restart the minute
	if c.runFor(29 * time.Second); !c.votersAre(dead, a, b) {
		t.Fatal("the swap came before the minute was over")
	}
	if c.runFor(3 * time.Second); !c.votersAre(spare, a, b) {
		t.Fatal("there was no swap after a minute")
	}
	if got := a.View().Status.Spares; !slices.Equal(got, []cell.SpareReplica{{Replica: spare.addr, StandsInFor: dead.addr}}) {
		t.Errorf("the status has the spares %v", got)
	}
	for _, n := range []*node{a, b, spare} {
		n.reboot()
		n.start()
		c.converge()
	}
	dead.start()
	c.awaitVoters(dead, a, b)
	if c.converge(); spare.View().Status.Role != cell.Spare || a.View().Status.Spares[0].StandsInFor != "" {
		t.Errorf("after the return the spare says %+v", spare.View().Status)
	}
}

func TestASpareThatLeadsHandsOverToGiveItsVoteBack(t *testing.T) {
	c := newClusterWithSpares(t, 2, 1, quickSwap)
	leader, a, dead := c.roles()
	spare := c.nodes[3]
	dead.kill()
	c.awaitVoters(leader, a, spare)
	c.converge()
	leader.handOver(leader.memberAt(spare.addr), "the test says so")
	c.until("the spare to lead", func() bool { return c.leader() == spare })
	dead.wipe()
	dead.start()
	c.awaitVoters(leader, a, dead)
}

func TestASecondSpareTakesThePlaceOfADeadStandIn(t *testing.T) {
	c := newClusterWithSpares(t, 3, 2, quickSwap)
	leader, a, dead := c.roles()
	dead.kill()
	c.awaitVoters(leader, a, c.nodes[3])
	c.nodes[3].kill()
	c.awaitVoters(leader, a, c.nodes[4])
	dead.start()
	c.nodes[3].start()
	c.awaitVoters(leader, a, dead)
	if got := leader.members.Spares; !slices.Equal(got, []datadir.Spare{{Addr: "d:1"}, {Addr: "e:1"}}) {
		t.Errorf("the spares are %v", got)
	}
}

func TestASpareVotesInPlaceOfAVoterThatStoresNothing(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		c := newClusterWithSpares(t, 4, 1, quickSwap)
		leader, a, useless := c.roles()
		c.loses = func(_ *node, m *peermsg.Message) bool { return m.To == useless.addr && m.Bulk() }
		if replaced {
			useless.wipe()
			useless.start()
		}
		c.awaitVoters(leader, a, c.nodes[3])
		c.loses = nil
		c.awaitVoters(leader, a, useless)
	}
}

func TestNoSwapFollowsAPauseOfTheWholeCellOrTakesASpareThatLags(t *testing.T) {
	c := newClusterWithSpares(t, 5, 1, quickSwap)
	leader, a, b := c.roles()
	index := leader.members.Index
	for _, n := range c.nodes {
		n.pausedUntil = c.now + 10*quickSwap
	}
	b.pausedUntil += time.Second
	c.runFor(12 * quickSwap)
	c.loses = func(_ *node, m *peermsg.Message) bool { return m.To == c.nodes[3].addr && m.Bulk() }
	b.kill()
	if c.runFor(3 * quickSwap); a.members.Index != index {
		t.Errorf("the members changed to %+v", a.members)
	}
}

func TestAnOperatorMakesASpareAnOrdinaryVoterOrRemovesIt(t *testing.T) {
	c := newClusterWithSpares(t, 6, 3, quickSwap)
	leader, a, dead := c.roles()
	if err := leader.AddSpare(a.addr); cell.CodeOf(err) != cell.Conflict {
		t.Errorf("making a voter a spare: %v", err)
	}
	dead.kill()
	c.awaitVoters(leader, a, c.nodes[3])
	c.until("the removal of the dead voter", func() bool { return leader.Remove(dead.addr, false) == nil })
	c.until("the promotion", func() bool { return leader.Add(c.nodes[4].addr) == nil })
	c.until("the removal of a spare", func() bool { return leader.Remove(c.nodes[5].addr, false) == nil })
	if c.awaitVoters(leader, a, c.nodes[3], c.nodes[4]); len(leader.members.Spares) > 0 {
		t.Errorf("the spares are %v", leader.members.Spares)
	}
}

// The leader and the spare commit entries that a voter lacks. The leader then gets its disk from before the swap, and the
// dead voter returns. The restarted voter has yet to replay the swap, so all three name the old voters.
func TestP1AnOldDiskWaitsForAPeerThatHasYetToReplayASwap(t *testing.T) {
	c := newClusterWithSpares(t, 7, 1, quickSwap)
	old, laggard, dead := c.roles()
	spare, image, before := c.nodes[3], old.disk.Clone(), old.members
	dead.kill()
	c.awaitVoters(old, laggard, spare)
	c.converge()
	c.isolate(laggard)
	c.runFor(time.Second)
	spare.kill()
	old.reboot()
	old.rollBack(image)
	clear(c.cut)
	// This is the laggard's state between a start from a checkpoint before the swap, and the end of a slow replay.
	after, commit := laggard.roster, laggard.commit
	laggard.roster, laggard.commit = before, laggard.applied.Index+1
	c.loses = func(_ *node, m *peermsg.Message) bool { return m.Kind != record.Hello }
	old.start()
	dead.start()
	if c.runFor(5 * time.Second); old.gate == nil {
		t.Fatal("the old disk passed its gate with no word from the spare, which has entries that the others lack")
	}
	laggard.roster, laggard.commit, c.loses = after, commit, nil
	if c.runFor(5 * time.Second); old.gate == nil {
		t.Fatal("the old disk passed its gate though it has heard of the swap")
	}
	spare.start()
	c.converge()
}

func TestAReplicaThatStatesNoLevelIsNotAdmittedEvenAtTheFirst(t *testing.T) {
	c := newCluster(t, 7, 3)
	leader, old, _ := c.roles()
	c.alters = func(m *peermsg.Message) {
		if m.Kind == record.Hello && m.From == old.addr {
			m.Hello.Level = 0
		}
	}
	leader.state.Charter.FoundedAt = cell.FirstLevel
	c.until("the refusal", func() bool { return slices.Contains(leader.tooOld(), old.addr) })
	if err := CheckLevel(old.addr, 0, cell.FirstLevel); err == nil || !strings.Contains(err.Error(), "0.5.0 first") {
		t.Errorf("adding it gives %v", err)
	}
}

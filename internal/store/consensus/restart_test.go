package consensus

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

func (c *cluster) staysLeaderless(d time.Duration) {
	c.Helper()
	terms := len(c.leaders)
	if c.runFor(d); len(c.leaders) != terms {
		c.broken("a leader was elected")
	}
}

func (n *node) says(want string) {
	n.c.Helper()
	if v := n.View(); v.Serving == nil || v.Status.Role != cell.Recovering || !strings.Contains(v.Status.Detail, want) {
		n.c.broken("%s should not serve and say %q, but has %+v", n.addr, want, v.Status)
	}
}

// A is down, the leader and B commit, B loses that, and the leader dies.
func TestP1AnOldDiskAndALaggardFormNoMajority(t *testing.T) {
	for loss, status := range map[string]string{
		"rolled back": "once acknowledged", "rolled back and restarted twice": "once acknowledged",
		"rolled back and rebooted": "cell vouch", "wiped": "empty",
	} {
		t.Run(loss, func(t *testing.T) {
			c := newCluster(t, 1, 3)
			leader, a, b := c.roles()
			a.kill()
			image := b.disk.Clone()
			c.runFor(time.Second)
			leader.kill()
			switch b.rollBack(image); loss {
			case "rolled back and rebooted":
				b.reboot()
			case "rolled back and restarted twice":
				b.start()
				c.runFor(time.Second)
				b.kill()
			case "wiped":
				b.wipe()
			}
			a.start()
			b.start()
			c.staysLeaderless(20 * time.Second)
			if b.says(status); status != "cell vouch" && cell.CodeOf(b.Vouch()) != cell.Conflict {
				t.Fatal("a disk that is known to have lost entries was vouched for")
			}
			leader.start()
			c.converge()
		})
	}
}

// Past the gate, the old disk still must not help to elect a replica that lacks what it forgot.
func TestP1AnOldDiskVotesForNoShorterLog(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, a, b := c.roles()
	a.kill()
	image := b.disk.Clone()
	c.runFor(time.Second)
	leader.kill()
	b.rollBack(image)
	b.reboot()
	for _, n := range c.nodes {
		n.start()
	}
	c.until("the gate", func() bool { return b.gate == nil })
	c.runFor(20 * time.Millisecond)
	leader.kill()
	b.kill()
	b.start()
	c.staysLeaderless(20 * time.Second)
	leader.start()
	c.converge()
}

// The leader has the old disk's acknowledgement and is out of its reach. A slow follower's
// acknowledgement must not complete that majority after the old disk has rejoined.
func TestP1AForgottenAcknowledgementCompletesNoMajority(t *testing.T) {
	c := newCluster(t, 1, 5)
	leader, old, slow := c.roles()
	image := old.disk.Clone()
	c.isolate(leader)
	delete(c.cut, [2]*node{leader, old})
	delete(c.cut, [2]*node{old, leader})
	c.runFor(100 * time.Millisecond)
	c.isolate(leader)
	for _, n := range c.nodes {
		n.campaignAt, n.heardLeader = time.Hour, time.Hour
	}
	leader.pausedUntil = c.now + 3*time.Second
	old.rollBack(image)
	old.reboot()
	old.start()
	c.until("the gate", func() bool { return old.gate == nil })
	if slow.state.Term <= leader.state.Term {
		t.Fatal("the old disk passed the gate while a follower could still acknowledge to the old leader")
	}
	c.mend()
	c.converge()
}

// The later image has a higher serial and a longer log than the witness has seen since the reboot.
func TestP1TheWitnessDoesNotSpeakForAnImageFromBeforeARollback(t *testing.T) {
	c := newCluster(t, 1, 3)
	_, _, b := c.roles()
	early := b.disk.Clone()
	for range 3 {
		b.reboot()
		b.start()
		c.converge()
	}
	late := b.disk.Clone()
	c.runFor(time.Second)
	b.rollBack(early)
	for _, n := range c.nodes {
		n.reboot()
	}
	for _, n := range c.nodes {
		n.start()
	}
	c.until("the gate", func() bool { return b.gate == nil })
	c.isolate(b)
	c.runFor(100 * time.Millisecond)
	b.kill()
	b.rollBack(late)
	if b.start(); b.gate == nil {
		t.Fatal("a disk that has forgotten acknowledgements passed without the gate")
	}
	c.mend()
	c.converge()
}

func TestTheWitnessLetsARestartPassAlone(t *testing.T) {
	c := newCluster(t, 1, 3)
	for _, n := range c.nodes {
		n.kill()
	}
	c.nodes[0].start()
	c.nodes[1].start()
	c.converge()
}

func TestARebootBesideADeadReplicaWaitsForAVouch(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, a, _ := c.roles()
	leader.kill()
	a.reboot()
	a.start()
	c.staysLeaderless(10 * time.Second)
	a.says(fmt.Sprintf("plimsoll cell vouch --store %s --replica ADDR", a.addr))
	c.must(a.Vouch())
	c.converge()
}

func TestP1APowerCutOfTheWholeCellHealsUnaided(t *testing.T) {
	for _, size := range []struct{ all, back int }{{1, 1}, {3, 3}, {5, 5}, {5, 4}} {
		c := newCluster(t, 1, size.all)
		c.runFor(time.Second)
		for _, n := range c.nodes {
			n.reboot()
		}
		for _, n := range c.nodes[:size.back] {
			n.start()
		}
		began := c.now
		c.converge()
		t.Logf("%d of %d serve %v after a power cut", size.back, size.all, c.now-began)
	}
}

func TestARebootedFollowerCostsNoElection(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, a, _ := c.roles()
	term, began := leader.state.Term, c.now
	a.reboot()
	a.start()
	c.converge()
	if t.Logf("serves after %v", c.now-began); leader.state.Term != term {
		t.Fatal("the term changed")
	}
}

func TestAnOldDiskRejoinsALiveCell(t *testing.T) {
	c := newCluster(t, 1, 3)
	_, a, _ := c.roles()
	image := a.disk.Clone()
	c.runFor(time.Second)
	a.rollBack(image)
	a.start()
	c.converge()

	// The same disk again, after its id has been replaced.
	a.wipe()
	a.start()
	c.converge()
	a.rollBack(image)
	a.start()
	c.converge()
}

func TestInitSurvivesACrashAtAnyPoint(t *testing.T) {
	for point, died := 0, true; died; point++ {
		c := newCluster(t, uint64(point), 1)
		c.nodes[0].kill()
		c.nodes, c.history, c.leaders = nil, []uint32{0}, map[uint64]*node{}
		found := func() error {
			founding := Founding{Name: "east", Window: time.Hour}
			for _, n := range c.nodes {
				founding.Members = append(founding.Members, n.Member())
			}
			return c.nodes[0].Init(founding)
		}
		first := c.addNode()
		c.addNode()
		c.addNode()
		first.disk.DieAfter(point)
		c.must(found())
		c.runFor(50 * time.Millisecond)
		died = first.Core == nil
		for _, n := range c.nodes {
			n.reboot()
			n.start()
		}
		if first.blank() {
			c.must(found())
		}
		c.converge()
	}
}

func TestP3RecoveryKeepsTheSurvivorsLog(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.retain = 50
	c.runFor(12 * time.Second)
	leader, survivor, b := c.roles()
	const published = event.Time(12345)
	if cell.CodeOf(survivor.Recover(published)) != cell.Conflict {
		t.Fatal("a healthy cell was recovered")
	}
	before, image := survivor.View().Identity, b.disk.Clone()
	for _, n := range []*node{leader, b} {
		n.wipe()
		n.start()
	}
	c.staysLeaderless(5 * time.Second)
	shared := survivor.applied.Index
	c.history = c.history[:shared+1]
	c.must(survivor.Recover(published))
	c.runFor(TickEvery)
	c.must(survivor.Recover(published))
	survivor.reboot()
	survivor.start()
	c.converge()
	id := b.View().Identity
	if id.Cell != before.Cell || id.Life == before.Life || id.Published != published || len(id.Earlier) != 1 || id.Earlier[0] != (Life{ID: before.Life, LastIndex: shared}) {
		t.Fatalf("%+v became %+v, with %d entries shared", before, id, shared)
	}

	// A disk of the earlier life may hold what the survivor lacks, so it is left as it is.
	b.rollBack(image)
	b.start()
	c.runFor(3 * time.Second)
	b.says("was recovered")
}

// Two disks roll back, and both witnesses know. The third lacks what they committed.
func TestP1TwoKnownOldDisksStallTheCell(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, a, b := c.roles()
	a.kill()
	first, second := leader.disk.Clone(), b.disk.Clone()
	c.runFor(time.Second)
	leader.rollBack(first)
	b.rollBack(second)
	for _, n := range c.nodes {
		n.start()
	}
	c.staysLeaderless(20 * time.Second)
	b.says("once acknowledged")
}

// With the members of its checkpoint, a replica could form a majority that the cell no longer has.
func TestARestartKnowsTheMembersWithoutACheckpoint(t *testing.T) {
	c := newCluster(t, 1, 3)
	_, a, b := c.roles()
	a.upkeep.Checkpoints.Saving = true
	b.wipe()
	b.start()
	c.converge()
	c.runFor(100 * time.Millisecond)
	want := a.members.Index
	c.isolate(a)
	a.reboot()
	a.start()
	if c.runFor(time.Second); a.members.Index != want {
		t.Fatalf("it has the members of entry %d, not %d", a.members.Index, want)
	}
}

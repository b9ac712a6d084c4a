package consensus

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// replaceSlowly gives a follower an empty disk that is too slow to finish the copy, and returns
// once the cell has taken it in.
func (c *cluster) replaceSlowly(n *node) {
	n.wipe()
	n.start()
	c.until("the admission", func() bool { return !n.blank() })
	n.diskDelay = time.Hour
	c.runFor(time.Second)
}

func TestP1RebootsDuringACopyNeedNoOperator(t *testing.T) {
	for seed := range testkit.Seeds(uint64(12)) {
		c := newCluster(t, seed, 3)
		leader, replaced, other := c.roles()
		c.replaceSlowly(replaced)
		rebooted := [][]*node{{other}, {leader}, c.nodes}[seed%3]
		for _, n := range rebooted {
			n.reboot()
		}
		for _, n := range rebooted {
			n.start()
		}
		goal := c.committed() + 20
		c.until("commits", func() bool { return c.committed() > goal })
		replaced.diskDelay = 0
		replaced.kill()
		replaced.start()
		c.converge()
	}
}

// The gate no longer asks the replaced disk, so that disk must never count again.
func TestP1AReplacedDiskThatReturnsCompletesNoMajority(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, replaced, other := c.roles()
	image := replaced.disk.Clone()
	c.replaceSlowly(replaced)
	replaced.diskDelay = 0
	replaced.rollBack(image)
	replaced.start()
	c.runFor(300 * time.Millisecond)
	before := other.disk.Clone()
	c.runFor(time.Second)
	other.rollBack(before)
	other.reboot()
	leader.reboot()
	leader.start()
	other.start()
	c.converge() // which fails if any replica has another entry than was committed
}

func TestTheGateSaysThatAnEmptyReplicaAnswers(t *testing.T) {
	c := newCluster(t, 1, 3)
	_, wiped, rebooted := c.roles()
	wiped.wipe()
	rebooted.reboot()
	wiped.start()
	rebooted.start()
	c.staysLeaderless(3 * time.Second)
	rebooted.says(wiped.addr + " answers with an empty disk")
}

func TestARemovalBelowThreeVotersMustBeForced(t *testing.T) {
	c := newCluster(t, 1, 3)
	leader, a, _ := c.roles()
	if err := leader.Remove(a.addr, false); cell.CodeOf(err) != cell.Conflict {
		t.Fatalf("got %v", err)
	}
	c.until("the removal", func() bool { return leader.Remove(a.addr, true) == nil })
	if got := leader.View().Voters; got != 2 {
		t.Fatalf("%d voters are left", got)
	}
}

package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// rollBackAMajority has the leader and a follower commit alone for a while, and returns a function
// that stops them and restores their disks from before.
func (c *cluster) rollBackAMajority(after time.Duration) (old []*node, restore func()) {
	leader, behind, follower := c.roles()
	behind.kill()
	old = []*node{leader, follower}
	images := []*memdisk.FS{leader.disk.Clone(), follower.disk.Clone()}
	c.runFor(after)
	return old, func() {
		for i, n := range old {
			n.rollBack(images[i])
		}
	}
}

func (c *cluster) startAll() {
	for _, n := range c.nodes {
		n.start()
	}
}

func TestP7OneWitnessStallsACellWhoseMajorityIsOld(t *testing.T) {
	for rebooted := range 2 {
		for _, lost := range []time.Duration{100 * time.Millisecond, 6 * time.Second} {
			t.Run(fmt.Sprint(rebooted, " rebooted, ", lost, " lost"), func(t *testing.T) {
				eachSeed(t, 3, func(c *cluster) {
					old, restore := c.rollBackAMajority(lost)
					restore()
					old[rebooted].reboot()
					c.startAll()
					c.staysLeaderless(10 * time.Second)
					for _, n := range c.nodes {
						n.says("cell recover")
						_ = n.Vouch() // which does not make a committed entry any less so
					}
					c.staysLeaderless(3 * time.Second)
					for _, n := range c.nodes {
						n.reboot()
					}
					c.startAll()
					c.staysLeaderless(5 * time.Second)
				})
			})
		}
	}
}

func TestP7AWitnessOutlastsASecondRestore(t *testing.T) {
	eachSeed(t, 3, func(c *cluster) {
		old, restore := c.rollBackAMajority(time.Second)
		for range 3 {
			restore()
			c.startAll()
			c.staysLeaderless(5 * time.Second)
			old[0].says("once acknowledged")
		}
	})
}

// One old disk is no reason to stall: what only it had cannot have been committed.
func TestAnOldDiskThatLostOnlyItsOwnEntriesStallsNothing(t *testing.T) {
	eachSeed(t, 3, func(c *cluster) {
		leader, a, b := c.roles()
		image := leader.disk.Clone()
		c.runFor(time.Second)
		a.reboot()
		b.reboot()
		c.runFor(200 * time.Millisecond)
		leader.rollBack(image)
		c.startAll()
		c.converge()
	})
}

func TestAVouchDoesNotWaitForAPeerThatCannotWrite(t *testing.T) {
	c := newCluster(t, 1, 5)
	leader, rebooted, hung := c.roles()
	hung.hangs = func() bool { return hung.running }
	c.runFor(time.Second)
	leader.kill()
	rebooted.reboot()
	rebooted.start()
	c.runFor(hungWrite + time.Second)
	if err := rebooted.Vouch(); cell.CodeOf(err) == cell.Conflict {
		t.Fatal(err)
	}
	c.until("the gate", func() bool { return rebooted.gate == nil })
}

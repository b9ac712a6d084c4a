package consensus

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var seeds = flag.Uint64("seeds", 40, "how many seeds TestP3RandomFaults runs")

// TestP3RandomFaults checks that an index means the same entry on every replica, whatever fails,
// and that the cell heals by itself. One disk at a time loses data.
func TestP3RandomFaults(t *testing.T) {
	for seed := range testkit.Seeds(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			randomFaults(t, seed)
		})
	}
}

func TestASeedReplays(t *testing.T) {
	if a, b := randomFaults(t, 3), randomFaults(t, 3); a != b {
		t.Fatalf("two runs of one seed sent different messages: %x and %x", a, b)
	}
}

func randomFaults(t *testing.T, seed uint64) (trace uint32) {
	return newCluster(t, seed, []int{3, 3, 5}[seed%3]).sufferFaults(seed)
}

func (c *cluster) sufferFaults(seed uint64) (trace uint32) {
	c.retain = []uint64{0, 40}[seed%2]
	for range 3 {
		victim := c.nodes[c.rand.IntN(len(c.nodes))]
		victim.wasBlank = false
		images := []*memdisk.FS{victim.disk.Clone()}
		c.loss, c.jitter = []float64{0, 0.01, 0.2}[c.rand.IntN(3)], time.Duration([]int{0, 5, 200}[c.rand.IntN(3)])*time.Millisecond
		for range 16 {
			if c.rand.IntN(6) == 0 {
				c.loseData(victim, images[c.rand.IntN(len(images))])
			} else {
				c.disturb()
			}
			images = append(images, victim.disk.Clone())
			for _, n := range c.nodes {
				if c.rand.IntN(2) == 0 {
					n.start()
				}
				if n.Core != nil {
					n.query(func(error) {})
				}
			}
			c.runFor(c.upTo(time.Duration([]int{20, 400, 1500}[c.rand.IntN(3)]) * time.Millisecond))
		}
		c.heal(victim)
	}
	return c.trace
}

func (c *cluster) disturb() {
	n, other := c.nodes[c.rand.IntN(len(c.nodes))], c.nodes[c.rand.IntN(len(c.nodes))]
	if leader := c.leader(); leader != nil && c.rand.IntN(3) == 0 {
		n = leader
	}
	switch c.rand.IntN(13) {
	case 0:
		n.kill()
		c.tellGone(n, time.Second) // by when it may be back
	case 1:
		n.reboot()
	case 2:
		for _, n := range c.nodes {
			n.reboot()
		}
	case 3:
		if !n.disk.Dead() {
			n.disk.DieAfter(c.rand.IntN(20))
		}
	case 4:
		n.pausedUntil = c.now + c.upTo(2*time.Second)
	case 5:
		c.isolate(n)
	case 6:
		c.cut[[2]*node{n, other}] = true
	case 7:
		n.diskDelay = c.upTo(800 * time.Millisecond)
	case 8:
		n.disk.SetCapacity(n.disk.Used())
	case 9:
		if n.Core != nil {
			n.Stop()
			n.input(c.upTo(100*time.Millisecond), func(clock.Now) { c.after(0, n.kill) })
		}
	default:
		c.mend()
	}
}

func (c *cluster) loseData(n *node, image *memdisk.FS) {
	paths := slices.DeleteFunc(n.disk.Paths(), func(path string) bool { return path == "/data/lock" })
	if len(paths) == 0 {
		return
	}
	path := paths[c.rand.IntN(len(paths))]
	switch c.rand.IntN(6) {
	case 0:
		n.wipe()
	case 1:
		n.rollBack(image)
	case 2:
		n.reboot()
		n.rollBack(image)
	case 3:
		n.kill()
		c.must(n.disk.Remove(path))
	default:
		n.disk.FlipBit(path)
	}
}

func (c *cluster) mend() {
	clear(c.cut)
	for _, n := range c.nodes {
		n.diskDelay = 0
		n.disk.SetCapacity(memdisk.DefaultCapacity)
	}
}

func (c *cluster) heal(victim *node) {
	c.mend()
	c.loss, c.jitter = 0, 0
	c.runFor(200 * time.Millisecond)
	for _, n := range c.nodes {
		if n.Core == nil || n.stopping || n.disk.Dead() {
			n.kill()
		}
		n.disk.DieAfter(1 << 30)
		n.start()
	}
	// Of three replicas, one that rebooted needs an operator if another has lost what it must hear of,
	// and its replacement has not been taken in.
	goal := c.committed() + 20
	if !c.reaches(8*time.Second, func() bool { return c.committed() > goal }) && (len(c.nodes) == 3 && victim.wasBlank && c.stillVotes(victim) || victim.blockedByDamage()) {
		for _, n := range c.nodes {
			if n != victim {
				c.must(n.Vouch())
			}
		}
	}
	c.converge()
	for _, n := range c.nodes {
		c.until("a whole log on "+n.addr, n.intact)
	}
	c.converge()
}

// stillVotes reports whether every other replica has a voter at the victim's address.
func (c *cluster) stillVotes(victim *node) bool {
	return !slices.ContainsFunc(c.nodes, func(n *node) bool {
		_, votes := n.roster.At(victim.addr, n.roster.Voters)
		return n != victim && !votes
	})
}

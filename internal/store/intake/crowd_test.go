package intake

import (
	"fmt"
	"math"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// crowd is a large cell whose hosts each send an event once a second, on the beat.
type crowd struct {
	*rig
	hosts []*host
	// sends returns the next message of a host, or nil.
	sends func(i int, h *host) *wire.Up
}

func (c *crowd) live(_ int, h *host) *wire.Up {
	return &wire.Up{Batch: h.batch(c.now.Wall, c.now.Wall), Report: &wire.Report{SavedSeq: uint64(h.seq)}}
}

func newCrowd(t testing.TB, size int) *crowd {
	c := &crowd{rig: newDropRig(t)}
	c.sends, c.commitDelay = c.live, 10*time.Millisecond
	for i := range size {
		c.hosts = append(c.hosts, c.dial(newHello(fmt.Sprint("host-", i), "journal")))
	}
	c.settle()
	return c
}

// second runs a second of the cell's life, and returns the processor time of the leader's polls.
func (c *crowd) second() (spent time.Duration) {
	const beats = 40
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	c.aroundPoll = func(poll func()) {
		began := threadTime()
		poll()
		spent += threadTime() - began
	}
	for beat := range beats {
		for i := beat; i < len(c.hosts); i += beats {
			if up := c.sends(i, c.hosts[i]); up != nil {
				c.hosts[i].up(up)
			}
		}
		c.run(time.Second / beats)
	}
	return spent
}

func threadTime() time.Duration {
	var now unix.Timespec
	testkit.OK(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}

// stalls are the ways in which a crowd's watermark can stand still.
var stalls = map[string]func(c *crowd, i int, h *host) *wire.Up{
	"one host is away": func(c *crowd, i int, h *host) *wire.Up {
		if i == 0 {
			return nil
		}
		return c.live(i, h)
	},
	"half are away": func(c *crowd, i int, h *host) *wire.Up {
		if i%2 == 0 {
			return nil
		}
		return c.live(i, h)
	},
	"no bound rises": func(_ *crowd, _ int, h *host) *wire.Up { return &wire.Up{Batch: h.batch(t0, h.rig.now.Wall)} },
	"all have backlog": func(c *crowd, _ int, h *host) *wire.Up {
		up := &wire.Up{Report: &wire.Report{SavedSeq: uint64(h.seq) + 100, BacklogBytes: 20 << 10}}
		if h.last.GetCredit() > 0 {
			up.Batch = h.batch(t0, c.now.Wall)
			up.Batch.Backlog = true
		}
		return up
	},
}

// A look at every host for each entry makes the leader fall behind, and then the stall never ends. Two cells take turns, and the
// best of several pairs of seconds counts, so that a machine whose speed varies cannot fail this.
func TestAStallAddsLittleToTheLeadersWork(t *testing.T) {
	testkit.Slow(t)
	const hosts, mostTimes = 15_000, 5
	steady := newCrowd(t, hosts)
	for range 5 { // until its entries have no recaps
		steady.second()
	}
	for name, sends := range stalls {
		c := newCrowd(t, hosts)
		c.second()
		c.sends = func(i int, h *host) *wire.Up { return sends(c, i, h) }
		for range 5 {
			c.second()
		}
		times := math.Inf(1)
		for pairs := 0; pairs < 8 && times > mostTimes; pairs++ {
			times = float64(c.second()) / float64(steady.second())
		}
		if t.Logf("%s: %.1f times the work", name, times); times > mostTimes {
			t.Errorf("%s: that is too much", name)
		}
	}
}

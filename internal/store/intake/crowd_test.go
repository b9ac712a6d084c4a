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

// second returns the processor time of a second of the cell's life.
func (c *crowd) second() time.Duration {
	const beats = 40
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var began, ended unix.Timespec
	testkit.OK(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &began))
	for beat := range beats {
		for i := beat; i < len(c.hosts); i += beats {
			if h := c.hosts[i]; h.welcome != nil {
				if up := c.sends(i, h); up != nil {
					h.up(up)
				}
			}
		}
		c.run(time.Second / beats)
	}
	testkit.OK(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ended))
	return time.Duration(ended.Nano() - began.Nano())
}

// stalls are the ways in which a crowd's watermark can stand still.
var stalls = map[string]func(c *crowd, i int, h *host) *wire.Up{
	"none": (*crowd).live,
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

func (c *crowd) stall(name string) {
	c.sends = func(i int, h *host) *wire.Up { return stalls[name](c, i, h) }
	for range 8 {
		c.second()
	}
}

// A look at every host for each entry makes the leader fall behind, and then the stall never ends. Processor time
// is compared between neighbouring seconds, and the best of several counts, so a busy machine cannot fail this.
func TestAStallAddsLittleToTheLeadersWork(t *testing.T) {
	const hosts, mostTimes = 3000, 2.5
	steady := newCrowd(t, hosts)
	for name := range stalls {
		stalled, least := newCrowd(t, hosts), math.Inf(1)
		stalled.second()
		stalled.stall(name)
		for range 6 {
			least = min(least, float64(stalled.second())/float64(steady.second()))
		}
		if t.Logf("%s: %.2f times the work", name, least); least > mostTimes {
			t.Errorf("%s: that is too much", name)
		}
	}
}

func BenchmarkASecondOfALargeCell(b *testing.B) {
	for name := range stalls {
		b.Run(name, func(b *testing.B) {
			c := newCrowd(b, 15000)
			c.second()
			c.stall(name)
			for b.Loop() {
				c.second()
			}
		})
	}
}

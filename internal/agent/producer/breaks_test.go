package producer

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// steppingClock is the system's clock, with an error in its wall clock.
type steppingClock struct {
	clock.System
	wrong atomic.Int64
}

func (c *steppingClock) Now() clock.Now {
	now := c.System.Now()
	now.Wall = now.Wall.Add(time.Duration(c.wrong.Load()))
	return now
}

// landed reads the cell.
func (c *testCell) landed() (journals []billingtest.Journal) {
	c.t.Helper()
	client := testkit.Must(reader.Open(reader.Options{Replicas: c.Addrs}))
	defer client.Close()
	stream := client.Stream(c.ctx, reader.StreamOptions{})
	defer stream.Close()
	for {
		page, err := stream.Next(c.ctx)
		if errors.Is(err, io.EOF) {
			return journals
		}
		c.check(err)
		for _, b := range page.Batches {
			i := slices.IndexFunc(journals, func(j billingtest.Journal) bool { return j.Producer == b.Producer })
			if i < 0 {
				i, journals = len(journals), append(journals, billingtest.Journal{Producer: b.Producer, Level2From: 1})
			}
			for _, e := range b.All() {
				journals[i].Events = append(journals[i].Events, e.Clone())
			}
		}
	}
}

// billed is the running time that the rules give for all that has landed.
func (c *testCell) billed() (total time.Duration) {
	c.t.Helper()
	const window = 1000 * time.Hour
	h := billingtest.History{Cells: 1, Window: window, Journals: c.landed()}
	present := event.TimeOf(time.Now()).Window(window)
	for _, start := range []event.Time{present.Add(-window), present, present.Add(window)} {
		for _, row := range h.Bill(start) {
			total += time.Duration(row.RunningUS.Int64()) * time.Microsecond
		}
	}
	return total
}

// track starts a tracker that renews only when it is told to.
func (c *testCell) track(p *Producer, history ...tracker.Change) *tracker.Tracker {
	c.t.Helper()
	tr := testkit.Must(tracker.New(c.ctx, p, tracker.Options{Lease: tracker.MinLease}))
	c.t.Cleanup(tr.Fence)
	c.check(tr.AddHistory(c.ctx, history))
	for _, change := range history {
		c.check(tr.Vouch([]tracker.Name{change.Name}))
	}
	c.check(tr.Start(c.ctx, true))
	return tr
}

func changeNow(step tracker.Step) tracker.Change {
	now := tracker.ReadClocks()
	change := tracker.Change{Name: tracker.Name{Tenant: "t", Sandbox: "sb"}, Step: step, At: now.Time.Std(), Uptime: now.Uptime}
	if step == tracker.Start {
		change.VCPUMilli = 1000
	}
	return change
}

// Only the journal sees the slow clock, as when both steps come between two looks of the tracker.
func TestP9AClockThatIsPutRightFreesNoTime(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c, wall := startCell(t), new(steppingClock)
	cfg := c.config(memdisk.New(1), false)
	cfg.Clock = wall
	p := c.open(cfg)
	tr, start := c.track(p), changeNow(tracker.Start)
	c.check(tr.Record(c.ctx, start))
	c.wantWatermarkToPassNow()
	wall.wrong.Store(int64(-time.Hour))
	p.Status()
	wall.wrong.Store(0)
	breaks := p.Running().Breaks
	if len(breaks) != 1 {
		t.Fatalf("the journal has the breaks %+v, want one", breaks)
	}
	end := changeNow(tracker.End)
	c.check(tr.Record(c.ctx, end))
	c.check(tr.Close(c.ctx))
	c.check(p.WaitLanded(c.ctx))
	c.wantBilled(end.At.Sub(start.At) - breaks[0].Up.Sub(breaks[0].Down))
}

// wantBilled waits, since the replica that is read may lag. A time that is worked out from an uptime is not exact.
func (c *testCell) wantBilled(want time.Duration) {
	c.t.Helper()
	testkit.Retry(c.t, func() error {
		if got := c.billed(); (got - want).Abs() > 50*time.Millisecond {
			return fmt.Errorf("%v is billed, want %v", got, want)
		}
		return nil
	})
}

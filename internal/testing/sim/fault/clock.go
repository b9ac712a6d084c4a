// Package fault has the clocks, networks and disks that simulated processes run on.
package fault

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

var launched = time.Now()

// Real is the machine's time as of this process's launch, carried on by the monotonic clock. So
// a step of the machine's clock reaches the system under test and not the schedule.
func Real() event.Time { return event.TimeOf(launched).Add(time.Since(launched)) }

// Timeline maps real time to a run's true time. The run lives in the past while hosts enrol and
// write their backlogs, and at JumpAt every clock moves forward at once, as after a suspension.
type Timeline struct {
	Origin    event.Time    // the true time at which live load starts
	Start     event.Time    // the real time at which it does; Unset until that is known
	JumpAt    event.Time    // real
	PastShift time.Duration // true minus real time, before the jump
}

func (t *Timeline) shift(now event.Time) time.Duration {
	if t.Start == event.Unset || now < t.JumpAt {
		return t.PastShift
	}
	return between(t.Start, t.Origin)
}

// True is the run's true time.
func (t *Timeline) True() event.Time {
	now := Real()
	return now.Add(t.shift(now))
}

// Elapsed is the time since the start of live load, and negative before it.
func (t *Timeline) Elapsed() time.Duration { return between(t.Start, Real()) }

func between(from, to event.Time) time.Duration { return time.Duration(to-from) * time.Microsecond }

// Clocks is what all the clocks of one process share.
type Clocks struct {
	// Reboots gives the machine another boot id. It is set before any clock is read.
	Reboots int

	timeline atomic.Pointer[Timeline]
	step     atomic.Int64
	freezes  atomic.Pointer[Freezes]
}

// Freezes is the time that a paused virtual machine's boot-time clock leaves out.
type Freezes struct {
	Earlier time.Duration // in all but the last
	At      event.Time    // the real time at which the last begins
	For     time.Duration
}

// Then returns the freezes with one more.
func (f Freezes) Then(at event.Time, d time.Duration) Freezes {
	return Freezes{f.Earlier + f.For, at, d}
}

func (f *Freezes) lostBy(now event.Time) time.Duration {
	if f == nil {
		return 0
	}
	return f.Earlier + min(max(between(f.At, now), 0), f.For)
}

// Freeze replaces the freezes.
func (c *Clocks) Freeze(f Freezes) { c.freezes.Store(&f) }

// Set replaces the timeline, and puts every wall clock off by step.
func (c *Clocks) Set(t Timeline, step time.Duration) {
	c.timeline.Store(&t)
	c.step.Store(int64(step))
}

// Timeline returns the timeline in force.
func (c *Clocks) Timeline() *Timeline { return c.timeline.Load() }

// New returns a clock whose wall time is off by skew.
func (c *Clocks) New(skew time.Duration) *Clock { return &Clock{shared: c, skew: skew} }

// Clock is one simulated machine's clock.Clock.
type Clock struct {
	clock.System
	shared *Clocks
	skew   time.Duration
	ahead  atomic.Int64 // a shift of its own, while it runs ahead of the timeline
}

// Now implements clock.Clock.
func (c *Clock) Now() clock.Now {
	t, now, at := c.shared.Timeline(), c.System.Now(), Real()
	shift := t.shift(at)
	if ahead := c.ahead.Load(); ahead != 0 {
		shift = max(shift, min(t.PastShift+time.Duration(ahead), between(at, t.Origin)))
	}
	now.Boot -= c.shared.freezes.Load().lostBy(at)
	// The boot clock leaves out PastShift, which would take it below zero.
	return clock.Now{Wall: now.Wall.Add(shift + c.skew + time.Duration(c.shared.step.Load())), Boot: now.Boot + shift - t.PastShift}
}

// BootID implements clock.Clock.
func (c *Clock) BootID() string {
	if c.shared.Reboots == 0 {
		return c.System.BootID()
	}
	return fmt.Sprint(c.System.BootID(), "+", c.shared.Reboots)
}

// Advance moves this clock alone forward to a true time in the past. It then runs on, and waits
// at the timeline's origin for the others.
func (c *Clock) Advance(to event.Time) {
	ahead := between(Real(), to) - c.shared.Timeline().PastShift
	c.ahead.Store(max(c.ahead.Load(), int64(ahead)))
}

// Sleep waits for d, or returns ctx's error.
func Sleep(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Package tracker turns what a daemon says of its sandboxes into events, and saves the events in a journal.
//
// A tracker only states facts: that a change happened, that the daemon saw a sandbox alive or could not find it,
// and that the host was up until a reboot. It never reads its earlier events back, and never corrects them.
// The biller works out the bill from the facts of every tracker and copy, by rules 10 to 13 of docs/reference/billing-rules.md.
//
// Core decides which events to save, and has no goroutine, clock or I/O. Tracker drives a Core against a journal.
package tracker

import (
	"cmp"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/wallspans"
)

const (
	// DefaultLease is how long a take or renew covers by itself, unless the daemon says otherwise.
	DefaultLease = 30 * time.Second
	// MinLease is the shortest lease that a tracker can keep renewed.
	MinLease = 300 * time.Millisecond

	// prompt is how old a change may be for no renew to have overtaken it unseen.
	prompt = time.Second
	// leastStep is the smallest jump of the wall clock that counts as a step.
	leastStep = 100 * time.Millisecond
)

// Moment is a reading of the wall clock. The Uptime is optional, and was read together with the Time.
type Moment struct {
	Time   event.Time
	Uptime event.Uptime
}

// Now is a reading of all the clocks that a Core needs.
type Now struct {
	Moment
	Steady time.Duration // from any origin; it never steps, and stands still in a suspension
}

// Config is the fixed part of a Core.
type Config struct {
	Lease time.Duration
	Name  string // the tracker's, which its events have
	// Paced makes the Core say, through Due, when to ask about each sandbox. Otherwise the daemon decides when to report.
	Paced bool
	// Resumed says that the history comes from the memory of a client that has outlived its agent.
	// That history may have changes which the client has yet to post, and which are refused only then.
	Resumed bool
	// List returns the journal's list. The Core asks at its beginning, and after that only in rare cases.
	List func() journal.Running
	// BreaksSince returns how many of the journal's last breaks came after a change happened. If it is nil, the
	// change's time is compared with the times of the breaks, which is right unless the wall clock was wrong.
	BreaksSince func(Moment) int
	// LastBoot returns the boot of the journal's last look at the clocks, and must not wait. If it is nil, the Core
	// learns only of the breaks at which it sees the wall clock jump.
	LastBoot func() event.Boot
	// FloorUptime returns the uptime that the journal's floor stands at, and must not wait. If it is nil, no heard note goes early.
	FloorUptime func() time.Duration
	// MayHaveID and OwnUptime are the journal's methods of those names. Either may be nil.
	MayHaveID func(id string) bool
	OwnUptime func(event.Time, event.Uptime) event.Uptime
	// KeepInOrder is the journal's method of that name. It may be nil.
	KeepInOrder func([]journal.Reading)
}

// Core is the state of a tracker. Call Observe before any other method whenever time has passed.
type Core struct {
	cfg     Config
	began   Now
	now     Now
	maxLate time.Duration
	// steadySince is the latest time that the wall clock may have shown before the tracker began, or before a step back.
	steadySince   event.Time
	clockWasWrong bool          // by the journal's account, or it has stepped back since
	lastRead      Moment        // of the last change from an earlier boot that had an uptime
	steppedAt     time.Duration // on the steady clock: when the tracker began, or last saw the wall clock step
	spans         wallspans.Spans
	boot          event.Boot // the journal's, when the Core last read its breaks

	table
	recent recentChanges
	given  uint32            // counts the changes that were added to the table
	noes   map[uint64]denial // by the hash of the name: the first no that no yes has followed
	past
	schedule
	outbox
}

// NewCore returns a Core that is ready for the history, which must be true as of now.
func NewCore(cfg Config, now Now) *Core {
	list := cfg.List()
	c := &Core{cfg: cfg, began: now, now: now, steadySince: now.Time, steppedAt: now.Steady, boot: list.Boot, table: newTable()}
	if !cfg.Paced {
		c.trimmedRuns = trimmedRuns{}
	}
	c.sweeps.period = cfg.Lease / 3
	c.maxLate = cmp.Or(time.Duration(list.MaxLateMS)*time.Millisecond, journal.DefaultMaxLate)
	c.outbox = outbox{byID: map[string]*Pending{}, batchLimit: MaxBatch, lastSaved: list.LastSaved}
	c.spans.Note(now.Time, now.Uptime.Elapsed)
	c.readList(list)
	return c
}

// Observe takes a reading of the clocks.
func (c *Core) Observe(now Now) {
	expected := c.now.Time.Add(now.Steady - c.now.Steady)
	step := now.Time.Sub(expected)
	if step < -leastStep {
		c.steadySince, c.clockWasWrong = max(c.steadySince, expected), true
	}
	if step.Abs() > leastStep {
		c.steppedAt = now.Steady
	}
	c.now = now
	c.spans.Note(now.Time, now.Uptime.Elapsed)
	was := c.boot
	if c.cfg.LastBoot != nil {
		c.boot = c.cfg.LastBoot()
	}
	if step > leastStep || c.boot != was { // the journal looks more often, and also hears the cell's clock
		c.resume()
	}
}

// Runs reports whether a sandbox is running, by the changes that the tracker has been given.
func (c *Core) Runs(name Name) bool {
	s := c.get(name)
	return s != nil && s.runs
}

// Status is the size of a tracker.
type Status struct {
	Running int // sandboxes
	Queued  int // changes, renews and notes that wait for the journal
}

// Status returns the tracker's size.
func (c *Core) Status() Status {
	return Status{Running: c.running, Queued: c.pending.len() + c.signs.len() + c.reports.len()}
}

// horizon is the earliest time that the journal takes.
func (c *Core) horizon() event.Time { return c.now.Time.Add(-c.maxLate) }

// isPrompt reports whether the clocks have only just shown a reading.
func (c *Core) isPrompt(at Moment) bool {
	now := c.now.Uptime
	if at.Uptime.BootID != "" && (at.Uptime.BootID != now.BootID || (now.Elapsed-at.Uptime.Elapsed).Abs() >= prompt) {
		return false
	}
	return c.now.Time.Sub(at.Time).Abs() < prompt
}

// uptimeAt returns the uptime at which the wall clock showed a recent time, or the zero value if the clock may have stepped since.
func (c *Core) uptimeAt(at event.Time) event.Uptime {
	ago := c.now.Time.Sub(at)
	if ago < 0 || c.now.Steady-ago < c.steppedAt {
		return event.Uptime{}
	}
	return event.Uptime{BootID: c.now.Uptime.BootID, Elapsed: c.now.Uptime.Elapsed - ago}
}

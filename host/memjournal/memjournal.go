// Package memjournal is a journal in memory, for a daemon's own tests. It needs no cell, disk or port.
//
// It runs the real journal's code, so it checks, stamps and deduplicates events and lists sandboxes
// as that does. It promises a cell nothing, so an event from the past keeps its time. It starts no
// goroutine and reads the time package's clock, so it works under testing/synctest.
package memjournal

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// Journal is a host.Recorder. Its methods may be called concurrently.
type Journal struct {
	mu      sync.Mutex
	disk    *memdisk.FS
	journal *journal.Journal
	booted  time.Time
	failure error
}

// firstUptime lets a test's sandboxes have run since before the journal was made.
const firstUptime = 30 * 24 * time.Hour

// New returns an empty journal that is enrolled in a cell of the highest level.
func New() *Journal {
	j := &Journal{disk: memdisk.New(0)}
	j.boot(firstUptime)
	now := j.now()
	must(j.journal.Begin(1, 1, now.Wall.Add(-journal.DefaultMaxLate), now))
	must(j.journal.RaiseLevel(cell.HighestLevel))
	j.checkClock()
	return j
}

// must is for what a disk in memory cannot make fail.
func must(err error) {
	if err != nil {
		panic("memjournal: " + err.Error())
	}
}

func (j *Journal) now() clock.Now {
	return clock.Now{Wall: event.TimeOf(time.Now()), Boot: time.Since(j.booted)}
}

func (j *Journal) boot(uptime time.Duration) {
	j.booted = time.Now().Add(-uptime)
	opened, err := journal.Open(journal.Options{
		FS: j.disk, Dir: "/journal", Host: "test", BootID: rand.Text(), Rand: rand.Reader,
		Grace: journal.DefaultMaxLate, MaxSkew: producer.DefaultMaxSkew, MaxLate: journal.DefaultMaxLate,
	}, j.now())
	must(err)
	j.journal = opened
}

// checkClock tells the journal that its clock is right, as a cell's welcome would.
func (j *Journal) checkClock() {
	now := j.now()
	must(j.journal.Settle(journal.CellTime{Time: now.Wall, Doubt: clock.Agreed}, journal.ShiftLimits{}, now))
}

// Append is host.Journal's.
func (j *Journal) Append(ctx context.Context, events []event.Event) ([]host.Saved, error) {
	return j.append(ctx, new(journal.Call), events)
}

// Backfill is host.Journal's.
func (j *Journal) Backfill(ctx context.Context, by host.Clock, events []event.Event) ([]host.Saved, error) {
	return j.append(ctx, &journal.Call{ByJournal: true, ByClock: by}, events)
}

// Lookup is host.Journal's.
func (j *Journal) Lookup(ctx context.Context, events []event.Event) ([]host.Found, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if err := j.check(ctx, events); err != nil {
		return nil, err
	}
	return j.journal.Lookup(journal.Slice(events), j.now())
}

// check returns why a call cannot go ahead, or nil.
func (j *Journal) check(ctx context.Context, events []event.Event) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if j.failure != nil {
		return j.failure
	}
	return journal.Check(events)
}

func (j *Journal) append(ctx context.Context, call *journal.Call, events []event.Event) ([]host.Saved, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if err := j.check(ctx, events); err != nil {
		return nil, err
	}
	events = slices.Clone(events)
	for i, e := range events {
		if e.Hints != nil {
			events[i].Hints = new(*e.Hints)
			events[i].Hints.Uptime = j.ownUptime(e.Hints.Uptime)
		}
	}
	results := make([]host.Saved, len(events))
	if _, err := j.journal.AppendCall(call, journal.Slice(events), results, j.now()); err != nil {
		return nil, err
	}
	j.journal.Flush()
	if job := j.journal.NextIDJob(); job != nil {
		job.Run()
		must(job.Finish())
	}
	return results, nil
}

// Running is host.Journal's.
func (j *Journal) Running() host.Running {
	j.mu.Lock()
	defer j.mu.Unlock()
	list := j.journal.List(j.now())
	list.Source = j
	return list
}

// BreaksSince is host.Journal's.
func (j *Journal) BreaksSince(at event.Time, uptime event.Uptime) []journal.Break {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.journal.BreaksSince(at, j.ownUptime(uptime), j.now())
}

// MayHaveID is for a tracker.
func (j *Journal) MayHaveID(id string) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.journal.MayHaveID(id, j.now())
}

// ownUptime drops a reading of the real machine's uptime, which says nothing of this journal's boots.
func (j *Journal) ownUptime(uptime event.Uptime) event.Uptime {
	if uptime.BootID == (clock.System{}).BootID() {
		return event.Uptime{}
	}
	return uptime
}

// Events returns what has been saved, in order, with the times and boots that the journal gave.
func (j *Journal) Events() []event.Event {
	j.mu.Lock()
	defer j.mu.Unlock()
	var saved []event.Event
	must(j.journal.Walk(0, func(_ event.Seq, _ int, c *event.Columns) error {
		for _, e := range c.All() {
			saved = append(saved, e.Clone())
		}
		return nil
	}))
	return saved
}

// Fail makes every append return err and save nothing, until it is called with nil.
func (j *Journal) Fail(err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.failure = err
}

// Reboot takes the machine down now and brings it back, so that its sandboxes are listed as Ended.
func (j *Journal) Reboot() { j.RebootFor(0) }

// RebootFor is Reboot with an outage, through which it sleeps. Close any tracker first.
func (j *Journal) RebootFor(outage time.Duration) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.journal.NoteAlive(j.now())
	must(j.journal.Close())
	time.Sleep(outage)
	j.boot(0)
	j.checkClock()
}

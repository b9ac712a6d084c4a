package biller

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/vigil"
)

// closing is the stage that bills sealed slices, and gives the writer its work.
type closing struct {
	*pass
	closer  *core.Closer
	writer  *writer
	standby *standby // nil if the biller leads

	tenants       int        // how many of the book's the writer has been given
	unsavedEvents uint64     // in the slices since the last checkpoint
	unsaved       bool       // whether a slice has been billed since the last checkpoint
	billedAt      time.Time  // the last slice
	checkpointAt  time.Time  // when the next is due
	staleAt       event.Time // the same, by how far the book has come, which a restart does not put off
	archivedFor   event.Time // see archiveForSave
	saveAt        event.Time // one is made as the book reaches this, whatever else waits
	// last is the latest checkpoint that the writer has been given, or that the database has. No earlier one may replace it.
	last        *core.Checkpoint
	unkept      unkept
	unkeptFor   time.Duration // that billing has taken, since a checkpoint or a transcript last ended with a window
	unkeptParts unkept
	partsDueAt  time.Time     // when those stop waiting for more
	savingTook  time.Duration // the last checkpoint that has been written
	saving      chan written  // tells of the one that is being written; nil if none is

	pouring   sync.Mutex   // keeps the transcript's pages in order, from the recorder to the writer
	trimmedTo event.Time   // the recorder's start, when its useless pages were last dropped
	poured    atomic.Int64 // the bytes of those, since the last checkpoint
	bookBytes atomic.Int64 // the memory of its sandboxes, for the goroutine that pours

	merges sync.WaitGroup
	merged chan mergeResult
}

type mergeResult struct {
	*state.Merge
	err error
}

func newClosing(p *pass, closer *core.Closer, w *writer, last *core.Checkpoint, standby *standby) *closing {
	const loadedPerSaved = 4 // about
	c := &closing{pass: p, closer: closer, writer: w, last: last, standby: standby, merged: make(chan mergeResult, 1)}
	c.timeNextSave(closer.Book().Bytes()/loadedPerSaved, closer.Book().AsOf) // so that a restart catches up before it saves a large state again
	if last != nil && last.Transcript != nil {
		c.unsaved, c.billedAt, c.staleAt = true, time.Now(), c.staleAt-(last.Through()-last.AsOf)
	}
	c.tendTranscript()
	return c
}

// run works until ctx ends. If that is because the process's has, it leaves a last checkpoint.
func (c *closing) run(ctx, process context.Context) (err error) {
	defer c.awaitWritten()
	defer c.merges.Wait()
	defer c.writer.endMerges()
	defer c.pourTranscript(ctx)()
	tick := time.NewTicker(vigil.Interval / 2)
	defer tick.Stop()
	for err == nil {
		select {
		case j := <-c.jobs:
			err = c.retryForUnkept(c.take(ctx, j))
		case result := <-c.merged:
			if err = result.err; err == nil {
				c.closer.Book().Store().FinishMerge(result.Merge)
			}
		case result := <-c.saving:
			c.noteWritten(result)
		case <-c.writer.committed:
		case <-tick.C:
		case <-ctx.Done():
			if process.Err() != nil && c.unsaved {
				_ = c.checkpoint() // without it, the next start only has more to read
			}
			return ctx.Err()
		}
		if err == nil {
			err = c.keepUp()
		}
	}
	return err
}

func (c *closing) take(ctx context.Context, j job) error {
	c.atLeisure.Store(false)
	if c.unkeptParts.windows > 0 && (j.part == nil || j.part.Start() < c.unkeptParts.through) { // it cannot share their commit
		if err := c.checkpoint(); err != nil {
			return err
		}
	}
	var outcome core.Outcome
	var err error
	began, billed := time.Now(), c.writer.labour.bill()
	switch {
	case j.sealed != nil:
		last := j.sealed.Start < j.sealed.End && j.sealed.End == j.sealed.End.Window(c.window)
		if last && c.standby == nil && !c.writer.hasWindows() && j.sealed.End > event.Time(c.published.Load()) {
			c.writer.askAhead(c.closer.Outline(j.sealed))
		}
		c.pace.begin(j.sealed.End, j.sealed.LateEvents(), began)
		outcome, err = c.closer.Close(j.sealed)
		if c.pace.billed(time.Now()); j.sealed.LateEvents() > 0 {
			c.pace.foresee(c.closer.ForeseenAdjustments())
		}
		for _, tally := range j.sealed.Tallies {
			c.unsavedEvents += tally.Events
		}
		c.Log.Log(ctx, levelOfStage(last, began), "billed a slice", "from", j.sealed.Start, "to", j.sealed.End, "late_events", j.sealed.LateEvents(), "took", time.Since(began))
	case j.part != nil:
		outcome, err = c.closer.ClosePart(j.part)
		c.hasPart.Store(false)
		c.Log.Log(ctx, levelOfStage(true, began), "billed a part", "took", time.Since(began))
	}
	if billed(); err != nil {
		return err
	}
	c.unclosed.Add(-1)
	signal(c.freed)
	c.unsaved, c.billedAt = true, time.Now()
	c.unkeptFor += time.Since(began)
	c.checkMemory(c.closer.Book())
	if outcome.First != nil {
		err = c.commitFirst(ctx, outcome.First)
	}
	if err == nil && outcome.Part != nil {
		err = c.commitPart(ctx, outcome.Part)
	}
	if err == nil && j.sealed != nil && j.sealed.Start < j.sealed.End && c.unsaved && (j.sealed.End == c.saveAt || j.sealed.End == c.failedAfter) {
		return c.checkpoint()
	}
	return err
}

// levelOfStage returns the level to log a stage at. An operator sees the stages that may have held up a close.
func levelOfStage(ofClose bool, began time.Time) slog.Level {
	const noticeable = 150 * time.Millisecond
	if ofClose && time.Since(began) >= noticeable {
		return slog.LevelInfo
	}
	return slog.LevelDebug
}

// commitFirst commits a checkpoint that must come before any window. A standby goes on from the leader's instead,
// and keeps what it has read if both have begun alike.
func (c *closing) commitFirst(ctx context.Context, first *core.Checkpoint) error {
	leaderHasOne := func() bool {
		last := c.writer.session.Saved().Checkpoint
		return last != nil && last.Rebuilt == first.Rebuilt
	}
	if err := c.awaitLeader(ctx, leaderHasOne); err != nil || c.closer.HasFollowed(first) {
		return err
	}
	if c.standby != nil {
		return core.ErrOutdated
	}
	c.last = first
	c.writer.stageCheckpoint(first, true)(nil)
	return c.writer.awaitStaged()
}

// commitPart gives the writer what the database lacks of a part.
func (c *closing) commitPart(ctx context.Context, part *core.Window) error {
	if err := c.awaitLeader(ctx, func() bool { return c.closer.Has(part) }); err != nil {
		return err
	}
	fresh, repeated, err := c.closer.Admit(part)
	if err != nil {
		return err
	}
	if fresh != nil && fresh.Closed == nil {
		return c.commitWindow(ctx, fresh)
	}
	if fresh != nil {
		return c.commitEarly(fresh)
	}
	if repeated != nil {
		if err := c.writer.repeat(repeated); err != nil {
			return err
		}
	}
	if err := c.adoptIfDue(); err != nil {
		return err
	}
	return c.checkStandby()
}

// keepUp starts whatever is due, beside the slices. None of it may delay a window.
func (c *closing) keepUp() error {
	book, now := c.closer.Book(), time.Now()
	if c.unkeptParts.windows > 0 && !now.Before(c.partsDueAt) {
		return c.checkpoint()
	}
	idle := len(c.jobs) == 0 && !c.writer.hasWindows()
	hushed := c.isHushed(now)
	c.tendTranscript()
	if idle && !hushed && book.Bytes() >= largeBook {
		if err := book.ArchiveAhead(book.MaxBytes / 32); err != nil { // half of what would make a slice do so
			return err
		}
	}
	if c.standby != nil {
		return c.keepWatch()
	}
	if err := c.archiveForSave(); err != nil {
		return err
	}
	if len(c.jobs) == 0 && c.wantsSave.Swap(false) && c.unsaved { // hushed or not: a window cannot close without the silent cell
		return c.checkpoint()
	}
	if idle && c.needsRoom.Load() && !c.writer.hasStaged() && c.writer.baseLags.Load() {
		if closed := event.Time(c.published.Load()); book.AsOf > closed {
			return errMakeRoom
		} else if book.AsOf == closed {
			return c.checkpoint()
		}
	}
	c.atLeisure.Store(idle && !hushed)
	c.unhushed.Store(!hushed)
	if hushed {
		return nil
	}
	if c.checkpointDue(now, idle) {
		if err := c.checkpoint(); err != nil {
			return err
		}
	}
	if !idle {
		return nil
	}
	c.stageTenants()
	if !c.writer.hasStaged() {
		if merge := book.Store().PlanMerge(c.writer.forMerges()); merge != nil {
			c.merges.Go(func() { c.merged <- mergeResult{merge, merge.Run()} })
		}
	}
	return nil
}

// stageTenants has the database learn new tenants before a window names them.
func (c *closing) stageTenants() {
	const tenantsPerWrite = 8 << 10
	fresh := c.closer.Book().TenantsMet(c.tenants)
	if len(fresh) < tenantsPerWrite/8 {
		return // so few cost a window's commit nothing
	}
	c.tenants += len(fresh)
	fresh = slices.DeleteFunc(slices.Clone(fresh), func(tenant string) bool { return tenant == fold.NoTenant })
	for some := range slices.Chunk(fresh, tenantsPerWrite) {
		c.writer.stageTenants(some)
	}
}

package biller

import (
	"runtime"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
)

// The closing stage only takes a snapshot of the book. That is written beside the billing, and no faster than the streams
// take its pages, so it stands still whenever they yield to a close.

const (
	// Checkpoints are written at about this many bytes a second, so a small state is saved with every
	// slice. A large one is saved at least as often as checkpointPeriod says.
	checkpointRate = 100 << 10
)

// checkpointPeriod is a little less than the most that a restart reads again, beside the open slices.
func checkpointPeriod(window time.Duration) time.Duration { return min(20*window, 4*time.Minute) }

// written is what a save came to.
type written struct {
	asOf  event.Time
	bytes int64
	took  time.Duration
}

// timeNextSave is given the bytes of a checkpoint that has the book as of a time.
func (c *closing) timeNextSave(bytes int64, asOf event.Time) {
	interval := min(time.Duration(bytes)*time.Second/checkpointRate, checkpointPeriod(c.window))
	c.checkpointAt, c.staleAt = time.Now().Add(interval), asOf.Add(interval)
}

func (c *closing) noteWritten(w written) {
	c.saving, c.savingTook = nil, w.took
	c.timeNextSave(w.bytes, w.asOf)
}

func (c *closing) awaitWritten() {
	if c.saving != nil {
		c.noteWritten(<-c.saving)
	}
}

func (c *closing) checkpointDue(now time.Time, idle bool) bool {
	const leastStall, longestCatchUp = 3 * time.Second, 30 * time.Second
	if saving, _ := c.writer.isSaving(); saving || c.saving != nil || !c.unsaved {
		return false
	}
	if !idle {
		return now.After(c.checkpointAt.Add(longestCatchUp))
	}
	// A full store may be waiting to free the closed windows, and seal nothing until it has.
	stalled := now.Sub(c.billedAt) > max(leastStall, 2*c.closer.Book().Grain())
	// Catching up may have passed hours in little time. Two billers restart each other too often to find themselves level.
	stale := (c.level.Load() || c.hasRival) && c.closer.Book().AsOf >= c.staleAt
	return stalled || stale || !now.Before(c.checkpointAt) || c.guardsClose()
}

// guardsClose reports whether the book should be saved now, before a window ends. That is needed if the transcript begins after
// the last checkpoint, as a long window's does. Otherwise it only speeds a restart near the end, which is not worth
// the writing with a standby, or with few events to bill again.
func (c *closing) guardsClose() bool {
	const perSandboxInShortWindows = 8 // events; a checkpoint before each such window would take much of the window
	book := c.closer.Book()
	if c.writer.hasStaged() || event.Time(c.low.Load()) >= book.AsOf.Add(longestHush) {
		return false
	}
	if since := c.recorder.Since(); c.last.Through() < since && since <= book.AsOf {
		return true
	}
	if c.vigil.View().Others > 0 {
		return false
	}
	stowed, held := book.Store().Stowed()
	if !book.NearsEnd(book.Length - 1) { // the window is too short to have an eve
		return book.Bytes() >= largeBook && c.unsavedEvents > perSandboxInShortWindows*uint64(stowed+held)
	}
	return book.IsEve(book.AsOf) && c.unsavedEvents > uint64(stowed+held)/4
}

// archiveForSave archives the retired sandboxes once, shortly before a close that will wait for a save. In a return they outweigh the book.
func (c *closing) archiveForSave() error {
	const lead, least = 3 * time.Second, largeBook / 4
	book := c.closer.Book()
	end := book.AsOf.Window(c.window).Add(c.window)
	if c.archivedFor == end || end.Sub(book.AsOf) > lead || c.recorder.Since() < end || event.Time(c.queuedThrough.Load()) >= end {
		return nil
	}
	c.archivedFor = end
	return book.ArchiveAhead(least)
}

// checkpoint begins a save of the book as it is. It waits only for the writing of the last one.
func (c *closing) checkpoint() error {
	book := c.closer.Book()
	if c.standby != nil || c.unkept.windows > 0 && book.AsOf != c.unkept.through {
		return nil
	}
	awaited := c.unkept.windows+c.unkeptParts.windows > 0
	if book.AsOf < c.last.Through() || !book.Covers(&c.last.State) { // the last leader had come further
		if awaited {
			return core.ErrOutdated
		}
		return nil
	}
	defer c.writer.labour.bill()()
	c.atLeisure.Store(false)
	c.writer.hurrySaves(c.awaitWritten)
	began := time.Now()
	checkpoint, snapshot, err := c.closer.Snapshot()
	if err != nil {
		return err
	}
	c.last, c.unkept, c.unkeptParts, c.unsaved, c.unsavedEvents = checkpoint, unkept{}, unkept{}, false, 0
	c.poured.Store(0)
	if awaited {
		c.unkeptFor = 0
	}
	saving, large, end := make(chan written, 1), book.Bytes() >= largeBook, c.writer.stageCheckpoint(checkpoint, awaited)
	c.saving = saving
	go func() {
		result, err := c.writeSnapshot(snapshot, began, awaited, large)
		saving <- result
		end(err)
	}()
	return nil
}

// writeSnapshot leaves half of the cores to the billing, unless a close waits.
func (c *closing) writeSnapshot(snapshot *billing.Snapshot, began time.Time, awaited, large bool) (written, error) {
	defer c.writer.labour.writing.begin()()
	pool, paused := spread.Pool{Run: spread.Tasks, Workers: runtime.GOMAXPROCS(0)}, time.Since(began)
	if !awaited {
		pool.Workers = (pool.Workers + 1) / 2
	}
	bytes, err := snapshot.Write(pool, c.writer.forSaves())
	if err == nil {
		c.Log.Log(c.writer.ctx, levelOfStage(large, began), "made a checkpoint", "as_of", snapshot.State.AsOf, "bytes", bytes, "billing_paused", paused, "took", time.Since(began))
	}
	return written{snapshot.State.AsOf, bytes, time.Since(began)}, err
}

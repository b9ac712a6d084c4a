package biller

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A cell may be destroyed at any moment, and later windows depend on what the closed ones have read. So each commit of
// whole windows leaves a checkpoint at their end. Mostly that is the last checkpoint, extended by a transcript of
// the events since. If the book is the smaller of the two, as in a large backlog, the windows wait until the book itself is
// saved. So do rows that close early, unless they have no event.

const (
	// leastBook is the fewest bytes that a book counts as. A transcript that is shorter is always worth writing.
	leastBook = 4 << 20
	// The book is saved after a close once the transcript is so many times its size, or that of largeBook.
	// From so many on, the transcript is no longer written, which bounds the database.
	booksToSave, mostBooks = 1, 3
)

// saveBytes is about what a save at the window's end would write. A rush of new sandboxes is in the open slices before it is in the book.
func (c *closing) saveBytes() int64 { return max(c.bookBytes.Load(), c.openBytes.Load(), leastBook) }

// savedBytes is about what a book that takes so much memory writes. A small book counts as a large one, since either is quick.
func (c *closing) savedBytes(held int64) int64 {
	return cmp.Or(c.bookCountsAs, max(held, largeBook)) / 2
}

// hasPoured reports whether the transcript since the last checkpoint is so many times as long as a book.
func (c *closing) hasPoured(books, book int64) bool {
	return c.poured.Load() >= cmp.Or(c.bookCountsAs, max(book, largeBook))*books
}

// unkept is the windows that wait for the book to be saved.
type unkept struct {
	windows, lines int
	through        event.Time
}

func (u *unkept) add(window *core.Window) {
	*u = unkept{u.windows + 1, u.lines + window.Weight(), window.End}
}

// hasRoom reports whether one more window fits in their commit.
func (u *unkept) hasRoom(lines int) bool { return u.windows < windowsPerCommit && u.lines < lines }

// commitWindow gives the writer a whole window, and what keeps its events.
func (c *closing) commitWindow(ctx context.Context, window *core.Window) error {
	if c.neverSaves {
		return c.writer.commit(window, nil)
	}
	if c.outweighsSharedSave() {
		c.Log.Debug("a backlog's windows will share saves", "from", window.Start)
		c.recorder.GiveUp()
	}
	if ending := c.flushTranscript(window); ending != nil {
		c.last, c.unkeptFor = c.last.Extended(ending), 0
		c.planSave()
		return c.writer.commit(window, ending)
	}
	if c.unkept.windows == 0 && c.closer.Book().Bytes() >= largeBook {
		c.Log.Info("a window waits for the state to be saved", "window", window.Start, "needs_own_state", !c.closer.MayExtend(c.last, window),
			"transcript_from", c.recorder.Since(), "queued_mib", c.writer.ownBacklog()>>20)
	}
	c.unkept.add(window)
	c.tendTranscript() // so that the next window's is written during the save
	c.trimTranscript()
	if err := c.writer.commit(window, nil); err != nil {
		return err
	}
	return c.saveUnkept(ctx)
}

// outweighsSharedSave reports whether later windows are sealed too, and their transcript is growing far beyond the book. One save then
// does for many windows. The open slices do not count here: in a backlog they are of later windows, and can be many times the book.
func (c *closing) outweighsSharedSave() bool {
	book := c.closer.Book()
	held := book.Bytes() + book.Store().StowedBytes()
	return event.Time(c.queuedThrough.Load()) > book.AsOf && c.recorder.Since() < book.AsOf &&
		(c.hasPoured(mostBooks, held) || int64(c.writer.transcriptBacklog()) > c.savedBytes(held))
}

// saveUnkept saves the book for the windows that wait, unless the next one can share that save. They wait for it only while
// a save would take much of the time, or while the database is busy with that of earlier windows. More saves would only queue there.
func (c *closing) saveUnkept(ctx context.Context) error {
	const leastWait, savesPerWait, step = 5 * time.Second, 8, 10 * time.Millisecond
	for {
		_, queued := c.writer.isSaving()
		if c.nextMayShare() && (queued || c.unkeptFor < max(leastWait, savesPerWait*c.savingTook)) {
			return nil
		}
		if !queued || !clock.Sleep(ctx, step) {
			return c.checkpoint()
		}
	}
}

// planSave has the book saved after the close that is under way, if the transcript is long, or if a large book would be due
// in the next window. The start of a short window is the time at which a save is furthest from a close.
func (c *closing) planSave() {
	book, now := c.closer.Book(), time.Now()
	if saving, _ := c.writer.isSaving(); !saving {
		c.awaitWritten() // which times the next
	}
	soon := book.Bytes() >= largeBook && book.LastLegs(book.AsOf, 1) == book.AsOf && c.checkpointAt.Before(now.Add(c.window))
	if (soon || c.hasPoured(booksToSave, c.bookBytes.Load())) && now.Before(c.checkpointAt) && !c.writer.hasStaged() {
		c.checkpointAt = now
	}
}

// nextMayShare reports whether the next window is ready to be billed, and can share a commit with those that wait.
func (c *closing) nextMayShare() bool {
	book := c.closer.Book()
	return event.Time(c.queuedThrough.Load()) > book.AsOf && !c.hasPart.Load() && c.unkept.hasRoom(c.linesPerCommit()) &&
		book.AsOf > book.FormerUntil // the corrections of an upgrade read the committed rows
}

// commitEarly gives the writer some tenants' rows. Parts that come faster than the book can be saved share a save.
func (c *closing) commitEarly(part *core.Window) error {
	waits := !c.neverSaves && (part.HasEvents() || c.unkeptParts.windows > 0)
	if waits {
		if c.unkeptParts.windows == 0 {
			c.partsDueAt = time.Now().Add(c.savingTook)
		}
		c.unkeptParts.add(part)
	}
	moreAreDue := part.Level == event.Unset
	if err := c.writer.commit(part, nil); err != nil || !waits || moreAreDue && c.unkeptParts.hasRoom(c.linesPerCommit()) {
		return err
	}
	return c.checkpoint()
}

// replaceRewound commits the book in the place of the checkpoint that it has taken tenants from. See core.ErrRewind.
func (c *closing) replaceRewound() error {
	if err := c.checkpoint(); err != nil {
		return err
	}
	return c.writer.awaitStaged()
}

// retryForUnkept has a failure to bill one window keep no earlier window open: the next pass commits those before it fails.
func (c *closing) retryForUnkept(err error) error {
	if err == nil || c.unkept.windows == 0 || c.unkept.through == c.failedAfter {
		return err
	}
	c.failedAfter = c.unkept.through
	return fmt.Errorf("%w, to close the windows before this failure: %w", errReread, err)
}

// flushTranscript gives the writer the rest of a window's transcript, and returns its Ending. It returns nil if that cannot extend the
// last checkpoint, is already too long, or leaves more to write than a save would.
func (c *closing) flushTranscript(window *core.Window) *core.Ending {
	if c.unkept.windows > 0 || !c.closer.MayExtend(c.last, window) || c.hasPoured(mostBooks, c.saveBytes()) {
		return nil
	}
	c.pouring.Lock()
	defer c.pouring.Unlock()
	cut, whole := c.recorder.Flush(c.last.Through(), int(c.saveBytes())-c.writer.transcriptBacklog(), c.closer.Book().Store().NewFile)
	if !whole {
		return nil
	}
	ending, pages := c.closer.Ending(cut, window)
	c.store(pages, nil)
	return ending
}

func (c *closing) store(pages []history.Page, progress *transcript.Progress) {
	for _, page := range pages {
		c.poured.Add(int64(len(page.Data)))
	}
	c.writer.addTranscript(pages, progress)
}

// tendTranscript tells the recorder how far the book has come. A long window's transcript is kept only for its last leg. A very large
// book has more, which leaves time for a save that is slow, or that a standby must begin again.
func (c *closing) tendTranscript() {
	const veryLargeBook = 4 * largeBook
	book := c.closer.Book()
	c.bookBytes.Store(book.Bytes() + book.Store().StowedBytes())
	from := book.LastLegs(book.AsOf, fold.MostLegs)
	if event.Time(c.latest.Load()) >= from && c.saveBytes() < cmp.Or(c.veryLargeBook, veryLargeBook) { // it may grow until then
		from = book.LastLegs(book.AsOf, 1)
	}
	if c.standby != nil { // one that is catching up need not abridge what the leader has closed
		from = max(from, c.closed.Whole)
	}
	c.recorder.SkipTo(from)
	c.recorder.LimitLate(int(c.savedBytes(c.bookBytes.Load())))
	if c.standby == nil && c.last != nil {
		c.recorder.Supply(book.Store().NewFile)
		if since := c.recorder.Since(); since > max(from, c.trimmedTo) { // it has given up a leg
			c.trimmedTo = since
			c.trimTranscript()
		}
	}
}

func (c *closing) trimTranscript() {
	c.pouring.Lock()
	defer c.pouring.Unlock()
	c.writer.trimTranscript()
}

// pourTranscript gives the writer the transcript as it grows, so that little is left for a close. The closing stage
// cannot do that, since the recorder would overflow during one long slice or checkpoint. It lets the recorder overflow
// if the database is further behind than a save would take.
func (c *closing) pourTranscript(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var pouring sync.WaitGroup
	pouring.Go(func() {
		for c.recorder.AwaitPage(ctx) {
			if c.writer.takesTranscript(int(c.saveBytes())) && !c.hasPoured(mostBooks, c.saveBytes()) {
				c.pouring.Lock()
				c.store(c.recorder.Pour(c.stagedBytes()))
				c.pouring.Unlock()
			}
		}
	})
	return func() {
		cancel()
		pouring.Wait()
	}
}

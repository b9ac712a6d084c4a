package biller

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
)

// A cell may be destroyed at any moment, and later windows depend on what the closed ones have read. So each commit of
// whole windows leaves a checkpoint at their end. Mostly that is the last checkpoint, extended by a transcript of
// the events since. If the transcript lacks some, as in a backlog, or a late event has needed earlier ones,
// the windows wait until the book itself is saved. So do rows that close early, unless they have no event.

// unkept is the windows that wait for the book to be saved.
type unkept struct {
	windows, lines int
	through        event.Time
}

func (u *unkept) add(window *core.Window) {
	*u = unkept{u.windows + 1, u.lines + window.Weight(), window.End}
}

// hasRoom reports whether one more window fits in their commit.
func (u *unkept) hasRoom() bool { return u.windows < windowsPerCommit && u.lines < linesPerCommit }

// commitWindow gives the writer a whole window, and what keeps its events.
func (c *closing) commitWindow(window *core.Window) error {
	if c.neverSaves {
		return c.writer.commit(window, nil)
	}
	if c.unkept.windows == 0 && c.closer.InLivesOf(c.last) && !c.closer.Book().NeedsSaving() && c.writer.transcriptBytes() <= c.stagedBytes() {
		if cut, whole := c.flushTranscript(c.last.Through()); whole {
			ending := c.closer.Ending(cut)
			c.last = c.last.Extended(ending)
			return c.writer.commit(window, ending)
		}
	}
	if c.unkept.windows == 0 && c.closer.Book().Bytes() >= largeBook {
		c.Log.Info("a window waits for the state to be saved", "window", window.Start, "for_late_events", c.closer.Book().NeedsSaving())
	}
	c.unkept.add(window)
	c.tendTranscript() // so that the next window's is written during the save
	if err := c.writer.commit(window, nil); err != nil || c.maySaveLater() {
		return err
	}
	return c.checkpoint()
}

// maySaveLater reports whether the next window is ready to be billed, and can share a commit with those that wait.
func (c *closing) maySaveLater() bool {
	book := c.closer.Book()
	return event.Time(c.queuedThrough.Load()) > book.AsOf && !c.hasPart.Load() && c.unkept.hasRoom() &&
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
	if err := c.writer.commit(part, nil); err != nil || !waits || moreAreDue && c.unkeptParts.hasRoom() {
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

// flushTranscript gives the writer what the recorder holds, if that has every event from a time on.
func (c *closing) flushTranscript(from event.Time) (cut transcript.Cut, whole bool) {
	c.pouring.Lock()
	defer c.pouring.Unlock()
	if cut, whole = c.recorder.Flush(from, c.closer.Book().Store().NewFile); whole {
		c.writer.addTranscript(cut.Pages, nil)
		c.recorder.Limit(c.stagedBytes()) // now that it has let go of what it held as a standby
	}
	return cut, whole
}

// tendTranscript tells the recorder how far the book has come. The transcript is kept only from the eve of a window's end,
// and not in a stall or a backlog.
func (c *closing) tendTranscript() {
	book := c.closer.Book()
	c.recorder.SkipTo(book.Eve(book.AsOf))
	if c.standby == nil && c.last != nil {
		c.recorder.Supply(book.Store().NewFile)
		c.pourUntil.Store(int64(book.AsOf.Window(c.window).Add(c.window + longestHush)))
	}
}

// pourTranscript gives the writer the transcript as it grows, so that little is left for a close. The closing stage
// cannot do that, since the recorder would overflow during one long slice or checkpoint.
func (c *closing) pourTranscript(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var pouring sync.WaitGroup
	pouring.Go(func() {
		for c.recorder.AwaitPage(ctx) {
			if c.latest.Load() <= c.pourUntil.Load() && c.writer.transcriptBytes() <= c.stagedBytes() {
				c.pouring.Lock()
				c.writer.addTranscript(c.recorder.Pour())
				c.pouring.Unlock()
			}
		}
	})
	return func() {
		cancel()
		pouring.Wait()
	}
}

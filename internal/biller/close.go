package biller

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

const (
	// The windows that close during one commit share the next, up to these limits.
	windowsPerCommit, rowsPerCommit = 1024, 100_000
	// verbatimPeriod is how long after an overlap of its epochs a host's renews are not merged.
	verbatimPeriod = 10 * time.Minute

	// Provisional bills come at most this often, take at most one part in previewShare of the
	// biller's time, and cover at most so many windows.
	previewInterval, previewShare, previewWindows = time.Second, 20, 64
)

// closing is the stage that bills sealed windows, and starts their commits.
type closing struct {
	*pass
	book      *billing.Book
	next      event.Time // the end of the last window that the book closed
	committed event.Time // the end of the last window in the database, once writing is done
	saved     event.Time // the start of the first window that a restart would then read
	closedAt  time.Time
	cursors   map[event.Time][]cell.Cursor // to resume from each window since saved
	pending   billdb.Closing               // the windows for the next commit
	writing   *write                       // nil if there is none

	preview      *billing.Preview // while one is in progress
	previewAt    time.Time        // when the next is due
	previewTook  time.Duration
	previewAsked bool
}

// write is a request of the database that runs beside the closing stage.
type write struct {
	done chan struct{}
	err  error
}

func (w *write) wait() error {
	if w == nil {
		return nil
	}
	<-w.done
	return w.err
}

// start begins a write. No other may be in progress.
func (c *closing) start(do func() error) {
	w := &write{done: make(chan struct{})}
	c.writing = w
	go func() {
		defer close(w.done)
		w.err = do()
	}()
}

func (c *closing) run(ctx context.Context) (err error) {
	defer func() { _ = c.writing.wait() }()
	tick := time.NewTicker(previewInterval / 4)
	defer tick.Stop()
	ready := make(chan struct{})
	close(ready)
	for err == nil {
		jobs, written, previewing := c.jobs, chan struct{}(nil), chan struct{}(nil)
		switch {
		case c.writing != nil:
		case c.next > c.committed:
			c.commit(ctx)
		case c.refreshDue():
			c.store(ctx, billdb.Closing{After: c.committed, Saved: c.book.Refresh()})
		case c.preview != nil && len(jobs) == 0:
			previewing = ready
		case c.preview == nil && !c.previewAsked && c.next >= c.committed && time.Now().After(c.previewAt):
			c.previewAsked = true
			c.previewWanted.Store(true)
			signal(c.wake)
		}
		if c.writing != nil {
			written = c.writing.done
		}
		if len(c.pending.Windows) >= windowsPerCommit || len(c.pending.Rows) >= rowsPerCommit || c.next > c.committed && c.book.Crowded() {
			jobs = nil
		}
		select {
		case j := <-jobs:
			err = c.take(ctx, j)
		case <-written:
			err, c.writing = c.writing.err, nil
		case <-previewing:
			err = c.advancePreview(ctx)
		case <-tick.C:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (c *closing) take(ctx context.Context, j job) error {
	switch {
	case j.refusal != nil:
		if len(c.pending.Windows) > 0 && c.writing.wait() == nil {
			c.commit(ctx)
		}
		return cmp.Or(c.writing.wait(), c.overtaken(ctx), j.refusal)
	case j.preview != nil:
		c.preview, c.previewTook, c.previewAsked = j.preview, 0, false
		return nil
	}
	return c.close(ctx, j)
}

// overtaken returns an error that starts a new pass, if a rival no longer needs the next window.
// Retention follows that rival, so it is no fault if the window has gone.
func (c *closing) overtaken(ctx context.Context) error {
	return c.ask(ctx, func(ctx context.Context) error {
		resume, err := c.db.ResumeBy(ctx, event.MaxTime)
		if err == nil && resume.From > c.next {
			return billdb.ErrOvertaken
		}
		return err
	})
}

// close bills one window, and adds it to the next commit unless the database has it already.
func (c *closing) close(ctx context.Context, j job) error {
	window := billdb.Window{Start: j.Start, End: j.Start.Add(c.window), ClosedAt: event.TimeOf(time.Now())}
	rows, err := c.book.Close(j.Window)
	if inexact, ok := errors.AsType[*billing.InexactError](err); ok {
		for _, host := range inexact.Hosts {
			c.verbatim[host] = window.End.Add(verbatimPeriod)
		}
		c.Log.Info("reading a window again", "window", window.Start, "why", err)
	}
	if err != nil {
		return err
	}
	c.unclosed.Add(-1)
	signal(c.freed)
	c.next, c.cursors[window.Start], c.cursors[window.End] = window.End, j.before, j.after
	resealed := false
	for i, manifest := range j.manifests {
		window.Add(manifest.Tally)
		for _, loss := range manifest.Losses {
			window.Losses = append(window.Losses, billdb.Loss{Cell: c.pin.Cells[i].Name, Loss: loss})
		}
		resealed = resealed || manifest.Resealed
	}
	if window.Start >= max(c.committed, c.From) {
		c.pending.Windows, c.pending.Rows = append(c.pending.Windows, window), append(c.pending.Rows, rows...)
	} else if resealed {
		return c.compare(ctx, window)
	}
	return nil
}

// compare warns if a recovered cell has sealed a closed window again, with other events.
func (c *closing) compare(ctx context.Context, again billdb.Window) error {
	return c.ask(ctx, func(ctx context.Context) error {
		for billed, err := range c.db.Windows(ctx, again.Start, again.End) {
			if err != nil {
				return err
			} else if billed.Tally != again.Tally {
				c.Log.Warn("a recovered cell has other events in a closed window; its bill stands",
					"window", again.Start, "billed_events", billed.Events, "events", again.Events)
			}
		}
		return nil
	})
}

// savePeriod is about the most event time that a restart reads again, beside the open windows.
// A close saves a twentieth of the state if windows are short, and all of it if they are long.
func savePeriod(window time.Duration) time.Duration { return min(20*window, 5*time.Minute) }

func (c *closing) commit(ctx context.Context) {
	commit, period := c.pending, savePeriod(c.window)
	if len(commit.Windows) > 0 && c.upToFirst(commit.Windows[0].Start) {
		period = c.window // all the shards, so that no restart reads a window that was left out
	}
	commit.After, commit.Through, commit.Saved = c.committed, c.next, c.book.Save(period)
	c.pending, c.committed, c.closedAt = billdb.Closing{Rows: make([]billing.Row, 0, len(commit.Rows))}, c.next, time.Now()
	c.store(ctx, commit)
	c.checkMemory(c.book)
}

// store starts a commit with the cursors for its saved state. Once it is done, retention may pass the rest.
func (c *closing) store(ctx context.Context, commit billdb.Closing) {
	c.saved, commit.Cursors = commit.Saved.From, c.cursors[commit.Saved.From]
	maps.DeleteFunc(c.cursors, func(start event.Time, _ []cell.Cursor) bool { return start < c.saved })
	c.start(func() error {
		if err := c.ask(ctx, func(ctx context.Context) error { return c.db.Commit(ctx, commit) }); err != nil {
			return err
		}
		c.retraces = slices.DeleteFunc(slices.Clone(c.retraces), func(r *billing.Retrace) bool { return r.Window < commit.Saved.From })
		for i, cursor := range commit.Cursors {
			c.advertise(i, cursor)
		}
		c.announce(commit)
		return nil
	})
}

func (b *biller) announce(commit billdb.Closing) {
	var events uint64
	for _, w := range commit.Windows {
		if events += w.Events; b.OnClosed != nil {
			b.OnClosed(w.Start, w.End)
		}
		for _, loss := range w.Losses {
			b.Log.Warn("closed a window with a declared loss", "window", w.Start, "cell", loss.Cell, "producer", loss.Producer, "reason", loss.Reason)
		}
	}
	if n := len(commit.Windows); n > 0 {
		b.Log.Info("closed", "from", commit.Windows[0].Start, "to", commit.Windows[n-1].End, "events", events, "rows", len(commit.Rows))
	}
}

// refreshDue reports whether closing has stalled while a restart would still read closed windows.
// A full store may be waiting to free just those, and seal nothing until it has.
func (c *closing) refreshDue() bool {
	const leastStall = 3 * time.Second
	return c.saved < c.committed && c.next == c.committed && time.Since(c.closedAt) > max(leastStall, 2*c.window)
}

// advancePreview works on the bills of the open windows, and stores them once done.
func (c *closing) advancePreview(ctx context.Context) error {
	began := time.Now()
	rows, done, err := c.preview.Step()
	if c.previewTook += time.Since(began); done {
		c.preview, c.previewAt = nil, time.Now().Add(max(previewInterval, previewShare*c.previewTook))
		rows = slices.DeleteFunc(rows, func(r billing.Row) bool { return r.Start < c.From })
		c.start(func() error {
			return c.ask(ctx, func(ctx context.Context) error { return c.db.SetProvisional(ctx, rows) })
		})
	}
	return err
}

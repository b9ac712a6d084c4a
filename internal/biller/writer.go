package biller

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
	"github.com/larchpoint/plimsoll/internal/biller/vigil"
)

const (
	// The windows that close during one commit share the next, up to these limits.
	windowsPerCommit, linesPerCommit = 1024, 100_000
	// bytesPerWrite is the most pages in a transaction, and so about the longest that a window waits for one.
	bytesPerWrite = 2 << 20
	// Garbage is swept once there are so many files, or has waited so long.
	sweepFiles, sweepAfter = 16, 10 * time.Second
)

// writer makes all of a pass's writes, one transaction at a time. Windows go first, unless they wait for a checkpoint,
// and then the pages that a slice waits for. Everything else keeps its order, and so a checkpoint follows its pages,
// and the windows before it.
type writer struct {
	*biller
	session    *billdb.Session
	ctx        context.Context // ends with the writer
	committed  chan struct{}   // tells that windows have been committed
	merges     context.Context
	endMerges  context.CancelFunc
	sweptAt    time.Time
	numberedAt time.Time // see numbers.go
	vigil      *vigil.Vigil
	recorder   *transcript.Recorder
	// inherited is the files that a former standby needs, until a checkpoint of its own names them.
	inherited []int64
	own       ownPages
	// newScratch makes the files of own and spool. Once the book is loaded it is the book's, whose trails make room on a full disk.
	newScratch func() (billing.Scratch, error)
	onClosed   func(billing.Progress) // is told how far each commit has closed the tenants
	ahead      atomic.Pointer[namesAhead]
	lastLead   atomic.Pointer[billdb.Lead] // set once the writer leads
	baseLags   atomic.Bool                 // the base checkpoint is before the end of the last closed window

	mu         sync.Mutex
	changed    chan struct{}  // closed and replaced at each change of what follows
	windows    []*core.Window // until they are committed
	lines      int            // their Weight
	endings    []*core.Ending // of each; nil for a part, or for one that waits for the book to be saved. See keep.go.
	transcript []history.Page // until they are committed, which is no later than the next window
	unnamed    []*core.Window // those, and any that the database has without their names
	staged     []stagedWrite  // until they are committed
	bytes      int            // of their pages, but for those in the spool
	awaited    []int64        // the files that the closing stage has lately asked to read
	spool      spool
	hasClosed  bool // a window or a part
	leads      bool // until it does, the session is the closing stage's; see standby.go
	finishing  bool
}

// stagedWrite has one page, or else tenants or a checkpoint.
type stagedWrite struct {
	billdb.Write
	spooled extent // if its length is not 0, the page's data is there
	own     bool   // whether that is in writer.own, and not in writer.spool
	// follows is the last window that waited when the write was staged. A checkpoint has billed that one, and no later one.
	follows *core.Window
}

func newWriter(ctx context.Context, p *pass, session *billdb.Session) *writer {
	w := &writer{biller: p.biller, session: session, ctx: ctx, committed: make(chan struct{}, 1), changed: make(chan struct{}), sweptAt: time.Now()}
	w.vigil, w.recorder, w.newScratch = p.vigil, p.recorder, p.scratch
	w.merges, w.endMerges = context.WithCancel(ctx)
	w.noteBase()
	return w
}

func (w *writer) noteBase() {
	base := w.session.Base()
	w.baseLags.Store(base != nil && base.Through() < w.closed.Whole)
}

// update waits until ready is true, and then makes a change. Both are called under the lock.
func (w *writer) update(ctx context.Context, ready func() bool, change func()) error {
	for {
		w.mu.Lock()
		changed := w.changed
		if ready == nil || ready() {
			if change != nil {
				change()
				close(changed)
				w.changed = make(chan struct{})
			}
			w.mu.Unlock()
			return nil
		}
		w.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// commit queues a window.
func (w *writer) commit(window *core.Window, ending *core.Ending) error {
	return w.update(w.ctx, func() bool { return len(w.windows) < 2*windowsPerCommit && w.lines < 2*linesPerCommit }, func() {
		w.windows, w.unnamed = append(w.windows, window), append(w.unnamed, window)
		w.lines, w.endings = w.lines+window.Weight(), append(w.endings, ending)
	})
}

func (w *writer) addTranscript(pages []history.Page) {
	_ = w.update(w.ctx, nil, func() { w.transcript = append(w.transcript, pages...) })
}

// transcriptBytes returns how much of the transcript waits to be written.
func (w *writer) transcriptBytes() (bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, page := range w.transcript {
		bytes += len(page.Data)
	}
	return bytes
}

// posted is billing.Options.Posted.
func (w *writer) posted(tenant string, from, to event.Time, visit func(billing.Row, event.Time)) error {
	if err := w.update(w.ctx, func() bool { return len(w.windows) == 0 }, nil); err != nil {
		return err
	}
	posted, err := query(w.ctx, w.biller, func(ctx context.Context) ([]billdb.Adjustment, error) { return w.db.Posted(ctx, tenant, from, to) })
	for _, p := range posted {
		visit(p.Row, p.For)
	}
	return err
}

func (w *writer) hasWindows() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.windows) > 0
}

// stage queues a write that has no pages.
func (w *writer) stage(write billdb.Write) error {
	return w.update(w.ctx, nil, func() {
		staged := stagedWrite{Write: write}
		if n := len(w.windows); n > 0 {
			staged.follows = w.windows[n-1]
		}
		w.staged = append(w.staged, staged)
	})
}

// hasStaged reports whether anything but windows waits to be written.
func (w *writer) hasStaged() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.staged) > 0
}

func (w *writer) stageAndWait(write billdb.Write) error {
	if err := w.stage(write); err != nil {
		return err
	}
	return w.awaitStaged()
}

func (w *writer) awaitStaged() error {
	return w.update(w.ctx, func() bool { return len(w.staged) == 0 }, nil)
}

// finish has run return once the queues are empty.
func (w *writer) finish() { _ = w.update(w.ctx, nil, func() { w.finishing = true }) }

// lead lets the writer begin to commit.
func (w *writer) lead() {
	w.lastLead.Store(w.session.Lead())
	_ = w.update(w.ctx, nil, func() { w.leads = true })
}

func (w *writer) run() error {
	defer w.spool.close()
	defer w.own.close()
	var leads bool
	if err := w.update(w.ctx, func() bool { return w.leads || w.finishing }, func() { leads = w.leads }); err != nil || !leads {
		return err
	}
	for {
		var write billdb.Write
		var unnamed []*core.Window
		var staged []stagedWrite
		var finishing bool
		w.lastLead.Store(w.session.Lead())
		sweep := w.sweepDue()
		resting, wake := context.WithTimeout(w.ctx, time.Second) // to see whether a sweep has become due
		err := w.update(resting, func() bool {
			write, unnamed, staged = w.next()
			finishing = w.finishing
			return len(unnamed)+len(staged)+len(write.Pages) > 0 || finishing || sweep
		}, nil)
		wake()
		switch {
		case err != nil:
			err = context.Cause(w.ctx)
		case len(unnamed)+len(staged)+len(write.Pages) > 0:
			err = w.write(&write, unnamed, staged)
		case finishing:
			return nil
		default:
			err = w.ask(w.ctx, w.session.Sweep)
		}
		if err != nil {
			return err
		}
	}
}

func (w *writer) sweepDue() bool {
	w.session.Spare(slices.Concat(w.inherited, w.vigil.View().Needed, w.recorder.Files()))
	files := len(w.session.Garbage())
	if files == 0 {
		w.sweptAt = time.Now()
	}
	if files >= sweepFiles {
		w.sweptAt = time.Time{} // until all is gone
	}
	return time.Since(w.sweptAt) > sweepAfter
}

// next returns the next transaction, and the windows whose names go with it. It has some windows, or else some
// of the staged writes. If those end with a checkpoint, it also has the windows that wait for that.
func (w *writer) next() (write billdb.Write, unnamed []*core.Window, staged []stagedWrite) {
	write.Windows, write.Pages = w.readyWindows(), slices.Clone(w.transcript)
	w.hastenAwaited()
	for bytes := 0; len(write.Windows) == 0 && len(staged) < len(w.staged) && bytes < bytesPerWrite; {
		part := &w.staged[len(staged)]
		staged = w.staged[:len(staged)+1]
		if part.Checkpoint != nil {
			write.Windows = w.windows[:slices.Index(w.windows, part.follows)+1]
		}
		if len(part.Pages) == 0 {
			break
		}
		bytes += len(part.Pages[0].Data) + part.spooled.length
	}
	return write, w.toName(len(write.Windows)), staged
}

// readyWindows returns the first windows that can share a commit, and wait for no checkpoint.
func (w *writer) readyWindows() []*core.Window {
	last, lines := w.session.Last(), 0
	for i, window := range w.windows {
		if i == windowsPerCommit || lines >= linesPerCommit || i > 0 && window.Start <= w.windows[i-1].Start { // at most one part of a window
			return w.windows[:i]
		}
		if window.Closed != nil && window.HasEvents() && !w.neverSaves {
			return w.windows[:i]
		}
		if window.Closed == nil && !w.neverSaves {
			if !last.Meets(w.endings[i]) {
				return w.windows[:i]
			}
			last = last.Extended(w.endings[i])
		}
		lines += window.Weight()
	}
	return w.windows
}

// checkpointAfter returns the checkpoint that a commit of the first so many windows leaves, or nil if that is the last one.
func (w *writer) checkpointAfter(windows int) (next *core.Checkpoint) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, ending := range w.endings[:windows] {
		if ending != nil {
			next = cmp.Or(next, w.session.Last()).Extended(ending)
		}
	}
	return next
}

// gather adds some staged writes to a transaction, and returns the bytes that they have in memory.
func (w *writer) gather(write *billdb.Write, staged []stagedWrite) (bytes int, err error) {
	for _, part := range staged {
		write.Tenants, write.Checkpoint = part.Tenants, part.Checkpoint
		if w.neverSaves && w.hasClosed {
			write.Checkpoint = nil
		}
		for _, page := range part.Pages {
			bytes += len(page.Data)
			if part.own {
				page.Data, err = w.own.read(part.spooled)
			} else if part.spooled.length > 0 {
				page.Data, err = w.spool.take(part.spooled)
			}
			if err != nil {
				return 0, err
			}
			write.Pages = append(write.Pages, page)
		}
	}
	return bytes, nil
}

func (w *writer) write(write *billdb.Write, unnamed []*core.Window, staged []stagedWrite) error {
	asked, transcribed := time.Now(), len(write.Pages)
	bytes, err := w.gather(write, staged)
	if err == nil {
		unnamed, err = w.addNames(write, unnamed)
	}
	if err != nil {
		return err
	}
	savesBook := write.Checkpoint != nil
	if savesBook {
		write.Checkpoint = w.session.Last().Replaced(write.Checkpoint)
	} else {
		write.Checkpoint = w.checkpointAfter(len(write.Windows))
	}
	base, began := w.session.Base(), time.Now()
	err = w.ask(w.ctx, func(ctx context.Context) error {
		if len(write.Windows) > 0 {
			w.renumber(ctx, write)
		}
		write.ClosedAt = event.TimeOf(time.Now())
		return w.session.Write(ctx, write)
	})
	if err != nil {
		return err
	}
	w.Log.Log(w.ctx, levelOfStage(len(write.Windows) > 0, asked), "committed", "windows", len(write.Windows), "pages", len(write.Pages), "checkpoint", savesBook, "naming", began.Sub(asked), "took", time.Since(began))
	if now := w.session.Base(); now != base {
		w.advertiseBase(now)
	}
	w.noteClosed(w.session)
	if len(write.Windows) > 0 {
		w.onClosed(w.closed.Tenants)
	}
	w.noteBase()
	w.own.noteCommitted(write.Pages)
	if savesBook {
		w.inherited = nil
		w.vigil.Need(nil)
	}
	w.announce(write.Windows)
	lines := 0
	for _, window := range write.Windows {
		lines += window.Weight()
	}
	defer w.session.Tidy(w.ctx)
	defer signal(w.committed)
	return w.update(w.ctx, nil, func() {
		w.windows, w.lines = slices.Delete(w.windows, 0, len(write.Windows)), w.lines-lines
		w.endings, w.transcript = slices.Delete(w.endings, 0, len(write.Windows)), slices.Delete(w.transcript, 0, transcribed)
		w.unnamed = slices.Delete(w.unnamed, 0, len(unnamed))
		w.hasClosed = w.hasClosed || len(write.Windows) > 0
		clear(w.staged[:len(staged)])
		w.staged, w.bytes = w.staged[len(staged):], w.bytes-bytes
	})
}

// announce tells of windows that have been committed.
func (b *biller) announce(windows []*core.Window) {
	lines := b.announceParts(windows)
	windows = slices.DeleteFunc(slices.Clone(windows), func(w *core.Window) bool { return w.LeftOut || w.Closed != nil })
	var events uint64
	var adjustments int
	var unsized int64
	for _, w := range windows {
		events += w.Tally().Events
		lines += len(w.Lines)
		adjustments += len(w.Adjustments)
		unsized = max(unsized, w.Unsized)
		if b.OnCommitted != nil {
			b.OnCommitted(w)
		}
		if b.OnClosed != nil {
			b.OnClosed(w.Start, w.End)
		}
		for _, loss := range w.Losses {
			b.Log.Warn("closed a window with a declared loss", "window", w.Start, "cell", loss.Cell, "producer", loss.Producer, "reason", loss.Reason)
		}
		if len(w.Unresolved) > 0 {
			b.warnUnresolved(w.Start, w.Unresolved)
		}
	}
	if n := len(windows); n > 0 {
		b.Log.Info("closed", "from", windows[0].Start, "to", windows[n-1].End, "events", events, "rows", lines, "adjustments", adjustments, "unsized", unsized)
	}
}

// announceParts tells of the committed windows that are parts, and returns how many rows they have.
func (b *biller) announceParts(windows []*core.Window) (lines int) {
	parts := slices.DeleteFunc(slices.Clone(windows), func(w *core.Window) bool { return w.Closed == nil })
	if len(parts) == 0 {
		return 0
	}
	for _, w := range parts {
		lines += len(w.Lines)
		if b.OnCommitted != nil {
			b.OnCommitted(w)
		}
		if len(w.Unresolved) > 0 {
			b.warnUnresolved(w.Start, w.Unresolved)
		}
	}
	last := parts[len(parts)-1]
	if b.OnClosedEarly != nil {
		b.OnClosedEarly(*last.Closed)
	}
	b.Log.Info("closed for some tenants", "from", parts[0].Start, "to", last.End, "rows", lines, "held_tenants", len(last.Closed.Held))
	return lines
}

func (b *biller) warnUnresolved(window event.Time, all []billing.Unresolved) {
	u := all[0]
	b.Log.Warn("closed a window with unresolved adjustments; `plimsoll bills --unresolved` lists them",
		"window", window, "count", len(all), "first_reason", u.Reason, "for", u.For, "tenant", u.Tenant, "sandbox", u.Sandbox, "cell", u.Cell)
}

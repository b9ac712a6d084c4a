package biller

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
	"github.com/larchpoint/plimsoll/internal/biller/vigil"
)

const (
	// The windows that close during one commit share the next, up to so many and up to linesPerCommit.
	windowsPerCommit = 1024
	// Garbage is swept once there are so many files, or has waited so long.
	sweepFiles, sweepAfter = 16, 10 * time.Second
	// If windows have kept the writer from sweeping for so long, a sweep goes before them.
	sweepOverdue = time.Minute
)

// writer makes all of a pass's writes. It commits one transaction at a time, while streams store the pages. Windows and
// checkpoints keep their order, except that windows pass a checkpoint whose pages are not all stored. Tenants go last.
type writer struct {
	*biller
	session    *billdb.Session
	ctx        context.Context // ends with the writer
	committed  chan struct{}   // tells that windows have been committed
	merges     context.Context
	endMerges  context.CancelFunc
	sweptAt    time.Time  // when there was last no garbage
	overdueAt  time.Time  // see sweepOverdue
	numberedAt time.Time  // see numbers.go
	clocks     cellClocks // likewise
	vigil      *vigil.Vigil
	recorder   *transcript.Recorder
	// inherited is the files that a former standby needs, until a checkpoint of its own names them.
	inherited []int64
	own       ownPages
	labour    labour
	// newScratch makes the files of own and spool. Once the book is loaded it is the book's, whose trails make room on a full disk.
	newScratch func() (billing.Scratch, error)
	onClosed   func(billing.Progress) // is told how far each commit has closed the tenants
	ahead      atomic.Pointer[namesAhead]
	lastLead   atomic.Pointer[billdb.Lead] // set once the writer leads
	baseLags   atomic.Bool                 // the base checkpoint is before the end of the last closed window
	rescue     rescue

	mu          sync.Mutex
	changed     chan struct{}       // closed and replaced at each change of what follows
	windows     []*core.Window      // until they are committed
	lines       int                 // their Weight
	endings     []*core.Ending      // of each; nil for a part, or for one that waits for the book to be saved. See keep.go.
	unnamed     []*core.Window      // those, and any that the database has without their names
	checkpoints []*queuedCheckpoint // until they are committed
	tenants     [][]string          // likewise
	transcript  pageQueue
	poured      []pouredProgress     // see inherit.go
	progress    *transcript.Progress // likewise
	state       pageQueue
	stateSkips  int // how many batches of the transcript have been taken since the last of the state
	spool       spool
	yielding    bool // whether a large book's close has the machine; see yieldToClose
	hurries     int  // how many of the closing stage's tasks wait for the state's pages
	closing     bool // whether windows are being committed
	awaited     bool // whether the closing stage can do nothing until all is stored
	hasClosed   bool // a window or a part
	leads       bool // until it does, the session is the closing stage's; see standby.go
	finishing   bool
}

// queuedCheckpoint is that of a saved book.
type queuedCheckpoint struct {
	*core.Checkpoint
	// follows is the last window that waited when the checkpoint was queued. The book has billed that one, and no later one.
	follows *core.Window
	awaited bool  // by that one or an earlier one, or by a later one whose transcript begins with it
	writing bool  // whether some of its pages are yet to be queued
	failure error // to write them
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
	w.keptThrough.Store(int64(cmp.Or(w.session.Last(), new(core.Checkpoint)).Through()))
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
	w.committing.Store(int64(window.End))
	return w.update(w.ctx, func() bool { return len(w.windows) < 2*windowsPerCommit && w.lines < 2*w.linesPerCommit() }, func() {
		if n := len(w.checkpoints); n > 0 && ending != nil && len(w.windows) == 0 && ending.From() > event.Time(w.keptThrough.Load()) {
			w.checkpoints[n-1].awaited = true
		}
		w.windows, w.unnamed = append(w.windows, window), append(w.unnamed, window)
		w.lines, w.endings = w.lines+window.Weight(), append(w.endings, ending)
	})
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

// stageCheckpoint queues one. It can be committed once end is called, which says that all its pages have been queued, or why not.
func (w *writer) stageCheckpoint(checkpoint *core.Checkpoint, awaited bool) (end func(error)) {
	w.labour.writing.advance()
	queued := &queuedCheckpoint{Checkpoint: checkpoint, awaited: awaited, writing: true}
	_ = w.update(w.ctx, nil, func() {
		if n := len(w.windows); n > 0 {
			queued.follows = w.windows[n-1]
		}
		w.checkpoints = append(w.checkpoints, queued)
	})
	return func(err error) {
		w.labour.writing.advance()
		_ = w.update(w.ctx, nil, func() { queued.writing, queued.failure = err != nil, err })
	}
}

func (w *writer) stageTenants(tenants []string) {
	_ = w.update(w.ctx, nil, func() { w.tenants = append(w.tenants, tenants) })
}

// hasStaged reports whether anything but windows and their transcript waits to be written.
func (w *writer) hasStaged() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.isStored()
}

func (w *writer) isStored() bool { return len(w.checkpoints)+len(w.tenants) == 0 && w.state.isEmpty() }

func (w *writer) awaitStaged() error {
	_ = w.update(w.ctx, nil, func() { w.awaited = true })
	return w.update(w.ctx, w.isStored, func() { w.awaited = false })
}

// isSaving reports whether a checkpoint is yet to be committed, and whether a window or a part waits for that.
func (w *writer) isSaving() (saving, awaited bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.checkpoints) > 0, w.awaitsSave()
}

// awaitsSave is called under the lock.
func (w *writer) awaitsSave() bool {
	return slices.ContainsFunc(w.checkpoints, func(c *queuedCheckpoint) bool { return c.awaited })
}

// finish has run return once the queues are empty.
func (w *writer) finish() { _ = w.update(w.ctx, nil, func() { w.finishing = true }) }

// lead lets the writer begin to commit. It takes the inheritance.
func (w *writer) lead(left *transcript.Progress) {
	w.recorder.Lead(left)
	w.vigil.Report(w.working)
	w.lastLead.Store(w.session.Lead())
	_ = w.update(w.ctx, nil, func() {
		w.own.keepOnly(w.state.files)
		w.leads = true
	})
}

func (w *writer) run() error {
	defer w.spool.close()
	defer w.own.close()
	var leads bool
	if err := w.update(w.ctx, func() bool { return w.leads || w.finishing }, func() { leads = w.leads }); err != nil || !leads {
		return err
	}
	group, ctx := errgroup.WithContext(w.ctx)
	group.Go(func() error { return w.commitAll(ctx, group) })
	if err := group.Wait(); !errors.Is(err, errFinished) {
		return err
	}
	return nil
}

// errFinished ends the streams.
var errFinished = errors.New("the writer has finished")

// commitAll makes the commits. It starts the streams after the first, which takes them from any other biller.
func (w *writer) commitAll(ctx context.Context, group *errgroup.Group) error {
	w.overdueAt = time.Now().Add(sweepOverdue)
	for streaming := false; ; {
		if store := w.session.Streams(); store != nil && !streaming {
			streams, _ := store.Limits()
			for number := range streams {
				group.Go(func() error { return w.stream(ctx, store, number) })
			}
			streaming = true
		}
		w.lastLead.Store(w.session.Lead())
		var write billdb.Write
		var unnamed []*core.Window
		var needsStreams, writes, finished bool
		var failure error
		sweep := w.sweepDue()
		resting, wake := context.WithTimeout(ctx, time.Second) // to see whether a sweep has become due
		err := w.update(resting, func() bool {
			write, unnamed = w.next()
			needsStreams = !streaming && (!w.transcript.isEmpty() || !w.state.isEmpty())
			writes = len(unnamed)+len(write.Tenants) > 0 || write.Checkpoint != nil
			finished = w.finishing && w.isStored() && w.transcript.isEmpty()
			if len(w.checkpoints) > 0 {
				failure = w.checkpoints[0].failure
			}
			return failure != nil || needsStreams || writes || finished || sweep
		}, nil)
		wake()
		switch {
		case err != nil:
			err = context.Cause(ctx)
		case failure != nil:
			err = failure
		case needsStreams:
			err = w.askWithRoom(ctx, w.session.Touch)
		case writes && (!sweep || time.Now().Before(w.overdueAt)):
			err = w.write(ctx, &write, unnamed)
		case finished && !writes:
			return errFinished
		default:
			err = w.askWithRoom(ctx, w.session.Sweep)
			w.overdueAt = time.Now().Add(time.Second)
		}
		if err != nil {
			return err
		}
	}
}

func (w *writer) spare() {
	w.session.Spare(slices.Concat(w.inherited, w.vigil.View().Needed, w.transcriptFiles()))
}

func (w *writer) sweepDue() bool {
	w.spare()
	files := len(w.session.Garbage())
	if files == 0 {
		w.sweptAt, w.overdueAt = time.Now(), time.Now().Add(sweepOverdue)
	}
	if files >= sweepFiles {
		w.sweptAt = time.Time{} // until all is gone
	}
	return time.Since(w.sweptAt) > sweepAfter
}

// next returns the next transaction, and the windows whose names go with it. A checkpoint comes with the windows that wait for it.
// Their bills are staged beside its last few seconds of pages, but no sooner, since they carry the time of their close.
func (w *writer) next() (write billdb.Write, unnamed []*core.Window) {
	write.Windows = w.readyWindows()
	if len(w.checkpoints) > 0 && !w.checkpoints[0].writing {
		first := w.checkpoints[0]
		billed := w.windows[:slices.Index(w.windows, first.follows)+1]
		waiting := len(billed) > 0 && len(write.Windows) == 0
		if waiting && w.state.waitingBytes <= 4*w.savingBytes() || (waiting || len(billed) == 0) && !w.state.hasAny(first.Files()) {
			write.Windows, write.Checkpoint = billed, first.Checkpoint
		}
	}
	if len(write.Windows) == 0 && write.Checkpoint == nil && len(w.tenants) > 0 {
		write.Tenants = w.tenants[0]
	}
	return write, w.toName(len(write.Windows))
}

// readyWindows returns the first windows that can share a commit, and wait for no checkpoint.
func (w *writer) readyWindows() []*core.Window {
	last, lines := w.session.Last(), 0
	for i, window := range w.windows {
		if i == windowsPerCommit || lines >= w.linesPerCommit() || i > 0 && window.Start <= w.windows[i-1].Start { // at most one part of a window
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

func (w *writer) write(ctx context.Context, write *billdb.Write, unnamed []*core.Window) error {
	asked, savesBook, written := time.Now(), write.Checkpoint != nil, sync.OnceFunc(w.labour.writing.begin())
	defer written()
	w.labour.writing.advance()
	if w.neverSaves && w.hasClosed {
		write.Checkpoint = nil
	}
	unnamed, err := w.addNames(write, unnamed)
	if err != nil {
		return err
	}
	if write.Checkpoint != nil {
		write.Checkpoint = w.session.Last().Replaced(write.Checkpoint)
	} else {
		write.Checkpoint = w.checkpointAfter(len(write.Windows))
	}
	write.Await = untimed(w.makingRoom(w.awaitPages(write.Checkpoint)))
	var furthest atomic.Int64 // of any try, so that a commit which fails again and again is no progress
	base, began := w.session.Base(), time.Now()
	_ = w.update(ctx, nil, func() { w.closing = len(write.Windows) > 0 })
	err = w.askWithRoom(ctx, func(ctx context.Context) error {
		if len(write.Windows) > 0 {
			w.renumber(ctx, write)
		}
		write.ClosedAt = event.TimeOf(time.Now())
		write.OnStaging = func(pages int64) {
			if timerOf(ctx).restart(); pages > furthest.Load() {
				furthest.Store(pages)
				w.labour.writing.advance()
			}
		}
		return w.session.Write(ctx, write)
	})
	if err != nil {
		return err
	}
	w.Log.Log(w.ctx, levelOfStage(len(write.Windows) > 0, asked), "committed", "windows", len(write.Windows), "checkpoint", savesBook, "naming", began.Sub(asked),
		"staging", max(write.Staged.Sub(began), 0), "took", time.Since(began))
	if now := w.session.Base(); now != base {
		w.advertiseBase(now)
	}
	w.noteClosed(w.session)
	if len(write.Windows) > 0 {
		w.onClosed(w.closed.Tenants)
	}
	w.noteBase()
	if savesBook {
		w.inherited = nil
		w.vigil.Need(nil)
	}
	written()
	w.announce(write.Windows)
	lines := 0
	for _, window := range write.Windows {
		lines += window.Weight()
	}
	defer w.labour.writing.begin()()
	defer w.session.Tidy(w.ctx)
	defer signal(w.committed)
	return w.update(w.ctx, nil, func() {
		w.windows, w.lines = slices.Delete(w.windows, 0, len(write.Windows)), w.lines-lines
		w.endings = slices.Delete(w.endings, 0, len(write.Windows))
		w.unnamed = slices.Delete(w.unnamed, 0, len(unnamed))
		w.hasClosed, w.closing = w.hasClosed || w.closing, false
		if savesBook {
			w.checkpoints = slices.Delete(w.checkpoints, 0, 1)
		}
		if len(write.Tenants) > 0 {
			w.tenants = slices.Delete(w.tenants, 0, 1)
		}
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
		adjustments += w.Adjustments.Len()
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
		b.warnUnresolved(w)
	}
	if n := len(windows); n > 0 {
		last := windows[n-1]
		facts := []any{"from", windows[0].Start, "to", last.End, "events", events, "rows", lines, "adjustments", adjustments, "unsized", unsized}
		if last.CompleteThrough != event.Unset && last.CompleteThrough < last.End {
			facts = append(facts, "complete_through", last.CompleteThrough, "passed_hosts", len(last.Passed))
		}
		b.Log.Info("closed", facts...)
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
		b.warnUnresolved(w)
	}
	last := parts[len(parts)-1]
	if b.OnClosedEarly != nil {
		b.OnClosedEarly(*last.Closed)
	}
	b.Log.Info("closed for some tenants", "from", parts[0].Start, "to", last.End, "rows", lines, "held_tenants", len(last.Closed.Held))
	return lines
}

func (b *biller) warnUnresolved(w *core.Window) {
	if w.UnresolvedCount() == 0 {
		return
	}
	u := w.FirstUnresolved()
	b.Log.Warn("closed a window with unresolved adjustments; `plimsoll bills --unresolved` lists them",
		"window", w.Start, "count", w.UnresolvedCount(), "first_reason", u.Reason, "for", u.For, "tenant", u.Tenant, "sandbox", u.Sandbox, "cell", u.Cell)
}

package core

import (
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/reader"
)

// With Config.ByTenant, a window is committed in parts: one for each group of tenants that becomes
// final in every cell before the window is sealed, and the last with the window itself. A part is a
// function of its tenants' events alone, so a restart may group the tenants in another way. It leaves
// out the rows that the database has.

// SavedEarly is what the database holds of the windows from Saved.ClosedThrough on.
type SavedEarly struct {
	Closed billing.Progress      // how far each tenant's windows are closed
	Events map[event.Time]uint64 // in the rows of each window
}

// earlyIntake is the Intake's part.
type earlyIntake struct {
	final  billing.Progress // in every cell, as far as they have said
	stale  bool             // a cell has said more since final was worked out
	idleAt event.Time       // no part is due for as long as Intake.next is this, unless final is stale
	handed billing.Progress // to the Closer
	// sealedOf is what each cell has in the sealed slices of the window that Intake.next is in.
	sealedOf []event.Tally
}

func newEarlyIntake(cells int, from *Checkpoint) earlyIntake {
	if from == nil {
		return earlyIntake{sealedOf: make([]event.Tally, cells)}
	}
	return earlyIntake{handed: from.Ahead, sealedOf: slices.Clone(from.Tallies)}
}

// Take folds each cell's next pages. A stream's first page is empty. It keeps no reference to their batches.
func (in *Intake) Take(pages [][]*reader.Page) error {
	if !in.config.ByTenant {
		return in.take(pages)
	}
	// What a page says of the tenants is checked against the events up to that page, and no others.
	first, rest := make([][]*reader.Page, len(pages)), make([][]*reader.Page, len(pages))
	for i := range pages {
		cut := len(pages[i])
		for cut > 0 && pages[i][cut-1].Early == nil {
			cut--
		}
		first[i], rest[i] = pages[i][:cut], pages[i][cut:]
	}
	if err := in.take(first); err != nil {
		return err
	}
	for i := range first {
		if n := len(first[i]); n > 0 {
			if err := in.noteEarly(i, first[i][n-1]); err != nil {
				return err
			}
		}
	}
	return in.take(rest)
}

// noteEarly takes a cell's word for who is final, if it has read what that cell has landed.
func (in *Intake) noteEarly(i int, page *reader.Page) error {
	window, early := in.config.Window, page.Early
	from := page.Watermark.Window(window)
	if from < max(in.next.Window(window), in.saved.ClosedThrough, in.config.From) || page.Watermark < in.next {
		return nil // the cell is repeating what was billed or left out
	}
	read := in.Tally(i, from, early.Frontier)
	if from < in.next {
		read.Add(in.early.sealedOf[i])
	}
	if read != early.Tally {
		if in.saved.Checkpoint == nil && in.feeds[i].opening.Watermark > from {
			return nil // retention has dropped some, which the window's own check will say
		}
		return fmt.Errorf("the windows from %v to %v stay open: read %d events (%d moved, digest %v) from cell %q, which has landed %d (%d moved, digest %v)",
			from, early.Frontier, read.Events, read.Moved, read.Digest, in.config.Names[i], early.Events, early.Moved, early.Digest)
	}
	said := billing.Progress{Through: early.Frontier, Held: early.HeldTenants}
	f := in.feeds[i]
	f.final = f.final.Combine(said, func(was, now event.Time) event.Time { return max(was, now.Window(window)) })
	in.early.stale = true
	return nil
}

// noteSealed counts a slice that has left the Folder.
func (in *Intake) noteSealed(slice *fold.Slice) {
	for i, tally := range slice.Tallies {
		in.early.sealedOf[i].Add(tally)
	}
	if slice.End == slice.End.Window(in.config.Window) {
		clear(in.early.sealedOf)
	}
}

// Reach returns the highest time before which a cell has given all the events of some tenant.
func (in *Intake) Reach(cell int) event.Time {
	return max(in.feeds[cell].watermark, in.feeds[cell].final.Through)
}

// Frontier returns the lowest Reach. Without Config.ByTenant it is Low.
func (in *Intake) Frontier() event.Time {
	frontier := event.MaxTime
	for i := range in.feeds {
		frontier = min(frontier, in.Reach(i))
	}
	return frontier
}

// refreshFinal works out each tenant's last window that is final in every cell.
func (in *Intake) refreshFinal() {
	e := &in.early
	for _, f := range in.feeds {
		if sealed := f.watermark.Window(in.config.Window); sealed > f.floor {
			f.final, f.floor = f.final.Max(billing.Progress{Through: sealed}), sealed
			e.stale = true
		}
	}
	if !e.stale {
		return
	}
	e.final, e.stale, e.idleAt = billing.Progress{Through: event.MaxTime}, false, event.Unset
	for _, f := range in.feeds {
		e.final = e.final.Min(f.final)
	}
}

// Part is a window for the Closer to bill early, for some tenants.
type Part struct {
	sealed *Sealed // an empty slice, at the start of the first that is open
	copies []*fold.Slice
	next   billing.Progress
	level  event.Time // as in Window
}

// due returns the next window of each tenant that has a final one, and which of those goes first, or MaxTime.
func (in *Intake) due(open, sealed event.Time) (due billing.Progress, start event.Time) {
	due = in.early.handed.Combine(in.early.final, func(handed, final event.Time) event.Time {
		if max(handed, open) >= final || handed <= open && open < sealed { // in that case the whole window is next
			return event.MaxTime
		}
		return max(handed, open)
	})
	start = due.Through
	for _, t := range due.Held {
		if due.Through == event.MaxTime {
			start = min(start, t)
		}
	}
	return due, start
}

// NextPart returns a window that has become final for more tenants, or nil. The Closer must get
// parts and sealed slices in the order that they were returned, and Next must have been called.
// The tenants that no host holds come first, so that they never wait for others to catch up.
func (in *Intake) NextPart() *Part {
	window := in.config.Window
	open := in.next.Window(window)
	if !in.config.ByTenant || in.next == event.Unset || open < max(in.saved.ClosedThrough, in.config.From) {
		return nil
	}
	sealed := in.Low().Window(window)
	if in.Frontier().Window(window) == sealed && in.early.handed.Through <= sealed {
		return nil
	}
	in.refreshFinal()
	if in.early.idleAt == in.next {
		return nil
	}
	due, start := in.due(open, sealed)
	if start == event.MaxTime {
		in.early.idleAt = in.next
		return nil
	}
	in.early.handed = in.early.handed.Combine(due, func(handed, due event.Time) event.Time {
		if due == start {
			return start.Add(window)
		}
		if handed <= open {
			return event.Unset
		}
		return handed
	})
	part := &Part{sealed: &Sealed{recovered: in.recovered, Slice: &fold.Slice{Start: in.next, End: in.next}}, copies: in.Copy(max(start, in.next)), next: in.early.handed}
	if _, more := in.due(open, sealed); more == event.MaxTime && open >= sealed {
		part.level = in.early.handed.Through
	}
	for _, f := range in.feeds {
		c := sealedCell{opening: f.opening, life: f.cursor.Life, level: f.level, before: f.resumeAt(in.next), seqs: f.seqs.copy(start)}
		part.sealed.cells = append(part.sealed.cells, c)
	}
	return part
}

// ClosePart bills a part. The Window that it returns has Closed set, and is Repeated if the database has all of it.
func (c *Closer) ClosePart(p *Part) (commit Commit, err error) {
	open := p.sealed.Start.Window(c.Window)
	for i := range p.sealed.cells {
		if err := c.check(p.sealed, i, open); err != nil {
			return commit, fmt.Errorf("window %v stays open: %w", open, err)
		}
	}
	if c.cursors == nil {
		commit.First, err = c.begin(p.sealed)
	} else {
		commit.First, err = c.rebuild(p.copies[0].Start)
	}
	if err != nil {
		return commit, err
	}
	bill, err := c.book.CloseEarly(p.copies, p.next)
	if err != nil {
		return commit, err
	}
	start := p.copies[0].Start.Window(c.Window)
	w := &Window{Start: start, End: start.Add(c.Window), Level: p.level, CellLevels: p.sealed.levels(), Bill: bill}
	c.dropCommitted(w)
	closed := c.early.Closed.Max(c.book.Ahead).Max(billing.Progress{Through: open})
	if closed.Equal(c.early.Closed.Max(billing.Progress{Through: open})) {
		commit.Repeated = w
	} else {
		c.early.Closed = closed
		c.early.Events[start] += w.Events()
		commit.Window = w
	}
	w.Closed = &closed
	for _, cell := range p.sealed.cells {
		w.Lives = append(w.Lives, cell.life)
	}
	c.noteSeqs(w, p, commit.Window != nil)
	return commit, nil
}

// noteSeqs gives a part all that has been read of its window. After a restart, the database may have a part
// that has yet to be read again. Only a new part then has anything to add.
func (c *Closer) noteSeqs(w *Window, p *Part, isNew bool) {
	unread := c.early.Closed.Combine(c.book.Ahead, func(closed, read event.Time) event.Time {
		if read < w.End && w.End <= closed {
			return w.End
		}
		return event.Unset
	})
	lacks := !unread.Equal(billing.Progress{})
	if lacks && !isNew || c.early.Events[w.Start] == 0 {
		return
	}
	if w.PartsEvents = c.early.Events[w.Start]; lacks {
		w.LacksEvents = w.PartsEvents - w.Events()
	}
	for i, cell := range p.sealed.cells {
		if w.Start == p.sealed.Start.Window(c.Window) {
			cell.seqs = cell.seqs.with(c.seqs[i])
		}
		w.Seqs = append(w.Seqs, cell.seqs)
	}
}

// dropCommitted leaves out the tenants whose rows an earlier run has committed.
func (c *Closer) dropCommitted(w *Window) {
	closed := c.saved.Early.Closed
	if closed.Through < w.End {
		return
	}
	w.Lines = slices.DeleteFunc(w.Lines, func(l billing.Line) bool { return closed.Of(l.Tenant) >= w.End })
	w.Adjustments = slices.DeleteFunc(w.Adjustments, func(a billing.Adjustment) bool { return closed.Of(a.Tenant) >= w.End })
	w.Unresolved = slices.DeleteFunc(w.Unresolved, func(u billing.Unresolved) bool {
		committed := closed.Of(u.Tenant) >= w.End
		if committed {
			c.carry(u)
		}
		return committed
	})
}

// finishParts makes a whole window the last of its parts, and checks that the parts have all its events.
func (c *Closer) finishParts(w *Window) {
	adjustments, unresolved := len(w.Adjustments), len(w.Unresolved)+len(c.disputes)
	c.dropCommitted(w)
	w.Early.Adjustments += int64(adjustments - len(w.Adjustments))
	w.Early.Unresolved += int64(unresolved - len(w.Unresolved) - len(c.disputes))
	billed, sealed := c.early.Events[w.Start]+w.Events(), w.Tally().Events
	delete(c.early.Events, w.Start)
	if c.early.Closed.Through >= w.End && billed != sealed {
		c.dispute(billing.Unresolved{
			For: w.Start, Reason: billing.Resealed,
			Detail: fmt.Sprintf("billed %d events, some before the window was sealed; the cells now have %d", billed, sealed),
		})
	}
}

// Events counts those in the window's lines.
func (w *Window) Events() (n uint64) {
	for i := range w.Lines {
		n += w.Lines[i].Events
	}
	return n
}

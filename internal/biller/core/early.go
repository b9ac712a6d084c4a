package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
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

// Take folds each cell's next pages. A stream's first page is empty. It keeps no reference to their batches, but for Recycler.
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
	if from < max(in.next.Window(window), in.saved.ClosedThrough, in.config.From) || page.Watermark < in.next || !in.mayCloseEarly(from) {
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
	f.early, in.early.stale = *early, true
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
	return max(in.feeds[cell].low, in.feeds[cell].final.Through)
}

// Frontier returns the lowest Reach. Without Config.ByTenant it is Low.
func (in *Intake) Frontier() event.Time {
	frontier := event.MaxTime
	for i := range in.feeds {
		frontier = min(frontier, in.Reach(i))
	}
	return frontier
}

// FinalThrough returns the lowest of the cells' frontiers as they last gave them. Unlike Frontier, it also rises within a window.
func (in *Intake) FinalThrough() event.Time {
	through := event.MaxTime
	for _, f := range in.feeds {
		through = min(through, max(f.low, f.early.Frontier))
	}
	return through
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
	start  event.Time
	copies []*fold.Slice
	next   billing.Progress
	level  event.Time // as in Window
}

// Start returns that of the part's window.
func (p *Part) Start() event.Time { return p.start }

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
	if !in.config.ByTenant || in.next == event.Unset || open < max(in.saved.ClosedThrough, in.config.From) || !in.mayCloseEarly(open) {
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
	part := &Part{sealed: &Sealed{recovered: in.recovered, Slice: &fold.Slice{Start: in.next, End: in.next}}, start: start, copies: in.Copy(max(start, in.next)), next: in.early.handed}
	if _, more := in.due(open, sealed); more == event.MaxTime && open >= sealed {
		part.level = in.early.handed.Through
	}
	in.noteSpans()
	for _, f := range in.feeds {
		c := sealedCell{opening: f.opening, life: f.cursor.Life, level: f.level, before: f.resumeAt(in.next), seqs: f.seqs.copy(start)}
		c.manifest = f.lossesIn(start, window)
		part.sealed.cells = append(part.sealed.cells, c)
	}
	return part
}

// lossesIn returns the losses and drops that the cell has so far in a window, sealed or not.
func (f *feed) lossesIn(start event.Time, window time.Duration) cell.Manifest {
	if m, sealed := f.manifests[start]; sealed {
		return cell.Manifest{Losses: m.Losses, Drops: m.Drops}
	}
	misses := func(from, to event.Time) bool { return from >= start.Add(window) || to < start }
	return cell.Manifest{
		Losses: slices.DeleteFunc(slices.Clone(f.early.Losses), func(l cell.Loss) bool { return misses(l.From, l.To) }),
		Drops:  slices.DeleteFunc(slices.Clone(f.early.Drops), func(d cell.Drop) bool { return misses(d.From, d.To) }),
	}
}

// ClosePart bills a part. The Window that it returns has Closed set.
func (c *Closer) ClosePart(p *Part) (outcome Outcome, err error) {
	if err := c.checkLives(p.sealed); err != nil {
		return outcome, err
	}
	open := p.sealed.Start.Window(c.Window)
	for i := range p.sealed.cells {
		if err := c.check(p.sealed, i, open); err != nil {
			return outcome, fmt.Errorf("window %v stays open: %w", open, err)
		}
	}
	if c.cursors == nil {
		outcome.First, err = c.begin(p.sealed)
	} else {
		outcome.First, err = c.rebuild(p.copies[0].Start)
	}
	if err != nil {
		return outcome, err
	}
	bill, err := c.book.CloseEarly(p.copies, p.next)
	if err != nil {
		return outcome, err
	}
	outcome.Part = &Window{
		Start: p.start, End: p.start.Add(c.Window), Closed: new(c.book.Ahead), Level: p.level, CellLevels: p.sealed.levels(), Bill: bill, source: p.sealed,
		Recoveries: p.sealed.recoveries(),
	}
	for _, from := range p.sealed.cells {
		outcome.Part.Lives = append(outcome.Part.Lives, from.life)
	}
	c.noteLosses(outcome.Part)
	return outcome, nil
}

// graft takes over the tenants that are ahead in a later checkpoint than the one that was loaded.
func (c *Closer) graft(later *Checkpoint) error {
	if later.Rebuilt != c.book.Rebuilt {
		return nil // the upgrade from release 0.1 has yet to read the cells again, for every tenant
	}
	err := c.book.Graft(later.State)
	grafted := *c.saved.Checkpoint
	grafted.Ahead = c.book.Ahead
	c.saved.Checkpoint = &grafted
	return err
}

// HasEvents reports whether Events is above 0.
func (w *Window) HasEvents() bool {
	for i := range w.Lines {
		if w.Lines[i].Events > 0 {
			return true
		}
	}
	return false
}

// Events counts those in the window's lines.
func (w *Window) Events() (n uint64) {
	for i := range w.Lines {
		n += w.Lines[i].Events
	}
	return n
}

package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/migrate"
)

// backdating is how long before a cell's first window an event can still be charged.
const backdating = 7 * 24 * time.Hour

// Closer bills sealed slices. Its methods must not overlap. After an error it cannot be used.
type Closer struct {
	Config
	saved Saved
	first *Checkpoint // that it has made, if the database had none
	book  *billing.Book
	early SavedEarly // with the parts that it has returned

	// As in Checkpoint, for the book as it is.
	cursors   []cell.Cursor
	lives     []uint64
	tallies   []event.Tally
	seqs      []Seqs
	disputes  []billing.Unresolved
	recovered map[int][]billing.Progress
	leasing   []int
	unproven  map[int]Unproven

	recorded     []EntryHash                       // those of Saved
	carried      map[billing.Unresolved]event.Time // those that carry has taken, with how far the book had come
	followed     bool                              // whether Follow has taken in windows or parts that another biller committed
	savedByOther event.Time                        // how far the book has come that another biller has saved since this one was loaded, or Unset
	sawRecovery  bool                              // whether a slice has come from another life of a cell than the checkpoint
}

// Book returns the Closer's book, whose slices only the Closer may advance.
func (c *Closer) Book() *billing.Book { return c.book }

func (c *Closer) load(from *Checkpoint) (err error) {
	if len(from.Cursors) != c.Cells || len(from.Lives) != c.Cells || len(from.Tallies) != c.Cells {
		return fmt.Errorf("%w: its checkpoint is for other cells", billing.ErrBadState)
	}
	c.cursors, c.lives, c.tallies = from.Cursors, from.Lives, slices.Clone(from.Tallies)
	c.seqs, c.recovered, c.leasing = cloneSeqs(from.Seqs, c.Cells), from.Recovered, from.Leasing
	c.unproven = cloneUnproven(from.Unproven)
	for _, dispute := range from.Disputes {
		if dispute.Reason != billing.Resealed {
			c.carry(dispute)
			continue
		}
		billed, err := c.Billed(dispute.For, dispute.For+1)
		if err != nil {
			return err
		}
		if len(billed) == 1 && !slices.Contains(billed[0].Disputed, dispute.Cell) {
			c.disputes = append(c.disputes, dispute)
		}
	}
	if err := c.book.Load(from.State); err != nil || from.Transcript == nil {
		return err
	}
	c.saved.Checkpoint, err = c.replay(from)
	return err
}

// Outcome is what billing a slice or a part leads to. Either field may be nil.
type Outcome struct {
	// First is a checkpoint that must be committed before any window: a new database's first, or one that
	// has what an upgrade read from the cells.
	First *Checkpoint
	// Part is the bill of some tenants, or the last part of its window. It must go to Closer.Admit before
	// the Closer bills or saves anything more.
	Part *Window
}

// Close bills a slice. If that ends a window, it returns the window's last part.
func (c *Closer) Close(s *Sealed) (outcome Outcome, err error) {
	if err := c.checkLives(s); err != nil {
		return outcome, err
	}
	if s.Start == s.End {
		return outcome, c.passResealed(s)
	}
	start := s.Start.Window(c.Window)
	if outcome.First, err = c.rebuild(s.Start); err != nil {
		return outcome, err
	}
	if err := c.compare(s); err != nil {
		return outcome, err
	}
	for i := range s.cells {
		c.tallies[i].Add(s.Tallies[i])
		c.countLate(i, &s.cells[i], start)
		err := c.check(s, i, start)
		if m := s.cells[i].manifest; err == nil && m.End > c.saved.closed().Through {
			err = c.checkWrittenOff(i, m, event.Unset)
		}
		if err != nil {
			return outcome, fmt.Errorf("window %v stays open: %w", start, err)
		}
	}
	if c.cursors == nil {
		if outcome.First, err = c.begin(s); err != nil {
			return outcome, err
		}
	}
	c.seqs = c.seqsThrough(s)
	if err := c.advance(s.Slice); err != nil {
		return outcome, err
	}
	c.note(s, func(c *sealedCell) cell.Cursor { return c.after })
	if s.End == start.Add(c.Window) {
		if err := c.disputeLost(start, c.tallies); err != nil {
			return outcome, err
		}
		bill, err := c.book.Close()
		if err != nil {
			return outcome, err
		}
		outcome.Part = c.lastPart(s, start, bill)
		if err := c.prove(outcome.Part); err != nil {
			return outcome, err
		}
		c.book.Proven(outcome.Part.CompleteThrough)
		return outcome, c.noteLeasing(start)
	}
	return outcome, nil
}

func (c *Closer) advance(slice *fold.Slice) error {
	if start := slice.Start.Window(c.Window); start < c.From { // a window that is left out cannot be adjusted
		release := c.book.Guard.Hold()
		c.book.Since = max(c.book.Since, start.Add(c.Window))
		release()
	}
	return c.book.Advance(slice)
}

// passResealed moves the cursors past the windows that an empty slice has to compare. A checkpoint has them
// together with the disputes. The lives stay those that the book was read in.
func (c *Closer) passResealed(s *Sealed) error {
	c.cursors = slices.Clone(c.cursors)
	for i, from := range s.cells {
		if from.from < from.to {
			c.cursors[i] = from.after
		}
	}
	return c.compare(s)
}

// begin returns the checkpoint of an empty book, at the start of the first slice.
func (c *Closer) begin(s *Sealed) (*Checkpoint, error) {
	defer c.book.Guard.Hold()()
	c.book.AsOf = s.Start
	c.book.Since = max(s.Start.Add(-backdating).Window(c.Window), event.Unset)
	c.book.Truncated = slices.ContainsFunc(s.cells, func(c sealedCell) bool { return c.opening.Watermark != event.Unset })
	if c.book.Truncated {
		c.book.Since = s.Start
		c.book.SetsDropped = slices.ContainsFunc(s.cells, func(c sealedCell) bool { return c.opening.Watermark != event.Unset && c.opening.Level >= 2 })
		c.carry(billing.LeasesDropped(max(c.From, s.Start.Window(c.Window))))
	}
	c.note(s, func(c *sealedCell) cell.Cursor { return c.before })
	first, _, err := c.Checkpoint()
	if err == nil {
		clear(first.Tallies)
		first.Unproven, c.first = nil, first
	}
	return first, err
}

// rebuild returns a checkpoint if billing from a time on needed the cells to be read again, or else nil.
func (c *Closer) rebuild(start event.Time) (*Checkpoint, error) {
	if rebuilt, err := migrate.Rebuild(c.book, start); !rebuilt {
		return nil, err
	}
	checkpoint, _, err := c.Checkpoint()
	return checkpoint, err
}

func (c *Closer) note(s *Sealed, cursor func(*sealedCell) cell.Cursor) {
	c.cursors, c.lives = make([]cell.Cursor, c.Cells), make([]uint64, c.Cells)
	c.recovered = s.recovered
	for i := range s.cells {
		c.cursors[i], c.lives[i] = cursor(&s.cells[i]), s.cells[i].life
	}
}

// Outline returns the times, lives and seqs of the window that a slice ends, before that slice is closed.
func (c *Closer) Outline(s *Sealed) *Window {
	w := &Window{Start: s.Start.Window(c.Window), End: s.End}
	if w.Start < c.From {
		return w
	}
	w.Seqs = c.seqsThrough(s)
	for i := range s.cells {
		w.Lives = append(w.Lives, s.cells[i].life)
	}
	return w
}

// lastPart closes the window that a slice ends, for the tenants that no earlier part has had.
func (c *Closer) lastPart(s *Sealed, start event.Time, bill billing.Bill) *Window {
	w := &Window{Start: start, End: s.End, Tallies: c.tallies, Seqs: c.seqs, Lives: c.lives, CellLevels: s.levels(), Bill: bill, source: s}
	w.Recoveries = s.recoveries()
	c.tallies, c.seqs = make([]event.Tally, c.Cells), make([]Seqs, c.Cells)
	c.noteLosses(w)
	return w
}

// noteLosses gives a window or a part its losses and drops.
func (c *Closer) noteLosses(w *Window) {
	s := w.source
	for i := range s.cells {
		for _, loss := range s.cells[i].manifest.Losses {
			w.Losses = append(w.Losses, Loss{Cell: c.Names[i], Loss: loss})
		}
		w.Drops = appendDrops(w.Drops, c.Names[i], s.cells[i].manifest.Drops)
		if loss, lacks := c.lossOf(i, w); lacks {
			w.Losses = append(w.Losses, Loss{Cell: c.Names[i], Loss: loss})
		}
	}
}

// matches reports whether the manifests of the window that a slice ends have these tallies.
func (s *Sealed) matches(tallies []event.Tally) bool {
	return slices.EqualFunc(s.cells, tallies, func(c sealedCell, t event.Tally) bool { return c.manifest.Tally == t })
}

// Checkpoint saves the book as it is, and returns how many bytes that took. A slice must have been closed.
func (c *Closer) Checkpoint() (saved *Checkpoint, written int64, err error) {
	saved = c.position()
	saved.State, written, err = c.book.Save()
	return saved, written, err
}

// Snapshot is Checkpoint, but leaves the writing to the caller. The checkpoint is good only after that.
func (c *Closer) Snapshot() (*Checkpoint, *billing.Snapshot, error) {
	saved := c.position()
	snapshot, err := c.book.Snapshot()
	if err != nil {
		return nil, nil, err
	}
	saved.State = snapshot.State
	return saved, snapshot, nil
}

// position returns all of a checkpoint but the book.
func (c *Closer) position() *Checkpoint {
	return &Checkpoint{
		Cursors: c.cursors, Lives: c.lives, Tallies: slices.Clone(c.tallies), Seqs: cloneSeqs(c.seqs, c.Cells), Disputes: slices.Clone(c.disputes), Recovered: c.recovered,
		Leasing: c.leasing, Unproven: cloneUnproven(c.unproven),
	}
}

// check refuses a slice of the window at start, unless all that a cell has of it was read. An empty
// window has no manifest in the stream, and neither has one that retention has dropped.
func (c *Closer) check(s *Sealed, i int, start event.Time) (err error) {
	if c.tenure(i).Dropped() {
		return nil
	}
	from, name, resumed := &s.cells[i], c.Names[i], c.saved.Checkpoint
	oldest, end := from.opening.Watermark, start.Add(c.Window)
	// A window that is closed, and that the checkpoint has part of, may be another in a new life.
	mixed := c.resumesClosed(start) && from.life != resumed.Lives[i]
	if start < c.From || mixed {
		if resumed != nil && oldest != event.Unset && from.opening.Cursor.Index > resumed.Cursors[i].Index {
			return fmt.Errorf("cell %q no longer retains the events from %v on, which the saved state needs; use a new --db", name, resumed.AsOf)
		}
		return nil
	}
	read, manifest := c.unproven[i].Late.Own(start, c.tallies[i]), from.manifest.Tally
	if c.resumesClosed(start) {
		read = manifest // the checkpoint may have been saved in this life, with events that only an earlier one had
	}
	switch {
	case end <= oldest:
		err = fmt.Errorf("cell %q no longer retains it", name)
	case from.cutMissed && start >= c.saved.ClosedThrough:
		err, oldest = fmt.Errorf("cell %q no longer retains what it had of it at the cutoff", name), from.opening.Cutoff
	case s.End == end && read != manifest:
		err = fmt.Errorf("read %d events (%d moved, digest %v) from cell %q, whose manifest has %d (%d moved, digest %v)",
			read.Events, read.Moved, read.Digest, name, manifest.Events, manifest.Moved, manifest.Digest)
	case resumed == nil && c.From == event.Unset && oldest != event.Unset:
		err = fmt.Errorf("cell %q no longer retains the events before it, which may have set sizes and leases", name)
	case !c.resumesClosed(start):
		err = c.checkLate(i, from, start)
	}
	if err != nil && c.saved.FirstWindow == event.Unset && oldest != event.Unset {
		return fmt.Errorf("%w; to leave out what retention has dropped, start with --from %v", err, max(end, oldest.Window(c.Window)))
	}
	return err
}

// checkWrittenOff lists the events that a recovery did not land again because they were billed, if this database lacks them.
// The time is as for Config.WrittenOff.
func (c *Closer) checkWrittenOff(i int, m cell.Manifest, closedEarlier event.Time) error {
	if c.WrittenOff == nil || !m.Resealed || len(m.Losses)+len(m.Drops) == 0 || m.Start < c.From {
		return nil
	}
	lacks, err := c.WrittenOff(i, m, closedEarlier)
	if lacks {
		c.carry(billing.Unresolved{For: m.Start, Reason: billing.Resealed, Cell: c.Names[i], Detail: WrittenOff})
	}
	return err
}

// WrittenOff is the detail of that entry. The events may have stopped or resized a sandbox, so it bears on every later window.
const WrittenOff = "the database went back to before a recovery, and lacks events that were billed before it"

// resumesClosed reports whether the window at start is closed, and the checkpoint has part of it.
func (c *Closer) resumesClosed(start event.Time) bool {
	return c.saved.Checkpoint != nil && start < c.saved.Checkpoint.AsOf && start < c.saved.ClosedThrough
}

// compare finds the closed windows that a cell has sealed again, with other events than were billed.
func (c *Closer) compare(s *Sealed) error {
	for i := range s.cells {
		from := &s.cells[i]
		if from.from >= from.to {
			continue
		}
		windows, err := c.Billed(from.from, from.to)
		if err != nil {
			return err
		}
		for _, w := range windows {
			c.compareWindow(w, i, w.ByOwnTimes(), from.again[w.Start])
		}
	}
	return nil
}

// compareWindow disputes a closed window, once, unless the cell in slot i still has what was billed.
func (c *Closer) compareWindow(w Billed, i int, billed []event.Tally, now event.Tally) {
	if i < len(billed) && billed[i] != now && !slices.Contains(w.Disputed, c.Names[i]) {
		c.dispute(resealed(w.Start, c.Names[i], billed[i], now))
	}
}

func resealed(start event.Time, name string, billed, now event.Tally) billing.Unresolved {
	return billing.Unresolved{
		For: start, Reason: billing.Resealed, Cell: name,
		Detail: fmt.Sprintf("billed %d events (digest %v); the cell now has %d (digest %v)", billed.Events, billed.Digest, now.Events, now.Digest),
	}
}

func (c *Closer) dispute(u billing.Unresolved) {
	if slices.Contains(c.disputes, u) {
		return
	}
	c.disputes = append(c.disputes, u)
	if c.OnDispute != nil {
		c.OnDispute(u)
	}
}

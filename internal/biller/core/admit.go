package core

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// A bill is a function of its tenants' events, so the Closer bills with no regard for the database. Admit then
// takes from each part what the database has already. That serves a restart, which bills again what an earlier
// run has committed, and a standby, which bills what another biller commits at the same time.

// ErrOutdated says that the Closer cannot go on from what another biller has committed. The driver must
// start again from the last checkpoint.
var ErrOutdated = errors.New("another biller has committed what this one did not bill")

// closed returns how far each tenant's windows are closed.
func (s *Saved) closed() billing.Progress {
	return s.Early.Closed.Max(billing.Progress{Through: s.ClosedThrough})
}

// Follow takes in what another biller has committed since the Closer was loaded. The driver must have committed
// nothing yet, and must call Follow before the Closer admits a part that it lacks, as Has says.
func (c *Closer) Follow(now Saved) error {
	if c.saved.Checkpoint == nil && c.first != nil && now.Checkpoint != nil && c.first.beganAs(now.Checkpoint) {
		c.saved.Checkpoint = c.first // as if it had been loaded
		c.book.Store().DisownSaves()
	}
	if loaded := c.saved.Checkpoint; loaded != nil && now.Checkpoint != nil && now.Checkpoint.File != loaded.File {
		c.savedByOther = now.Checkpoint.AsOf
	}
	was, closed := c.saved.closed(), now.closed()
	moved := now.ClosedThrough != c.saved.ClosedThrough || !closed.Equal(was)
	switch {
	case (c.saved.Checkpoint == nil) != (now.Checkpoint == nil):
		return fmt.Errorf("%w: the first checkpoint", ErrOutdated)
	case c.knowsLessThan(now.Checkpoint):
		return fmt.Errorf("%w: it had events that this one could not read again", ErrOutdated)
	case !moved:
		return nil
	case now.ClosedThrough < c.saved.ClosedThrough || !closed.Max(was).Equal(closed):
		return fmt.Errorf("%w: the database has gone back", ErrOutdated)
	case c.sawRecovery:
		return fmt.Errorf("%w: a cell has been recovered", ErrOutdated)
	case !c.beginsAlike(&now):
		return fmt.Errorf("%w: another first window", ErrOutdated)
	}
	c.followed = true
	c.saved.ClosedThrough, c.saved.FirstWindow, c.saved.Early = now.ClosedThrough, now.FirstWindow, now.Early
	c.noteSaved(&now)
	c.disputes = slices.DeleteFunc(c.disputes, c.isRecorded)
	return nil
}

// beganAs reports whether a first checkpoint and another biller's are both of books that have read the same cells from their very start.
func (c *Checkpoint) beganAs(other *Checkpoint) bool {
	return !c.Truncated && !other.Truncated && c.Since == other.Since && slices.Equal(c.Lives, other.Lives)
}

// HasFollowed reports whether Follow has found that another biller's checkpoint does for an Outcome's First.
func (c *Closer) HasFollowed(first *Checkpoint) bool { return c.saved.Checkpoint == first }

// MayAdopt reports whether another biller's checkpoint is of the very state that the Closer has, at the end of a window that it has admitted.
func (c *Closer) MayAdopt(other *Checkpoint) bool {
	return other.Transcript == nil && other.AsOf == c.book.AsOf && other.AsOf == other.AsOf.Window(c.Window) && slices.Equal(other.Lives, c.lives) &&
		!other.HasAhead() && !c.book.HasAhead() && len(other.Disputes)+len(c.disputes) == 0 && other.AsOf > c.book.FormerUntil && other.Rebuilt == c.book.Rebuilt
}

// Adopt replaces the book with that of such a checkpoint, so that the database has all its history. The driver must have committed nothing yet.
func (c *Closer) Adopt(other *Checkpoint) error { return c.book.Replace(other.State) }

// knowsLessThan reports whether another biller has saved its book beyond something that only this Closer found unresolved.
func (c *Closer) knowsLessThan(other *Checkpoint) bool {
	return slices.ContainsFunc(c.disputes, func(u billing.Unresolved) bool {
		at := c.carried[u]
		return u.Reason == billing.NotRetained && at != event.Unset && other.AsOf >= at && !slices.Contains(other.Disputes, u)
	})
}

// noteSaved takes in the parts and the unresolved entries that the database has.
func (c *Closer) noteSaved(saved *Saved) {
	c.book.Committed(saved.closed())
	c.recorded = JoinHashes(c.recorded, saved.Unresolved)
	c.early = SavedEarly{Closed: saved.Early.Closed, Events: map[event.Time]uint64{}}
	maps.Copy(c.early.Events, saved.Early.Events)
}

// beginsAlike reports whether the database leaves out the windows that this Closer would.
func (c *Closer) beginsAlike(now *Saved) bool {
	switch now.FirstWindow {
	case event.Unset:
		return now.ClosedThrough <= c.From
	case c.saved.FirstWindow:
		return true
	}
	return now.FirstWindow == max(c.From, c.saved.Checkpoint.AsOf.Window(c.Window))
}

// checkLives notes a cell that has been recovered since the checkpoint. The Intake compares such a cell only with
// the windows that were closed at the load, so a Closer that has followed another biller beyond those must stop.
func (c *Closer) checkLives(s *Sealed) error {
	for i := range s.cells {
		c.sawRecovery = c.sawRecovery || c.saved.Checkpoint != nil && s.cells[i].life != c.saved.Checkpoint.Lives[i]
	}
	if c.sawRecovery && c.followed {
		return fmt.Errorf("%w: a cell has been recovered", ErrOutdated)
	}
	return nil
}

// Has reports whether the database has all of a part, as far as the Closer knows.
func (c *Closer) Has(part *Window) bool {
	if part.Closed == nil {
		return part.End <= c.saved.ClosedThrough
	}
	closed := c.closedBefore(part)
	return closed.Max(*part.Closed).Equal(closed)
}

// closedBefore returns how far each tenant's windows are closed before an early part is committed.
func (c *Closer) closedBefore(part *Window) billing.Progress {
	return c.early.Closed.Max(billing.Progress{Through: max(part.source.Start.Window(c.Window), c.saved.ClosedThrough)})
}

// Admit takes a part, and returns at most one of two windows. The driver must commit fresh, which has the rows that
// the database lacks. The database has all of repeated, from these very events, but may lack the events' names.
func (c *Closer) Admit(part *Window) (fresh, repeated *Window, err error) {
	defer func() { part.source = nil }()
	has := c.Has(part)
	adjustments, unresolved := part.Adjustments.Len(), part.UnresolvedCount()+len(c.disputes)
	if err := c.dropCommitted(part); err != nil {
		return nil, nil, err
	}
	part.Early.Adjustments += int64(adjustments - part.Adjustments.Len())
	part.Early.Unresolved += int64(unresolved - part.UnresolvedCount() - len(c.disputes))
	switch {
	case part.End <= c.saved.ClosedThrough:
		if !c.repeatsWindow(part) {
			return nil, nil, nil
		}
	case part.Start < c.From:
		return &Window{Start: part.Start, End: part.End, LeftOut: true}, nil, nil
	case part.Closed != nil:
		c.countEarlyPart(part, !has)
	default:
		c.countLastPart(part)
	}
	if has {
		return nil, part, nil
	}
	return part, nil, nil
}

// repeatsWindow reports whether a part is the last of a closed window, and has the events that the window was closed with.
func (c *Closer) repeatsWindow(part *Window) bool {
	return part.Closed == nil && part.Start >= c.From && slices.Equal(part.Lives, c.saved.Checkpoint.Lives) && part.source.matches(part.Tallies)
}

// countEarlyPart adds a part to the earlier parts of its window.
func (c *Closer) countEarlyPart(part *Window, isNew bool) {
	part.Closed = new(c.closedBefore(part).Max(*part.Closed))
	if isNew {
		c.early.Closed = *part.Closed
		c.early.Events[part.Start] += part.Events()
	}
	c.noteSeqs(part, part.source, isNew)
}

// countLastPart checks that a window's parts have all its events, and has the last part record the disputes.
func (c *Closer) countLastPart(part *Window) {
	billed, sealed := c.early.Events[part.Start]+part.Events(), part.Tally().Events
	delete(c.early.Events, part.Start)
	if c.early.Closed.Through >= part.End && billed != sealed {
		c.dispute(billing.Unresolved{
			For: part.Start, Reason: billing.Resealed,
			Detail: fmt.Sprintf("billed %d events, some before the window was sealed; the cells now have %d", billed, sealed),
		})
	}
	part.Unresolved = append(part.Unresolved, c.disputes...)
	c.disputes = nil
}

// dropCommitted leaves out the tenants whose rows an earlier run or another biller has committed.
func (c *Closer) dropCommitted(w *Window) error {
	closed := c.saved.closed()
	if closed.Through < w.End {
		return nil
	}
	var lacking []billing.Line // a copy, since a preview may be reading the Book's
	for i := range w.Lines {
		if closed.Of(w.Lines[i].Tenant) < w.End {
			lacking = append(lacking, w.Lines[i])
		}
	}
	w.Lines = lacking
	w.Adjustments.Drop(func(tenant string) bool { return closed.Of(tenant) >= w.End })
	return w.DropUnresolved(func(u billing.Unresolved) bool {
		committed := closed.Of(u.Tenant) >= w.End
		if committed {
			c.carry(u)
		}
		return committed
	})
}

// noteSeqs gives a part all that has been read of its window. After a restart, the database may have a part
// that has yet to be read again. Only a new part then has anything to add.
func (c *Closer) noteSeqs(w *Window, s *Sealed, isNew bool) {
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
	for i, cell := range s.cells {
		if w.Start == s.Start.Window(c.Window) {
			cell.seqs = cell.seqs.with(c.seqs[i])
		}
		w.Seqs = append(w.Seqs, cell.seqs)
	}
}

// carry leaves for the next window an entry of a closed one, if the database lacks it. A restart bills
// closed windows again, and the cells may by then have dropped what the first run read.
func (c *Closer) carry(u billing.Unresolved) {
	if _, carried := c.carried[u]; !carried && !c.isRecorded(u) {
		c.carried[u], c.disputes = c.book.AsOf, append(c.disputes, u)
	}
}

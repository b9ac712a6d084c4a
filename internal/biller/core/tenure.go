package core

import (
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// Tenure is the time outside which a cell has no events. Since the bills are a function of the events,
// a cell that joins or leaves there changes none of them. The zero value has no limit.
type Tenure struct {
	// From is set for a cell that was added to a database in use.
	From event.Time `json:"from,omitzero"`
	// Until is set for one that was dropped. No checkpoint is earlier, so the cell need not be read again.
	Until event.Time `json:"until,omitzero"`
	// Lost says that it was destroyed instead, and that checkpoints may be earlier. Only the windows
	// before Whole were closed with all its events.
	Lost  bool       `json:"lost,omitzero"`
	Whole event.Time `json:"whole,omitzero"`
}

// Dropped reports whether the cell has left.
func (t Tenure) Dropped() bool { return t.Until != event.Unset }

// lacks reports whether events may be missing from the window at start, if that is billed now.
func (t Tenure) lacks(start event.Time) bool { return t.Lost && start < t.Until }

func (t Tenure) loss() cell.Loss {
	return cell.Loss{From: t.Whole, To: t.Until, By: "--lost-cell", Reason: "the whole cell was destroyed"}
}

func (c *Config) tenure(slot int) Tenure {
	if c.Tenures == nil {
		return Tenure{}
	}
	return c.Tenures[slot]
}

// WithCell returns the checkpoint with one more cell, which has no event before AsOf and is read from start.
func (c Checkpoint) WithCell(start cell.Cursor) *Checkpoint {
	c.Cursors = append(slices.Clone(c.Cursors), start)
	c.Lives = append(slices.Clone(c.Lives), start.Life)
	c.Tallies = append(slices.Clone(c.Tallies), event.Tally{})
	return &c
}

// end makes the feed that of a dropped cell, which stays where a checkpoint has it and holds nothing back.
func (f *feed) end(from *Checkpoint, slot int) {
	f.marks = []mark{{reach: event.MaxTime}}
	if from != nil { // a cell can be lost before the first
		f.cursor, f.marks[0].cursor = from.Cursors[slot], from.Cursors[slot]
		f.cursor.Life = from.Lives[slot]
	}
	f.opening, f.ended = &Opening{Cursor: f.cursor}, true
	f.watermark, f.compared = event.MaxTime, event.MaxTime
	f.final.Through, f.floor = event.MaxTime, event.MaxTime
}

// LostCells returns the loss of each cell that was given up.
func (in *Intake) LostCells() (losses []Loss) {
	for i, t := range in.config.Tenures {
		if t.Lost {
			losses = append(losses, Loss{Cell: in.config.Names[i], Loss: t.loss()})
		}
	}
	return losses
}

// TakeLost folds batches that were kept of a lost cell. It must come before any page, since the cell holds no slice back.
func (in *Intake) TakeLost(batches []billing.Batch) error {
	in.noteSpans()
	_, err := in.Fold(batches, in.next)
	for range in.Spans { // no cell is left to name those events
	}
	in.noteLate(batches)
	if err == nil && in.config.OnFolded != nil {
		in.config.OnFolded(batches)
	}
	return err
}

// lossOf returns what a window lacks for the loss of the cell in slot i, if anything.
func (c *Closer) lossOf(i int, w *Window) (_ cell.Loss, lacks bool) {
	if t := c.tenure(i); t.lacks(w.Start) {
		return t.loss(), true
	}
	const why = "the whole cell was destroyed, and its sandboxes are charged to the end of their leases"
	return cell.Loss{From: w.Start, To: w.End, By: "--lost-cell", Reason: why}, slices.Contains(c.leasing, i)
}

// noteLeasing finds the lost cells whose sandboxes are still charged after the window at start, which has just been billed.
func (c *Closer) noteLeasing(start event.Time) error {
	var leasing []int
	for i, t := range c.Tenures {
		if !slices.Contains(c.leasing, i) && (!t.lacks(start) || t.lacks(c.book.AsOf)) {
			continue
		}
		if charges, err := c.book.ChargesIn(i); err != nil {
			return err
		} else if charges {
			leasing = append(leasing, i)
		}
	}
	c.leasing = leasing
	return nil
}

// disputeLost records the closed windows that are billed again without a lost cell's events. Their bills
// stand, but what those events began or ended is forgotten, as when a recovered cell lacks them.
func (c *Closer) disputeLost(start event.Time, tallies []event.Tally) error {
	for i, t := range c.Tenures {
		if !t.Lost || start >= t.Whole {
			continue
		}
		windows, err := c.Billed(start, start+1)
		if err != nil {
			return err
		}
		for _, w := range windows {
			c.compareWindow(w, i, w.Tallies, tallies[i])
		}
	}
	return nil
}

package core

import (
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
)

// Transcript takes a checkpoint beyond its saved book, to the end of a closed window.
type Transcript struct {
	Tallies   []event.Tally        `json:"tallies"` // what the cells had given of the saved book's window
	Stretches []transcript.Stretch `json:"stretches"`
}

// Through returns the time that billing goes on from. All of the checkpoint but its State is as of then.
func (c *Checkpoint) Through() event.Time {
	if c.Transcript == nil {
		return c.AsOf
	}
	return c.Transcript.Stretches[len(c.Transcript.Stretches)-1].Through
}

// Files lists those that the checkpoint needs.
func (c *Checkpoint) Files() []int64 {
	return append(c.State.Files(), transcript.Numbers(c.transcript().Stretches...)...)
}

func (c *Checkpoint) transcript() Transcript {
	if c.Transcript == nil {
		return Transcript{Tallies: c.Tallies}
	}
	return *c.Transcript
}

// Ending takes a checkpoint to the end of a window, if that has reached a time in the same lives of the cells.
type Ending struct {
	from      event.Time
	position  Checkpoint // with no State
	stretches []transcript.Stretch
}

// Ending returns that of the window which has just been admitted, given a Cut made since.
func (c *Closer) Ending(cut transcript.Cut) *Ending {
	last := slices.IndexFunc(cut.Stretches, func(s transcript.Stretch) bool { return s.Through >= c.book.AsOf })
	cut.Stretches[last].Through = c.book.AsOf
	return &Ending{cut.From, *c.position(), cut.Stretches[:last+1]}
}

// Files lists those that the Ending needs. It may be nil.
func (e *Ending) Files() []int64 {
	if e == nil {
		return nil
	}
	return transcript.Numbers(e.stretches...)
}

// InLivesOf reports whether no cell has been recovered since a checkpoint.
func (c *Closer) InLivesOf(last *Checkpoint) bool { return slices.Equal(c.lives, last.Lives) }

// Meets reports whether an Ending can extend the checkpoint.
func (c *Checkpoint) Meets(e *Ending) bool {
	return e != nil && c.Through() >= e.from && slices.Equal(c.Lives, e.position.Lives)
}

// Extended returns the checkpoint at the end of a later window.
func (c *Checkpoint) Extended(e *Ending) *Checkpoint {
	next, was := e.position, c.transcript()
	for _, s := range e.stretches {
		if s.Through > c.Through() {
			was.Stretches = transcript.Append(was.Stretches, s)
		}
	}
	next.State, next.Transcript = c.State, &Transcript{was.Tallies, transcript.Since(was.Stretches, c.AsOf)}
	return &next
}

// Replaced returns what takes the checkpoint's place once a later book is saved. Windows may have closed while that was written.
func (c *Checkpoint) Replaced(saved *Checkpoint) *Checkpoint {
	if c == nil || c.Transcript == nil || saved.AsOf >= c.Through() {
		return saved
	}
	next := *c
	next.State, next.Transcript = saved.State, &Transcript{saved.Tallies, transcript.Since(c.Transcript.Stretches, saved.AsOf)}
	return &next
}

// replay bills the transcript of the checkpoint that has just been loaded, and returns an equal one that needs none.
func (c *Closer) replay(from *Checkpoint) (*Checkpoint, error) {
	t := from.transcript()
	copy(c.tallies, t.Tallies) // a cell may have been added since
	for _, stretch := range t.Stretches {
		if err := c.replayStretch(stretch); err != nil {
			return nil, err
		}
	}
	replayed := *from
	replayed.State, replayed.Transcript = c.book.State, nil
	return &replayed, nil
}

func (c *Closer) replayStretch(stretch transcript.Stretch) error {
	folder := c.book.Folder()
	defer folder.Discard()
	folder.Cut(stretch.Through)
	for slot, closed := range c.recovered {
		folder.Recovered(slot, closed)
	}
	err := stretch.Read(c.Pages, c.Cells, func(batches []billing.Batch) error {
		if _, err := folder.Fold(batches, c.book.AsOf); err != nil || folder.Fullness() < 1 {
			return err
		}
		return folder.Spill()
	})
	for err == nil && c.book.AsOf < stretch.Through {
		slice := folder.Seal(c.book.AsOf, stretch.Through)
		for i, tally := range slice.Tallies {
			c.tallies[i].Add(tally)
		}
		start := slice.Start.Window(c.Window)
		if err = c.advance(slice); err == nil && c.book.AsOf == start.Add(c.Window) {
			err = c.closeAgain(start)
		}
	}
	return err
}

// closeAgain ends a window of a transcript, which must have given the events that the window was closed with.
func (c *Closer) closeAgain(start event.Time) error {
	bill, err := c.book.Close()
	if err != nil {
		return err
	}
	c.carry(bill.Unresolved...)
	billed, err := c.Billed(start, start+1) // nothing, if the window was left out
	for _, w := range billed {
		if !slices.Equal(w.Tallies, c.tallies[:len(w.Tallies)]) {
			return fmt.Errorf("%w: its transcript of window %v has other events than were billed", billing.ErrBadState, start)
		}
	}
	clear(c.tallies)
	return err
}

package core

import (
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
)

// Transcript takes a checkpoint beyond its saved book, to the end of a closed window.
type Transcript struct {
	Tallies   []event.Tally        `json:"tallies"` // what the cells had given of the saved book's window
	Stretches []transcript.Stretch `json:"stretches"`
	Finds     []transcript.File    `json:"finds,omitzero"` // the billing.Finds of the windows that have any
}

// Pages returns all its files, as stretches.
func (t Transcript) Pages() []transcript.Stretch {
	return append(slices.Clip(t.Stretches), transcript.Stretch{Files: t.Finds})
}

// since returns what a book that was saved at a time needs of the Transcript.
func (t Transcript) since(saved event.Time, tallies []event.Tally) *Transcript {
	finds := slices.DeleteFunc(slices.Clone(t.Finds), func(f transcript.File) bool { return f.Latest < saved })
	return &Transcript{tallies, transcript.Since(t.Stretches, saved), finds}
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
	return append(c.State.Files(), transcript.Numbers(c.transcript().Pages()...)...)
}

// TranscriptPages counts those that a load must bill.
func (c *Checkpoint) TranscriptPages() (pages int64) {
	for _, s := range c.transcript().Stretches {
		for _, f := range s.Files {
			pages += f.Pages
		}
	}
	return pages
}

func (c *Checkpoint) transcript() Transcript {
	if c.Transcript == nil {
		return Transcript{Tallies: c.Tallies}
	}
	return *c.Transcript
}

// Ending takes a checkpoint to the end of a window, if that has reached a time in the same lives of the cells.
type Ending struct {
	from       event.Time
	leastFile  int64
	position   Checkpoint // with no State
	Transcript            // with no Tallies
}

// Ending returns that of the window which has just been admitted, given a Cut made since. It also returns the pages that are yet to be stored.
func (c *Closer) Ending(cut transcript.Cut, w *Window) (*Ending, []history.Page) {
	last := slices.IndexFunc(cut.Stretches, func(s transcript.Stretch) bool { return s.Through >= c.book.AsOf })
	cut.Stretches[last].Through = c.book.AsOf
	e := &Ending{cut.From, c.leastFile(w), *c.position(), Transcript{Stretches: cut.Stretches[:last+1]}}
	if count := int64(len(w.Finds.Pages)); count > 0 {
		e.Finds = []transcript.File{{Number: c.book.Store().NewFile(), Pages: count, Latest: w.End - 1}}
	}
	for i, content := range w.Finds.Pages {
		cut.Pages = append(cut.Pages, history.NewPage(e.Finds[0].Number, int64(i), int64(i), content))
	}
	return e, cut.Pages
}

// From is the time that a checkpoint must have reached.
func (e *Ending) From() event.Time { return e.from }

// Files lists those that the Ending needs. It may be nil.
func (e *Ending) Files() []int64 {
	if e == nil {
		return nil
	}
	return transcript.Numbers(e.Pages()...)
}

// MayExtend reports whether a load of a checkpoint could bill a window's transcript. No cell may have been recovered since.
func (c *Closer) MayExtend(last *Checkpoint, w *Window) bool {
	return slices.Equal(c.lives, last.Lives) && !w.Finds.Lacking && last.File >= c.leastFile(w)
}

// leastFile is the lowest that a saved book may have, if a window's transcript is to follow it. The book that another biller has
// saved may hide renews which a late event needs, and which this one has not had to find. Only its own book will then do.
func (c *Closer) leastFile(w *Window) int64 {
	if w.Finds.Reach != event.Unset && w.Finds.Reach < c.savedByOther+state.Margin {
		return c.saved.LastFile + 1
	}
	return 0
}

// Meets reports whether an Ending can extend the checkpoint.
func (c *Checkpoint) Meets(e *Ending) bool {
	return e != nil && c.Through() >= e.from && c.File >= e.leastFile && slices.Equal(c.Lives, e.position.Lives)
}

// Extended returns the checkpoint at the end of a later window.
func (c *Checkpoint) Extended(e *Ending) *Checkpoint {
	next, was := e.position, c.transcript()
	for _, s := range e.Stretches {
		if s.Through > c.Through() || c.Transcript == nil { // a later stretch may link to it
			was.Stretches = transcript.Append(was.Stretches, s)
		}
	}
	was.Finds = slices.Concat(was.Finds, e.Finds)
	next.State, next.Transcript = c.State, was.since(c.AsOf, was.Tallies)
	return &next
}

// Replaced returns what takes the checkpoint's place once a later book is saved. Windows may have closed while that was written.
func (c *Checkpoint) Replaced(saved *Checkpoint) *Checkpoint {
	if c == nil || c.Transcript == nil || saved.AsOf >= c.Through() {
		return saved
	}
	next := *c
	next.State, next.Transcript = saved.State, c.Transcript.since(saved.AsOf, saved.Tallies)
	return &next
}

// replay bills the transcript of the checkpoint that has just been loaded, and returns an equal one that needs none.
func (c *Closer) replay(from *Checkpoint) (*Checkpoint, error) {
	t := from.transcript()
	copy(c.tallies, t.Tallies) // a cell may have been added since
	defer c.book.DropFinds()
	for _, f := range t.Finds {
		if err := f.Read(c.Pages, c.pool(), c.book.LoadFinds); err != nil {
			return nil, err
		}
	}
	pasts := pasts{}
	for _, stretch := range t.Stretches {
		if err := c.replayStretch(stretch, pasts); err != nil {
			return nil, err
		}
	}
	replayed := *from
	replayed.State, replayed.Transcript = c.book.State, nil
	return &replayed, nil
}

func (c *Closer) pool() spread.Pool { return spread.Pool{Run: c.Spread, Workers: c.Workers} }

// pasts has each producer's, for all the stretches of a transcript.
type pasts map[pastKey]*fold.Past

type pastKey struct {
	cell int
	event.Producer
}

// attach gives each abridged batch its own.
func (p pasts) attach(batches []billing.Batch) {
	for i := range batches {
		if b := &batches[i]; b.Abridged != nil {
			key := pastKey{b.Cell, b.Producer}
			if b.Past = p[key]; b.Past == nil {
				b.Past = new(fold.Past)
				p[key] = b.Past
			}
		}
	}
}

func (c *Closer) replayStretch(stretch transcript.Stretch, pasts pasts) error {
	folder := c.book.Folder()
	defer folder.Discard()
	if stretch.Through > c.book.AsOf {
		folder.Cut(stretch.Through)
	}
	for slot, closed := range c.recovered {
		folder.Recovered(slot, closed)
	}
	var forgotten event.Time
	err := stretch.Read(c.Pages, c.pool(), c.Cells, func(page transcript.Page) error {
		reached := min(page.Reached, stretch.Through)
		if leg, _ := c.book.LegAt(reached); leg > forgotten {
			forgotten = leg
			for _, past := range pasts {
				past.Forget(leg)
			}
		}
		if err := c.replayThrough(reached.Window(c.Window), folder); err != nil {
			return err
		}
		pasts.attach(page.Batches)
		if _, err := folder.Fold(page.Batches, c.book.AsOf); err != nil || folder.Fullness() < 1 {
			return err
		}
		return folder.Spill()
	})
	if err != nil {
		return err
	}
	return c.replayThrough(stretch.Through, folder)
}

// replayThrough bills what has been folded of a transcript, which has all events before a time.
func (c *Closer) replayThrough(through event.Time, folder *fold.Folder) (err error) {
	for err == nil && c.book.AsOf < through {
		slice := folder.Seal(c.book.AsOf, through)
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
	for next, n := bill.UnresolvedReader(), bill.UnresolvedCount(); n > 0; n-- {
		u, err := next()
		if err != nil {
			return err
		}
		c.carry(u)
	}
	billed, err := c.Billed(start, start+1) // nothing, if the window was left out
	for _, w := range billed {
		if !slices.Equal(w.Tallies, c.tallies[:len(w.Tallies)]) {
			return fmt.Errorf("%w: its transcript of window %v has other events than were billed", billing.ErrBadState, start)
		}
	}
	clear(c.tallies)
	return err
}

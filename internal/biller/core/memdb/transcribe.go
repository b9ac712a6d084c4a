package memdb

import (
	"fmt"
	"math"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
)

// Transcripts has a DB's billers commit each window with a transcript if they can, and else with a saved book. It counts what happens.
// A load that would read a cell again fails.
type Transcripts struct {
	Legs                      int // of each window that its transcript has
	Loaded, Joined, WithFinds int // the transcripts that have been loaded: all, those of several billers, and those with finds

	recorders int64
	progress  *transcript.Progress // the last leader's
}

// record gives a Biller that is about to be loaded a Recorder.
func (t *Transcripts) record(b *Biller, config *core.Config, saved core.Saved) {
	since, reread := saved.ClosedThrough, config.Reread
	if last := saved.Checkpoint; last != nil {
		if since = max(since, last.Through()); last.Transcript != nil {
			t.Loaded++
			t.Joined += min(len(last.Transcript.Stretches)-1, 1)
			t.WithFinds += min(len(last.Transcript.Finds), 1)
		}
	}
	t.recorders++
	b.lives = make([]uint64, len(config.Names))
	b.recorder = transcript.NewRecorder(t.recorders, fold.NewGrid(config.Window, config.LongestSlice, config.ShortestSlice), since, math.MaxInt, 1)
	config.OnFolded = b.recorder.Add
	config.Reread = func(cell int, since event.Time, filter billing.Filter, visit func(billing.Batch) bool) error {
		if b.Closer == nil {
			return fmt.Errorf("the transcript lacks the events of %+v from %v on", filter, since)
		}
		return reread(cell, since, filter, visit)
	}
}

// lead has a Biller go on with the last leader's transcript, if it can.
func (b *Biller) lead() {
	if b.recorder == nil {
		return
	}
	left, last := b.db.Transcripts.progress, b.db.last()
	if left != nil && (last == nil || !left.Extends(last.Through(), last.Lives)) {
		left = nil
	}
	b.recorder.Lead(left)
	b.db.Transcripts.progress = nil
}

// tend comes between slices. It saves the book once that has come to where the transcript begins.
func (b *Biller) tend() error {
	if b.recorder == nil {
		return nil
	}
	book, last := b.Book(), b.db.last()
	b.recorder.SkipTo(book.LastLegs(book.AsOf, b.db.Transcripts.Legs))
	if since := b.recorder.Since(); !b.standsBy && last != nil && last.Through() < since && since <= book.AsOf {
		return b.Save()
	}
	return nil
}

// pour follows each fold.
func (b *Biller) pour() error {
	b.recorder.Reach(b.Low(), b.lives)
	if b.standsBy || b.db.last() == nil {
		return nil
	}
	b.recorder.Supply(b.Book().Store().NewFile)
	pages, progress := b.recorder.Pour(math.MaxInt)
	b.db.Transcripts.progress = progress
	return b.db.Put(pages)
}

// transcribe leaves a checkpoint at the end of a window or a part that has just been committed.
func (b *Biller) transcribe(w *core.Window) error {
	last := b.db.last()
	if w.Closed != nil || !b.MayExtend(last, w) {
		return b.Save()
	}
	cut, whole := b.recorder.Flush(last.Through(), math.MaxInt, b.Book().Store().NewFile)
	if !whole {
		return b.Save()
	}
	ending, pages := b.Ending(cut, w)
	b.db.keep(last.Extended(ending))
	return b.db.Put(pages)
}

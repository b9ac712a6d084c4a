package fold

import (
	"fmt"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/sys/prefetch"
)

// A batch leads to its table, that to its memo, that to the index, that to the tracks, and those to their names. No cache has
// any of it, and five events are too few to wait together. So a worker takes one batch from each of several producers, and
// does each stage for all of them before the next. Every stage prefetches what the next will read.

// turn is one producer's next batch, on its way to being folded.
type turn struct {
	*producer
	batch    *Batch
	columns  *event.Columns // without their shapes
	skimmer  block.Skimmer
	expander expander
	homes    []int32  // for each shape, what the producer's index guesses
	named    []uint16 // the shapes whose definitions are likely to be needed
}

// foldQueues folds the batches of up to lightPerTask producers.
func (w *folder) foldQueues(producers []*producer) error {
	for _, p := range producers {
		prefetch.Value(p)
	}
	for {
		turns := w.turns[:0]
		for _, p := range producers {
			if p.queued != nil {
				turns = turns[:len(turns)+1]
				turns[len(turns)-1].producer, turns[len(turns)-1].batch = p, p.queued
				prefetch.Value(p.queued)
			}
		}
		if len(turns) == 0 {
			w.addPendingSums()
			return nil
		}
		if err := w.foldTurns(turns); err != nil {
			return err
		}
	}
}

func (w *folder) foldTurns(turns []turn) error {
	for i := range turns {
		turns[i].warmBatch()
	}
	for i := range turns {
		turns[i].batch.Encoded.Table.WarmForms()
		turns[i].trail.Warm()
	}
	for i := range turns {
		if err := w.skim(&turns[i]); err != nil {
			return fmt.Errorf("batch of %s at seq %d: %w", turns[i].batch.Producer, turns[i].batch.FirstSeq, err)
		}
	}
	w.forms.trim()
	for i := range turns {
		w.warmSlots(&turns[i])
	}
	for i := range turns {
		w.warmTracks(&turns[i])
	}
	for i := range turns {
		w.chooseNamed(&turns[i])
	}
	for i := range turns {
		turns[i].skimmer.Warm(turns[i].named)
	}
	for i := range turns {
		t := &turns[i]
		if err := w.fold(t); err != nil {
			return err
		}
		t.queued, t.lastQueued, t.batch.next = t.batch.next, nil, nil
		t.producer, t.batch = nil, nil
	}
	return nil
}

func (t *turn) warmBatch() {
	const usual = 256
	data := t.batch.Encoded.Block
	prefetch.Slice(data[:min(len(data), usual)])
	prefetch.Value(t.batch.Encoded.Table)
	prefetch.Value(t.trail)
	prefetch.Slice(t.spans[max(len(t.spans)-1, 0):])
	prefetch.Slice(t.open[:min(len(t.open), 8)])
}

// skim gives a turn's batch to its skimmer.
func (w *folder) skim(t *turn) (err error) {
	batch := t.batch
	if batch.Past != nil {
		if t.columns, err = t.expander.expand(batch, w.config.Grid, w.from); err == nil {
			t.skimmer.Take(t.columns)
		}
		return err
	}
	if c := batch.Columns; c != nil {
		warm.Slice(c.Shapes)
		warm.Slice(c.SizePool)
		for i := range c.Shapes {
			warm.Name(c.Shapes[i].Sandbox)
		}
		t.skimmer.Take(c)
		warm.Slice(c.Refs)
		warm.Slice(c.Types)
		t.columns = c
		return nil
	}
	// Decoded only now, the events never leave this core's cache.
	if e := &batch.Encoded; e.Table != nil {
		t.columns, err = t.skimmer.SkimNumbered(e.Block, e.Table, &t.memo)
	} else {
		t.columns, err = t.skimmer.Skim(e.Block)
	}
	if batch.IDBytes = t.skimmer.IDBytes; err == nil && t.columns.Len() != batch.Encoded.Events {
		err = fmt.Errorf("it has %d events, not %d", t.columns.Len(), batch.Encoded.Events)
	}
	return err
}

// warmSlots finds the gists.
func (w *folder) warmSlots(t *turn) {
	t.skimmer.FindGists(&t.memo)
	for i := range t.skimmer.Gists {
		g := &t.skimmer.Gists[i]
		t.index.Warm(g.Name[0])
		w.forms.index.Warm(uint32(g.Form[0]))
	}
}

// warmTracks fills t.homes, and t.named with the shapes whose forms are new.
func (w *folder) warmTracks(t *turn) {
	t.homes, t.named = t.homes[:0], t.named[:0]
	for i := range t.skimmer.Gists {
		g := &t.skimmer.Gists[i]
		home := t.index.Guess(g.Name[0])
		if t.homes = append(t.homes, home); home != 0 {
			prefetch.Value(&t.tracks[home-1])
		}
		if !w.forms.warm(&g.Form) {
			t.named = append(t.named, uint16(i))
		}
	}
}

// chooseNamed adds to t.named the shapes that begin a track, or that an abridged batch will have whole.
func (w *folder) chooseNamed(t *turn) {
	if t.batch.Encoded.Table == nil {
		return
	}
	abridged := t.highest >= w.AbridgeFrom
	for i, ref := range t.columns.Refs {
		home, kind := t.homes[ref], t.columns.Types[i]
		if home == 0 || abridged && kind != event.Usage && (kind != event.Renew || int32(t.tracks[home-1].linked-uint32(t.barrier)) <= 0) {
			t.named = append(t.named, ref)
		}
	}
	t.skimmer.WarmPlaces(t.named)
}

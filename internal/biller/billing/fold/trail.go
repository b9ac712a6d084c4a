package fold

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/trail"
)

// isBacklog reports whether a batch is large, and long past. Its events fold in 5 ns each, so they are left out of the trail
// unless their journal has had a late event. A slow host's batches are large too, and so are those of a biller that
// is behind. But those may soon be followed by an event that was held.
func (w *folder) isBacklog(places []event.Time) bool {
	const large, long = 4096, 10 * time.Minute
	return len(places) >= large && (w.config.Now == nil || places[len(places)-1].Add(long) < w.config.Now())
}

func (p *producer) journal() trail.Journal { return trail.Journal{Host: p.host, Epoch: p.Epoch} }

// remember adds a batch that has just been folded to its producer's trail, and abridges it, as far as either is wanted.
// A transcript always gets a trail, since its cell may no longer have the events.
func (w *folder) remember(p *producer, batch *Batch, c *event.Columns, places []event.Time) {
	trailed := w.config.Trails != nil && (p.disorderly || batch.Past != nil || !w.isBacklog(places))
	abridged := w.wantsAbridged(p, batch)
	if trailed || abridged {
		w.link(p, batch.FirstSeq, c)
	}
	if trailed {
		if p.trail == nil {
			p.trail = w.config.Trails.Trail(p.journal())
		}
		had := 0
		if batch.Past != nil { // the stretches of a transcript overlap, and the earlier one has more links
			had = int(min(max(p.trail.Next(), batch.FirstSeq)-batch.FirstSeq, event.Seq(len(places))))
		}
		if had < len(places) {
			p.trail.Add(batch.FirstSeq+event.Seq(had), places[had:], w.links[had:])
		}
	}
	if abridged {
		w.abridge(p, batch, w.due.asMoved(c))
	}
}

// link fills w.links. A usage event has no link, and none leads to it.
func (w *folder) link(p *producer, first event.Seq, c *event.Columns) {
	w.links = slices.Grow(w.links[:0], c.Len())[:c.Len()]
	for i, ref := range c.Refs {
		shape, seq, kind := &w.shapes[ref], uint32(first)+uint32(i), c.Types[i]
		w.links[i] = trail.Event{}
		if kind == event.Usage {
			continue
		}
		linked := w.linkedOf(p, shape)
		if *linked != 0 {
			w.links[i].Link = seq - *linked
		}
		*linked, w.links[i].Marks = seq, shape.marks
		switch kind {
		case event.Wake:
			w.links[i].Marks = w.forms.all[shape.form].ofWake
		case event.Adopt:
			w.links[i].Marks = w.forms.all[shape.form].ofAdopt
		}
	}
}

// linkedOf returns track.linked, wherever a shape's track is.
func (w *folder) linkedOf(p *producer, shape *shapeSlot) *uint32 {
	if shape.packed != nil && shape.packed.bits&isOnDesk == 0 {
		return &shape.packed.linked
	}
	return &w.trackOf(p, shape).linked
}

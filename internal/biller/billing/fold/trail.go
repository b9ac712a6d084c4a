package fold

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/trail"
)

// backlogBatch is how many events make a batch so large that it is a backlog's. Those fold in 5 ns each, so they are
// left out of the trail unless their journal has had a late event.
const backlogBatch = 4096

func (p *producer) journal() trail.Journal { return trail.Journal{Host: p.host, Epoch: p.Epoch} }

// extendTrail adds a batch that has just been folded to its producer's trail. A usage event has no link, and none leads to it.
func (w *folder) extendTrail(p *producer, batch *Batch, places []event.Time) {
	if w.config.Trails == nil || batch.Len() >= backlogBatch && !p.disorderly {
		return
	}
	w.links = slices.Grow(w.links[:0], batch.Len())[:batch.Len()]
	for i, ref := range batch.Refs {
		shape, seq, kind := &w.shapes[ref], uint32(batch.FirstSeq)+uint32(i), batch.Types[i]
		w.links[i] = trail.Event{}
		if kind == event.Usage {
			continue
		}
		if shape.track.linked != 0 {
			w.links[i].Link = seq - shape.track.linked
		}
		shape.track.linked, w.links[i].Marks = seq, shape.marks
		if kind == event.Wake || kind == event.Adopt {
			w.links[i].Marks = rules.RereadMarks(kind, &batch.Shapes[ref], batch.Level)
		}
	}
	if p.trail == nil {
		p.trail = w.config.Trails.Trail(p.journal())
	}
	p.trail.Add(batch.FirstSeq, places, w.links)
}

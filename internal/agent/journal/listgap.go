package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// A listed sandbox may have run on or stopped in events that a start could not read. Its daemon would end it at
// the listed time, and so take back what those have billed. So a recall reads them from the cell, if they have landed.

// gap is the journal's own events after one place and up to another. The zero value has none.
type gap struct {
	After   place `json:"after"`
	Through place `json:"through"`
}

// with widens it to take in some more.
func (g gap) with(after, through place) gap {
	if g.Through == (place{}) {
		return gap{after, through}
	}
	return gap{slices.MinFunc([]place{g.After, after}, place.Compare), slices.MaxFunc([]place{g.Through, through}, place.Compare)}
}

// in is those of one epoch.
func (g gap) in(epoch event.Epoch) runs.Ranges {
	if epoch < g.After.Epoch || epoch > g.Through.Epoch {
		return nil
	}
	after, through := event.Seq(0), runs.End
	if epoch == g.After.Epoch {
		after = g.After.Seq
	}
	if epoch == g.Through.Epoch {
		through = g.Through.Seq
	}
	return runs.Between(after, through)
}

func (r *Recall) findUnlisted() {
	r.unlisted = map[event.Epoch]runs.Ranges{}
	for epoch, end := range r.landed.Epochs {
		if some := r.j.sandboxes.unread.in(epoch).Through(end); len(some) > 0 && r.j.opt.Host != "" {
			r.unlisted[epoch] = some
		}
	}
}

// listUnlisted takes a landing. A sandbox that is not listed stays so, as its stop may have been forgotten since.
func (r *Recall) listUnlisted(epoch event.Epoch, first event.Seq, c *event.Columns) {
	some := r.unlisted[epoch]
	if len(some) == 0 {
		return
	}
	for i, e := range c.All() {
		if some.Has(first+event.Seq(i)) && r.j.sandboxes.HasLater(running.NameOf(e), event.Unset) {
			r.j.sandboxes.noteForeign(e, running.Source{Until: r.rebooted})
		}
	}
	if some[len(some)-1].Through < first+event.Seq(c.Len()) {
		delete(r.unlisted, epoch)
	}
}

// endGap takes it that the cell has nothing more of it. The list is saved, or the next start would find it again.
func (s *sandboxes) endGap() {
	if s.unread != (gap{}) {
		s.unread, s.filed, s.overdue = gap{}, place{}, true
	}
}

package recall

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

func (r *Reading) findUnlisted() {
	r.unlisted = map[event.Epoch]runs.Ranges{}
	for epoch, end := range r.landed.Epochs {
		if some := r.rc.Sandboxes.Unread.In(epoch).Through(end); len(some) > 0 && !r.rc.Adopter {
			r.unlisted[epoch] = some
		}
	}
}

// listUnlisted takes a landing. A sandbox that is not listed stays so, as its stop may have been forgotten since.
func (r *Reading) listUnlisted(epoch event.Epoch, first event.Seq, c *event.Columns) {
	some := r.unlisted[epoch]
	if len(some) == 0 {
		return
	}
	for i, e := range c.All() {
		if some.Has(first+event.Seq(i)) && r.rc.Sandboxes.HasLater(running.NameOf(e), event.Unset) {
			r.rc.Sandboxes.NoteForeign(e, running.Source{Until: r.rebooted})
		}
	}
	if some[len(some)-1].Through < first+event.Seq(c.Len()) {
		delete(r.unlisted, epoch)
	}
}

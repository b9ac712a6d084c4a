package intake

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/recovery"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Names returns what some landed events are called. A name never changes once its event has landed,
// so any replica that has applied them can answer.
func (c *Core) Names(request cell.NamesRequest) (cell.Names, error) {
	if request.Life != c.id.Life {
		return cell.Names{}, cell.Errorf(cell.CursorDiverged, "the cell has been recovered since those events were read")
	}
	names, hosts := runs.Set{}, map[uint64]event.Producer{}
	for _, e := range request.Events {
		p, seqs := c.applied.Producer(e.Producer), runs.RangesOf(e.Ends)
		switch {
		case len(seqs) == 0 || len(e.Ends) != 2*len(seqs):
			return cell.Names{}, cell.Errorf(cell.Invalid, "the ends for %.300q are not ranges in order", e.String())
		case p == nil || seqs[len(seqs)-1].Through > p.Seq:
			return cell.Names{}, cell.Errorf(cell.Unavailable, "this replica has not applied those events of %.300q", e.String())
		}
		for run, numbers := range p.Runs.Names(seqs) {
			names.Add(run, numbers)
			hosts[uint64(run)] = e.Producer
		}
	}
	return cell.Names{Names: names.Encode(), Hosts: hosts}, nil
}

// TakeWord tells a recovered cell that no event of an epoch after a seq was billed. The journal's
// events in doubt after it then land, and those up to it are left out.
func (c *Core) TakeWord(w cell.Word, done func(error), now clock.Now) {
	c.change(func(d *draft.Draft) error { return recovery.TakeWord(d, w) }, done, now)
}

package intake

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// Names returns what some landed events are called. A name never changes once its event has landed,
// so any replica that has applied them can answer.
func (c *Core) Names(request cell.NamesRequest) (runs.Set, error) {
	if request.Life != c.id.Life {
		return nil, cell.Errorf(cell.CursorDiverged, "the cell has been recovered since those events were read")
	}
	names := runs.Set{}
	for _, e := range request.Events {
		p, seqs := c.applied.Producer(e.Producer), runs.RangesOf(e.Ends)
		switch {
		case len(seqs) == 0 || len(e.Ends) != 2*len(seqs):
			return nil, cell.Errorf(cell.Invalid, "the ends for %.300q are not ranges in order", e.String())
		case p == nil || seqs[len(seqs)-1].Through > p.Seq:
			return nil, cell.Errorf(cell.Unavailable, "this replica has not applied those events of %.300q", e.String())
		}
		names.AddAll(p.Runs.Names(seqs))
	}
	return names, nil
}

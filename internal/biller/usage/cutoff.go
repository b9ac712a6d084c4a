package usage

import (
	"context"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
)

// noteProof says how far the closed windows are proven. If the database does not answer, it goes by an earlier window, or says nothing.
func (s *Server) noteProof(ctx context.Context, d *desk, reply *bills.Usage) {
	if reply.CompleteThrough = reply.ClosedThrough; !d.biller.EverCuts() || reply.ClosedThrough == event.Unset {
		return
	}
	last := d.lastClosed.Load()
	if last == nil || last.End != reply.ClosedThrough {
		asking, cancel := context.WithTimeout(ctx, patience/4)
		defer cancel()
		if w, err := s.db.Load().LastWindow(asking, reply.ClosedThrough); err == nil {
			last = &w
			d.lastClosed.Store(last)
		}
	}
	if last == nil {
		last = new(billdb.Window)
	}
	reply.CompleteThrough = min(last.CompleteThrough, reply.ClosedThrough)
	for _, passed := range last.Passed[:min(len(last.Passed), mostListed)] {
		reply.Passed = append(reply.Passed, bills.Passed(passed))
	}
}

package usage

import (
	"context"
	"slices"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
)

// mostListed is how many losses a reply has at most, and how many drops.
const mostListed = 100

// noteDoubts says what some of the tenant's closed windows may lack.
func noteDoubts(ctx context.Context, db *billdb.DB, reply *bills.Usage, from, to event.Time) error {
	doubts, err := db.Doubts(ctx, reply.Tenant, from, to)
	for _, loss := range doubts.Losses[:min(len(doubts.Losses), mostListed)] {
		reply.Losses = append(reply.Losses, bills.Loss(loss))
	}
	for _, drop := range doubts.Drops[:min(len(doubts.Drops), mostListed)] {
		reply.Drops = append(reply.Drops, bills.Drop(drop))
	}
	reply.Unresolved = doubts.Unresolved
	return err
}

// noteOpenLosses adds the losses and drops that the cells have in some open windows, and the loss of a whole cell.
func noteOpenLosses(reply *bills.Usage, fleet *survey.Fleet, lostCells []billdb.Loss, from, to event.Time) {
	note := func(name string, declared cell.Loss) {
		loss := bills.Loss{Cell: name, Loss: declared}
		if from < to && loss.From < to && loss.To >= from && len(reply.Losses) < mostListed && !slices.Contains(reply.Losses, loss) {
			reply.Losses = append(reply.Losses, loss)
		}
	}
	for _, lost := range lostCells {
		note(lost.Cell, lost.Loss)
	}
	for i := range fleet.Cells {
		for _, declared := range fleet.Cells[i].Losses {
			note(fleet.Cells[i].Cell, declared)
		}
		for _, made := range fleet.Cells[i].Drops {
			drop := bills.Drop{Cell: fleet.Cells[i].Cell, Drop: made}
			if from < to && drop.From < to && drop.To >= from && len(reply.Drops) < mostListed && !slices.Contains(reply.Drops, drop) {
				reply.Drops = append(reply.Drops, drop)
			}
		}
	}
}

// noteLeftOut says so if `tally --from` has left out some of a range.
func (s *Server) noteLeftOut(ctx context.Context, d *desk, reply *bills.Usage, from event.Time) error {
	first := d.biller.BillsFrom()
	if from >= first {
		return nil
	}
	if reply.ClosedThrough <= first { // the database has yet to show whether there was anything to leave out
		reply.LeftOutBefore = first
		return nil
	}
	if d.leftOut.Load() == nil {
		before, err := s.db.Load().LeftOutBefore(ctx)
		if err != nil {
			return err
		}
		d.leftOut.Store(&before)
	}
	reply.LeftOutBefore = *d.leftOut.Load()
	return nil
}

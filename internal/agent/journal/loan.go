package journal

import (
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

var errLending = errors.New("a new epoch is borrowing the journal's events")

// loan is a wal.Loan. It makes the events that an epoch has borrowed from the plan that began the epoch.
type loan struct {
	j      *Journal
	plan   lineage.Plan
	from   event.Epoch // the one that plan.Carry is of
	floor  event.Time
	shifts *stamp.CarriedShifts
}

// Borrowing reports whether Begin is part of the way through borrowing. A shift would make it begin again.
func (j *Journal) Borrowing() bool { return j.carrying != nil && j.carrying.loan != nil }

// parts lists the events that a segment is made of, in order.
func (l *loan) parts(s *wal.Segment) []lineage.Rescue {
	parts := []lineage.Rescue{l.plan.Earlier, {Epoch: l.from, Carry: l.plan.Carry, Keep: l.plan.Keep}}
	wanted, before := runs.Between(s.Start().Seq, s.End().Seq), event.Seq(0)
	for i := range parts {
		var events runs.Ranges
		for _, r := range parts[i].Carry {
			count := min(r.Through-r.After, runs.End-before)
			for _, w := range runs.Between(before, before+count).Within(wanted) {
				events.Add(r.After+(w.After-before), r.After+(w.Through-before))
			}
			before += count
		}
		parts[i].Carry = events
	}
	return slices.DeleteFunc(parts, func(p lineage.Rescue) bool { return len(p.Carry) == 0 })
}

// Lent implements wal.Loan.
func (l *loan) Lent(s *wal.Segment) wal.ByEpoch {
	lent := wal.ByEpoch{}
	for _, part := range l.parts(s) {
		lent[part.Epoch] = lent[part.Epoch].With(part.Carry)
	}
	return lent
}

// Fill implements wal.Loan.
func (l *loan) Fill(s *wal.Segment, p *wal.Packer, skip func(count event.Seq)) error {
	for _, part := range l.parts(s) {
		from := source{l.j.ViewOf(part.Epoch), part.Carry, part.Keep}
		if from.from == nil {
			skip(part.Carry.Count())
			continue
		}
		err := from.from.log.WalkAmong(part.Carry, func(r *wal.Record, events *event.Columns) error {
			if events == nil {
				skip(runs.Between(r.First-1, r.Last()).Within(part.Carry).Count())
			} else {
				from.carryTo(p, r, events, l.shifts, l.floor, l.plan.Least)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Refused implements wal.Loan.
func (l *loan) Refused(s *wal.Segment) (bool, error) {
	for _, part := range l.parts(s) {
		if from := l.j.ViewOf(part.Epoch); from != nil {
			if first, err := from.FirstRefused(part.Carry); first != 0 || err != nil {
				return true, err
			}
		}
	}
	return false, nil
}

package shipper

import (
	"errors"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Saved events that no copy can land must end in a declared loss. The epoch that they were saved
// under usually stalls for it, but a copy with other events can keep that epoch healthy or retire
// it. So whichever journal sees that makes its own epoch owe the loss.
var errGap = errors.New("saved events were damaged or forgotten in a copy of the journal that forked, and no epoch has them: " +
	"the rest still land, and the bound stays until this epoch is declared lost")

// accountForGap leaves the last gap to the old epoch if that can still land it, and otherwise
// makes the new epoch owe the loss. One that has been declared already may be older than the gap.
func (s *Shipper) accountForGap(q *Search, next *journal.Enrolment) error {
	own := q.own.standing
	next.OwesLoss = next.OwesLoss || hasLeft(own) && event.Seq(own.Seq) < s.j.State().Enrolment.Witnessed
	if q.gapEnd == 0 {
		return nil
	}
	probe, err := s.j.Probe(max(q.gapEnd, q.matched.Seq))
	switch {
	case q.matched.Seq >= q.gapEnd && probe.Known && probe.Sum == q.matched.Sum: // it has landed
	case q.diverged || hasLeft(own) || event.Seq(own.Seq) >= q.gapEnd:
		next.OwesLoss = true
	default:
		next.Branch.Gap = journal.Position{Seq: q.gapEnd, Sum: probe.Sum}
	}
	return err
}

// gapOf is what an epoch leaves to its parent. One that has begun enrols again only in a recovered
// cell, which may also lack what the parent had landed. If another copy takes the parent first, those
// events can never be replayed.
func gapOf(e *journal.Enrolment, begun bool) *wire.Gap {
	var end journal.Position
	if e.Branch != nil {
		end = e.Branch.Gap
	}
	if begun && e.Landed.Seq > end.Seq {
		end = e.Landed
	}
	if end.Seq == 0 {
		return nil
	}
	return &wire.Gap{Epoch: uint32(e.Parent), Seq: uint64(end.Seq), Sum: uint64(end.Sum)}
}

// leftAbandonedGap reports whether one of this journal's epochs left a gap to a parent that had
// retired, and none has been declared lost since.
func (s *Shipper) leftAbandonedGap(w *wire.Welcome) (left bool) {
	for _, e := range w.Epochs {
		if s.isOwn(event.Epoch(e.Epoch)) {
			left = (left || e.Gap.GetAbandoned()) && e.Standing.State != wire.State_STATE_LOST
		}
	}
	return left
}

// checkGaps makes this epoch owe a loss if another left it a gap that this journal cannot fill, or
// cannot read well enough to tell.
func (s *Shipper) checkGaps(w *wire.Welcome) error {
	if s.j.State().Enrolment.OwesLoss {
		return nil
	} else if s.leftAbandonedGap(w) {
		return s.j.OweLoss()
	}
	for _, e := range w.Epochs {
		if e.Gap.GetEpoch() != w.Epoch {
			continue
		}
		seq := event.Seq(e.Gap.Seq)
		if seq > s.j.Saved().Seq {
			return s.j.OweLoss()
		}
		// A gap that it has once been seen to fill may since have been trimmed.
		unchecked := event.Epoch(e.Epoch) > s.j.State().Enrolment.FillsGapsTo
		probe, err := s.j.Probe(seq)
		switch {
		case err != nil:
		case probe.Known && uint64(probe.Sum) != e.Gap.Sum, !probe.Known && unchecked:
			return s.j.OweLoss()
		case unchecked:
			err = s.j.FillsGap(event.Epoch(e.Epoch))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

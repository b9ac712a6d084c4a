package shipper

import (
	"errors"
	"fmt"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A recovered cell lacks events that an earlier life had billed. An event is old if its time is in a
// window which that life had closed. With the biller's record, the rule is:
//
//	          billed              not billed
//	old       stays in its window is moved to an open one, by a new epoch
//	not old   never lands         lands as usual
//
// Without the record, an old event was billed if the journal saw it land. The other old ones are in
// doubt, and so are those whose unchecked stamps a copy may have shifted into a closed window. They
// wait for the recovery to be confirmed. Then they land in place if the host has never forked, and
// otherwise never.

var (
	errUnconfirmed = errors.New("waits for `plimsoll cell recover` to be given --bills or --confirm")
	errUnjudged    = errors.New("an event that was saved since the welcome may belong to a window that has closed")
)

func unconfirmed(after event.Seq) error {
	return fmt.Errorf("event %d may have been billed before the cell was recovered, and %w", after+1, errUnconfirmed)
}

// verdict sorts the events to which the usual rule does not apply.
type verdict struct{ stay, move, never, wait runs.Ranges }

// judge gives the verdict on the events after seq. branching says that the journal leaves its epoch.
func (s *Shipper) judge(seq event.Seq, branching bool) (verdict, error) {
	f := s.findings
	if f.closedBefore == event.Unset {
		return verdict{}, nil
	}
	old, err := s.j.Earlier(seq, f.closedBefore)
	if err != nil || f.billsKnown {
		return verdict{stay: old.Within(f.billed), move: old.Without(f.billed), never: f.billed.Without(old)}, err
	}
	state := s.j.State()
	judged := runs.Between(0, s.j.Reached())
	if state.Enrolment.Life == f.life { // the plan for this epoch has judged what it carried
		judged = judged.With(runs.Between(0, state.Carried))
	}
	unsure, err := s.j.Unsure(seq, f.closedBefore)
	doubt := old.With(unsure).Without(judged)
	v := verdict{stay: old.Within(judged)}
	switch {
	case f.unconfirmed:
		v.wait = doubt
	case f.forked || branching:
		v.never = doubt
	default:
		v.stay = old
	}
	return v, err
}

// limitByBills lowers the limit to before the first event that cannot land with its own time.
func (s *Shipper) limitByBills(landed event.Seq, now clock.Now) error {
	v, err := s.judge(landed, false)
	if err != nil {
		return err
	}
	s.limit.lower(v.wait.Before(landed), unconfirmed(v.wait.Before(landed)))
	s.limit.lower(v.move.Before(landed), errors.New("an event's window closed without it before the cell was recovered"))
	s.limit.lower(v.never.Before(landed), errors.New("an event may have been billed before the cell was recovered"))
	if !s.owner || s.j.State().Seal != nil || s.findings.closedBefore == event.Unset {
		return nil
	}
	s.j.Advance(now)
	floor, err := s.j.Bound(s.j.Saved().Seq)
	if floor < s.findings.closedBefore {
		s.limit.lower(s.j.Saved().Seq, errUnjudged)
	}
	return err
}

package journal

import (
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// A new epoch leaves behind the events that could not be read, and the store owes them. The device may
// yet give them, so their segments stay for as long as the store waits.

// owed is those events, by epoch.
type owed map[event.Epoch]runs.Ranges

func (o owed) within(s *segment) bool {
	return s.bytes > 0 && len(o[s.epoch].Within(runs.Between(s.start.Seq, s.end.Seq))) > 0
}

// KeepOwed takes the store's word on which events of earlier epochs it waits for.
func (j *Journal) KeepOwed(events map[event.Epoch]runs.Ranges) { j.owed = events }

// leftBehind stands in for that until the store has spoken: the events that were neither seen to land nor carried.
func (s State) leftBehind() owed {
	left := owed{}
	for i, p := range s.Past {
		next := s.Enrolment
		if i+1 < len(s.Past) {
			next = s.Past[i+1].Enrolment
		}
		left[p.Epoch] = runs.Between(min(p.Landed.Seq, p.Saved.Seq), p.Saved.Seq).Without(next.Carry).Without(p.Enrolment.Disputed)
	}
	return left
}

// FirstRefused is the first of some events that the device refuses to give, or zero. Unlike other damage, that can pass.
func (j *Journal) FirstRefused(events runs.Ranges) (event.Seq, error) {
	events = events.Without(j.state.Enrolment.Disputed)
	for _, s := range j.having(events) {
		records, err := j.records(s, events.Before(0))
		if err != nil {
			return 0, err
		}
		i := slices.IndexFunc(records, func(r record) bool { return r.is(flagHole) && events.Before(r.first-1) < r.last() })
		if i < 0 {
			continue
		}
		if refused, err := s.refused(); refused || err != nil {
			return events.Before(records[i].first-1) + 1, err
		}
	}
	return 0, nil
}

// refused reports whether the device has refused any of a scanned segment, or of what it borrows.
func (s *segment) refused() (bool, error) {
	if s.loan == nil {
		return s.refusal != nil, nil
	}
	for _, part := range s.loan.parts(s) {
		if from := s.loan.j.ViewOf(part.Epoch); from != nil {
			if first, err := from.FirstRefused(part.Carry); first != 0 || err != nil {
				return true, err
			}
		}
	}
	return false, nil
}

var errReadable = errors.New("an event can be read")

// CanReadAny reports whether any of some events can be read, or trying gives an error. It reads no others.
func (j *Journal) CanReadAny(events runs.Ranges) bool {
	return slices.ContainsFunc(events.Without(j.state.Enrolment.Disputed), func(wanted runs.Range) bool {
		err := j.walkFrom(wanted.After, func(r *record, c *event.Columns) error {
			if c != nil {
				return errReadable
			} else if r.last() >= wanted.Through {
				return errSpanEnd
			}
			return nil
		})
		return err != nil && !errors.Is(err, errSpanEnd)
	})
}

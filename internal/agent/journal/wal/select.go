package wal

import (
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// OfTenants lists the events in among that are readable, come after seq, and have a wanted tenant.
func (l *Log) OfTenants(seq event.Seq, among runs.Ranges, wanted func(tenant string) bool) (runs.Ranges, error) {
	return l.Ask(among.Without(runs.Between(0, seq)), Question{event.MaxTime, func(tenant string) event.Time {
		if wanted(tenant) {
			return event.MaxTime
		}
		return event.Unset
	}})
}

// HasHole reports whether some event after seq is already known to be damaged or gone. It checks no block that the
// index lists as intact.
func (l *Log) HasHole(seq event.Seq) (bool, error) {
	earliest, err := l.Earliest(seq)
	return err == nil && earliest == event.Unset, err
}

// BeforeIDs is how far the events after seq go before a record has an id.
func (l *Log) BeforeIDs(seq event.Seq) (event.Seq, error) {
	for _, s := range l.From(seq) {
		records, err := l.Records(s, seq)
		if err != nil {
			return seq, err
		}
		if i := slices.IndexFunc(records, func(r Record) bool { return r.Is(FlagIDs) }); i >= 0 {
			return max(seq, records[i].First-1), nil
		}
	}
	return max(seq, l.Saved().Seq), nil
}

// Unreadable lists the events after seq that are damaged or gone.
func (l *Log) Unreadable(seq event.Seq) (runs.Ranges, error) {
	s := survey{through: seq}
	err := s.take(l, nil)
	return s.unreadable, err
}

// survey is what is known of the events of an epoch after one seq and up to another.
type survey struct {
	epoch          event.Epoch
	after, through event.Seq
	unreadable     runs.Ranges
}

// Survey is Unreadable in steps. It may miss damage that is newer than its first step since ForgetSurvey.
func (l *Log) Survey(seq event.Seq) (runs.Ranges, error) {
	s := &l.surveyed
	if s.epoch != l.Epoch() || s.after != seq {
		*s = survey{epoch: l.Epoch(), after: seq, through: seq}
	}
	err := s.take(l, l.step)
	unreadable := slices.Clone(s.unreadable)
	if err != nil && !errors.Is(err, ErrSurveying) {
		*s = survey{}
	}
	return unreadable, err
}

// take checks the records that follow, and decodes none.
func (s *survey) take(l *Log, within *stint) error {
	for _, next := range l.From(s.through) {
		if err := within.spend(); err != nil {
			return err
		}
		records, err := l.Records(next, s.through)
		if err == nil {
			err = l.eachBlock(next, records, func(r *Record, body []byte) error {
				if body == nil {
					s.unreadable.Add(max(r.First-1, s.through), r.Last())
				}
				return nil
			})
		}
		if err != nil {
			return err
		}
		s.through = next.end.Seq
	}
	return nil
}

// EarliestOf is the earliest time among some events, or MaxTime if there are none. It decodes only the records that can lower that.
func (l *Log) EarliestOf(events runs.Ranges) (event.Time, error) {
	earliest := event.MaxTime
	visit := func(r *Record, c *event.Columns) error {
		for i := 0; c != nil && i < c.Len(); i++ {
			if c.Times[i] < earliest && events.Has(r.First+event.Seq(i)) {
				earliest = c.Times[i]
			}
		}
		return nil
	}
	for _, s := range l.having(events) {
		records, err := l.Records(s, events.Before(0))
		for i := 0; err == nil && i < len(records); i++ {
			if r := &records[i]; r.Earliest < earliest && events.Before(r.First-1) < r.Last() {
				err = l.Walk(s, records[i:i+1], 0, visit)
			}
		}
		if err != nil {
			return earliest, err
		}
	}
	return earliest, nil
}

// ForgetSurvey makes the next Survey begin again.
func (l *Log) ForgetSurvey() { l.surveyed = survey{} }

// FirstRefused is the first of some events that the device refuses to give, or zero. Unlike other damage, a refusal can pass.
func (l *Log) FirstRefused(events runs.Ranges) (event.Seq, error) {
	for _, s := range l.having(events) {
		records, err := l.Records(s, events.Before(0))
		if err != nil {
			return 0, err
		}
		i := slices.IndexFunc(records, func(r Record) bool { return r.IsHole() && events.Before(r.First-1) < r.Last() })
		if i < 0 {
			continue
		}
		if refused, err := s.refused(); refused || err != nil {
			return events.Before(records[i].First-1) + 1, err
		}
	}
	return 0, nil
}

// refused reports whether the device has refused any page of a scanned segment, or of the segments that it borrows from.
func (s *Segment) refused() (bool, error) {
	if s.loan == nil {
		return s.refusal != nil, nil
	}
	return s.loan.Refused(s)
}

// These errors end a walk early.
var (
	errReadable = errors.New("an event can be read")
	errSpanEnd  = errors.New("the end of the range")
)

// CanReadAny reports whether any of some events can be read, or trying gives an error. It reads no other events.
func (l *Log) CanReadAny(events runs.Ranges) bool {
	return slices.ContainsFunc(events, func(wanted runs.Range) bool {
		err := l.WalkFrom(wanted.After, func(r *Record, c *event.Columns) error {
			if c != nil {
				return errReadable
			} else if r.Last() >= wanted.Through {
				return errSpanEnd
			}
			return nil
		})
		return err != nil && !errors.Is(err, errSpanEnd)
	})
}

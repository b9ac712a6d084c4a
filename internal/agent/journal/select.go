package journal

import (
	"cmp"
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// Earlier lists the readable events after seq whose time is before t. Like the other such lists, it can take steps.
func (j *Journal) Earlier(seq event.Seq, t event.Time) (runs.Ranges, error) {
	return j.askAfter(seq, earlierThan(t))
}

func (j *Journal) askAfter(seq event.Seq, q question) (runs.Ranges, error) {
	settled, err := j.settledAfter(seq)
	if err != nil {
		return nil, err
	}
	return j.ask(settled, q)
}

// ShippedBefore lists the readable events after seq that would land before their tenant's time, even
// once they are moved up to their grants. No tenant's time is after latest.
func (j *Journal) ShippedBefore(seq event.Seq, latest event.Time, timeOf func(tenant string) event.Time) (runs.Ranges, error) {
	early, err := j.askAfter(seq, question{latest, timeOf})
	if err != nil {
		return nil, err
	}
	lifted, err := j.OfTenants(seq, early.Without(j.needNoGrant()), func(tenant string) bool { return j.granting.table.From(tenant) >= timeOf(tenant) })
	return early.Without(lifted), err
}

// OfTenants lists those of some events that are readable, come after seq, and have a wanted tenant.
func (l *eventLog) OfTenants(seq event.Seq, among runs.Ranges, wanted func(tenant string) bool) (runs.Ranges, error) {
	return l.ask(among.Without(runs.Between(0, seq)), question{event.MaxTime, func(tenant string) event.Time {
		if wanted(tenant) {
			return event.MaxTime
		}
		return event.Unset
	}})
}

// Unsure lists the events after seq that are at or after t here, and that another copy of the journal
// may have shifted to before t, as nothing had checked the clock that stamped them.
func (j *Journal) Unsure(seq event.Seq, t event.Time) (runs.Ranges, error) {
	var blind runs.Ranges
	for _, s := range j.from(seq) {
		records, err := j.records(s, seq)
		if err != nil {
			return nil, err
		}
		for _, r := range records {
			if r.blind() && r.blindFrom < t {
				blind.Add(max(r.first-1, seq), r.last())
			}
		}
	}
	readable, readErr := j.ask(blind, earlierThan(event.MaxTime))
	early, earlyErr := j.Earlier(seq, t)
	return readable.Without(early), cmp.Or(readErr, earlyErr)
}

// HasHole reports whether some event after seq is known to be damaged or gone, which pins the bound. It checks no more.
func (l *eventLog) HasHole(seq event.Seq) (bool, error) {
	earliest, err := l.earliest(seq)
	return err == nil && earliest == event.Unset, err
}

// BeforeIDs is how far the events after seq go before a record has an id.
func (l *eventLog) BeforeIDs(seq event.Seq) (event.Seq, error) {
	for _, s := range l.from(seq) {
		records, err := l.records(s, seq)
		if err != nil {
			return seq, err
		}
		if i := slices.IndexFunc(records, func(r record) bool { return r.is(flagIDs) }); i >= 0 {
			return max(seq, records[i].first-1), nil
		}
	}
	return max(seq, l.Saved().Seq), nil
}

// Unreadable lists the events after seq that are damaged or gone.
func (l *eventLog) Unreadable(seq event.Seq) (runs.Ranges, error) {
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

// Survey is Unreadable in steps. It may miss damage that is newer than its first step since the last request for an epoch.
func (l *eventLog) Survey(seq event.Seq) (runs.Ranges, error) {
	s := &l.surveyed
	if s.epoch != l.epoch() || s.after != seq {
		*s = survey{epoch: l.epoch(), after: seq, through: seq}
	}
	err := s.take(l, l.step)
	unreadable := slices.Clone(s.unreadable)
	if err != nil && !errors.Is(err, ErrSurveying) {
		*s = survey{}
	}
	return unreadable, err
}

// take checks the records that follow, and decodes none.
func (s *survey) take(l *eventLog, within *stint) error {
	for _, next := range l.from(s.through) {
		if err := within.spend(); err != nil {
			return err
		}
		records, err := l.records(next, s.through)
		if err == nil {
			err = l.eachBlock(next, records, func(r *record, body []byte) error {
				if body == nil {
					s.unreadable.Add(max(r.first-1, s.through), r.last())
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
func (l *eventLog) EarliestOf(events runs.Ranges) (event.Time, error) {
	earliest := event.MaxTime
	visit := func(r *record, c *event.Columns) error {
		for i := 0; c != nil && i < c.Len(); i++ {
			if c.Times[i] < earliest && events.Has(r.first+event.Seq(i)) {
				earliest = c.Times[i]
			}
		}
		return nil
	}
	for _, s := range l.having(events) {
		records, err := l.records(s, events.Before(0))
		for i := 0; err == nil && i < len(records); i++ {
			if r := &records[i]; r.earliest < earliest && events.Before(r.first-1) < r.last() {
				err = l.walk(s, records[i:i+1], 0, visit)
			}
		}
		if err != nil {
			return earliest, err
		}
	}
	return earliest, nil
}

package journal

import (
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// Earlier lists the readable events after seq whose time is before t.
func (l *eventLog) Earlier(seq event.Seq, t event.Time) (runs.Ranges, error) {
	return l.choose(seq, func(r *record) bool { return r.earliest < t }, func(e chosen) bool { return e.time < t })
}

// ShippedBefore lists the readable events after seq that would land before their tenant's time, even
// once they are moved up to their grants. No tenant's time is after latest.
func (j *Journal) ShippedBefore(seq event.Seq, latest event.Time, timeOf func(tenant string) event.Time) (runs.Ranges, error) {
	return j.choose(seq, func(r *record) bool { return r.earliest < latest }, func(e chosen) bool {
		return max(e.time, j.grantFloor(e.seq, e.tenant, event.Unset)) < timeOf(e.tenant)
	})
}

// OfTenants lists those of some events that are readable, come after seq, and have a wanted tenant.
func (l *eventLog) OfTenants(seq event.Seq, among runs.Ranges, wanted func(tenant string) bool) (runs.Ranges, error) {
	mayHave := func(r *record) bool { return among.Before(r.first-1) < r.last() }
	found, err := l.choose(seq, mayHave, func(e chosen) bool { return wanted(e.tenant) })
	return found.Within(among), err
}

// Unsure lists the events after seq that are at or after t here, and that another copy of the journal
// may have shifted to before t, as nothing had checked the clock that stamped them.
func (l *eventLog) Unsure(seq event.Seq, t event.Time) (runs.Ranges, error) {
	return l.choose(seq, func(r *record) bool { return r.blind() && r.blindFrom < t }, func(e chosen) bool { return e.time >= t })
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

// chosen is what choose shows of an event.
type chosen struct {
	seq    event.Seq
	time   event.Time
	tenant string
}

// choose lists the readable events after seq that are wanted, in the records that may have one.
func (l *eventLog) choose(seq event.Seq, mayHave func(*record) bool, wanted func(chosen) bool) (runs.Ranges, error) {
	var found runs.Ranges
	visit := func(r *record, c *event.Columns) error {
		first := max(r.first, seq+1)
		for i := 0; c != nil && i < c.Len(); i++ {
			e := chosen{first + event.Seq(i), c.Times[i], c.Shapes[c.Refs[i]].Tenant}
			if wanted(e) {
				found.Add(e.seq-1, e.seq)
			}
		}
		return nil
	}
	for _, s := range l.from(seq) {
		records, err := l.records(s, seq)
		for i := 0; err == nil && i < len(records); i++ {
			if mayHave(&records[i]) {
				err = l.walk(s, records[i:i+1], seq, visit)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// Unreadable lists the events after seq that are damaged or gone.
func (l *eventLog) Unreadable(seq event.Seq) (runs.Ranges, error) {
	s := survey{through: seq}
	err := s.take(l, l.from(seq))
	return s.unreadable, err
}

// surveyStep is how many segments one call of Survey reads. Appends wait meanwhile, and so does a watchdog.
const surveyStep = 16

// ErrSurveying means that Survey has read a part of the events.
var ErrSurveying = errors.New("events are being checked for a new epoch")

// survey is what is known of the events of an epoch after one seq and up to another.
type survey struct {
	epoch          event.Epoch
	after, through event.Seq
	unreadable     runs.Ranges
}

// Survey is Unreadable in steps. After ErrSurveying it must be called again. It may miss damage that is newer than its first step.
func (l *eventLog) Survey(seq event.Seq) (runs.Ranges, error) {
	s := l.surveyed
	if l.surveyed = (survey{}); s.epoch != l.epoch() || s.after != seq {
		s = survey{epoch: l.epoch(), after: seq, through: seq}
	}
	segments := l.from(s.through)
	if err := s.take(l, segments[:min(len(segments), surveyStep)]); err != nil || len(segments) <= surveyStep {
		return s.unreadable, err
	}
	l.surveyed = s
	return nil, ErrSurveying
}

// take checks the next segments' records, and decodes none.
func (s *survey) take(l *eventLog, segments []*segment) error {
	for _, next := range segments {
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

// EarliestOf is the earliest time among some events, or MaxTime if there are none.
func (l *eventLog) EarliestOf(events runs.Ranges) (event.Time, error) {
	if len(events) == 0 {
		return event.MaxTime, nil
	}
	earliest := event.MaxTime
	err := l.Walk(events[0].After, func(first event.Seq, count int, c *event.Columns) error {
		if c == nil {
			return nil
		}
		for _, r := range runs.Between(first-1, first-1+event.Seq(count)).Within(events) {
			earliest = min(earliest, slices.Min(c.Times[r.After+1-first:r.Through+1-first]))
		}
		return nil
	})
	return earliest, err
}

package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// Earlier lists the readable events after seq whose time is before t.
func (l *eventLog) Earlier(seq event.Seq, t event.Time) (runs.Ranges, error) {
	return l.choose(seq, func(r *record) bool { return r.earliest < t }, func(time event.Time) bool { return time < t })
}

// Unsure lists the events after seq that are at or after t here, and that another copy of the journal
// may have shifted to before t, as nothing had checked the clock that stamped them.
func (l *eventLog) Unsure(seq event.Seq, t event.Time) (runs.Ranges, error) {
	return l.choose(seq, func(r *record) bool { return r.blind() && r.blindFrom < t }, func(time event.Time) bool { return time >= t })
}

// choose lists the readable events after seq that have a wanted time, in the records that may have one.
func (l *eventLog) choose(seq event.Seq, mayHave func(*record) bool, wanted func(event.Time) bool) (runs.Ranges, error) {
	var chosen runs.Ranges
	visit := func(r *record, c *event.Columns) error {
		before := max(r.first-1, seq)
		for i := 0; c != nil && i < c.Len(); i++ {
			if wanted(c.Times[i]) {
				chosen.Add(before+event.Seq(i), before+event.Seq(i)+1)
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
	return chosen, nil
}

// Unreadable lists the events after seq that are damaged or gone.
func (l *eventLog) Unreadable(seq event.Seq) (runs.Ranges, error) {
	var unreadable runs.Ranges
	err := l.Walk(seq, func(first event.Seq, count int, c *event.Columns) error {
		if c == nil {
			unreadable.Add(first-1, first-1+event.Seq(count))
		}
		return nil
	})
	return unreadable, err
}

// EarliestOf is the earliest time among some events, or Unset if there are none.
func (l *eventLog) EarliestOf(events runs.Ranges) (event.Time, error) {
	if len(events) == 0 {
		return event.Unset, nil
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

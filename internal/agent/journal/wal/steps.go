package wal

import (
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// Appends wait while the journal's backlog is read, and so does a watchdog, which would otherwise end every attempt
// to read a long backlog. So a call that reads the whole backlog keeps its progress, and stops after stepSegments segments.

const stepSegments = 16

// ErrSurveying means that a call has read a part of the events, and must be made again in the next step.
var ErrSurveying = errors.New("the backlog is being read in steps")

// stint is how many more segments a step may read. A nil stint has no limit.
type stint struct{ left int }

// BeginStep must come between calls that return ErrSurveying.
func (l *Log) BeginStep() { l.step = &stint{stepSegments} }

// spend counts one segment against the step.
func (s *stint) spend() error {
	if s == nil {
		return nil
	}
	if s.left == 0 {
		return ErrSurveying
	}
	s.left--
	return nil
}

// having lists the segments that hold any of the events.
func (l *Log) having(events runs.Ranges) (segments []*Segment) {
	for _, s := range l.From(events.Before(0)) {
		if events.Before(s.start.Seq) < s.end.Seq {
			segments = append(segments, s)
		}
	}
	return segments
}

// WalkOn is WalkAmong in steps, for the events after *done. It moves *done on after each segment, and can return
// ErrSurveying.
func (l *Log) WalkOn(done *event.Seq, events runs.Ranges, visit func(*Record, *event.Columns) error) error {
	for _, s := range l.having(events.Without(runs.Between(0, *done))) {
		if err := l.step.spend(); err != nil {
			return err
		}
		if err := l.WalkAmong(runs.Between(max(s.start.Seq, *done), s.end.Seq).Within(events), visit); err != nil {
			return err
		}
		*done = s.end.Seq
	}
	return nil
}

// WalkAmong visits the records that have any of the events, with all of each record's events, as Walk does. It reads
// no other record.
func (l *Log) WalkAmong(events runs.Ranges, visit func(*Record, *event.Columns) error) error {
	after := events.Before(0)
	wanted := func(r Record) bool { return events.Before(r.First-1) < r.Last() }
	for _, s := range l.From(after) {
		if events.Before(s.start.Seq) >= s.end.Seq {
			continue
		}
		records, err := l.Records(s, after)
		for err == nil && len(records) > 0 {
			n := slices.IndexFunc(records, func(r Record) bool { return !wanted(r) })
			if n < 0 {
				n = len(records)
			}
			err, records = l.Walk(s, records[:n], 0, visit), records[min(n+1, len(records)):]
		}
		if err != nil {
			return err
		}
	}
	return nil
}

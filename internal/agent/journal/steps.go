package journal

import (
	"errors"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// Appends wait while the journal's backlog is read, and so does a watchdog, which would otherwise end every attempt
// at a long one. So whatever reads it all keeps its progress, and stops once the step has had its segments.

const stepSegments = 16

// ErrSurveying means that a call has read a part of the events, and must be made again in the next step.
var ErrSurveying = errors.New("the backlog is being read in steps")

// stint is how many more segments the step may read. Without one there is no limit.
type stint struct{ left int }

// BeginStep must come between calls that return ErrSurveying.
func (j *Journal) BeginStep() { j.step = &stint{stepSegments} }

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

// having is the segments that hold any of some events.
func (l *eventLog) having(events runs.Ranges) (segments []*segment) {
	for _, s := range l.from(events.Before(0)) {
		if events.Before(s.start.Seq) < s.end.Seq {
			segments = append(segments, s)
		}
	}
	return segments
}

// walkOn is walkAmong in steps, for the events after *done, which it moves on.
func (l *eventLog) walkOn(done *event.Seq, events runs.Ranges, visit func(*record, *event.Columns) error) error {
	for _, s := range l.having(events.Without(runs.Between(0, *done))) {
		if err := l.step.spend(); err != nil {
			return err
		}
		if err := l.walkAmong(runs.Between(max(s.start.Seq, *done), s.end.Seq).Within(events), visit); err != nil {
			return err
		}
		*done = s.end.Seq
	}
	return nil
}

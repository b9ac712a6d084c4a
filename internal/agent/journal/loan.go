package journal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// Only landing makes room on a full disk, so a new epoch cannot wait for room to copy the events that it carries.
// It borrows them: its first segments get empty files, whose names keep their positions, and their content is made
// again from the older epochs' segments whenever it is read. Those are kept for as long as one draws on them.

// borrowedBytes stands in for the size of such a segment, as one of no size has gone.
const borrowedBytes = 1

var errLending = errors.New("a new epoch is borrowing the journal's events")

// loan is how the events that an epoch has borrowed are made.
type loan struct {
	j      *Journal
	plan   Plan
	from   event.Epoch // the one that plan.Carry is of
	floor  event.Time
	shifts *carriedShifts
}

// made is the last borrowed segment that has been read.
type made struct {
	epoch      event.Epoch
	start, end Position
	data       []byte
}

// Borrowing reports whether Begin is part of the way through borrowing. A shift would make it begin again.
func (j *Journal) Borrowing() bool { return j.carrying != nil && j.carrying.loan != nil }

// loanOf returns the loan for a segment that a start has found, or nil.
func (j *Journal) loanOf(s *segment) *loan {
	present := Past{Epoch: j.state.Epoch, Enrolment: j.state.Enrolment, EnrolFloor: j.state.EnrolFloor}
	for _, p := range append(slices.Clip(j.state.Past), present) {
		if p.Epoch == s.epoch && s.bytes == 0 && s.start.Seq < p.Enrolment.Borrowed {
			return &loan{j, p.Enrolment.Plan, p.Enrolment.Parent, p.EnrolFloor, &p.Enrolment.Shifts}
		}
	}
	return nil
}

// parts lists the events that a segment is made of, in order.
func (l *loan) parts(s *segment) []Rescue {
	parts := []Rescue{l.plan.Earlier, {Epoch: l.from, Carry: l.plan.Carry, Keep: l.plan.Keep}}
	wanted, before := runs.Between(s.start.Seq, s.end.Seq), event.Seq(0)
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
	return slices.DeleteFunc(parts, func(p Rescue) bool { return len(p.Carry) == 0 })
}

// content returns what the segment's file would hold. It lacks the events that can no longer be read.
func (l *loan) content(s *segment) ([]byte, error) {
	if m := l.j.made; m.epoch == s.epoch && m.start == s.start && m.end == s.end {
		return m.data, nil
	}
	data, end, whole, err := l.make(s, 0)
	switch {
	case err != nil:
		return nil, err
	case !whole && end != s.end: // the sums after the gap follow from the segment's end
		data, end, _, err = l.make(s, s.end.Sum-end.Sum)
	case end == s.end && whole:
		l.j.made = made{s.epoch, s.start, s.end, data}
	}
	if end != s.end { // they are not the events that were carried
		return nil, err
	}
	return data, err
}

// make takes the sum of the events that cannot be read.
func (l *loan) make(s *segment, lacking event.Sum) (data []byte, end Position, whole bool, err error) {
	p := l.j.newPacker(s.epoch, s.start)
	defer p.release()
	whole = true
	skip := func(count event.Seq) {
		p.flush()
		gap := hole(p.segment.end, Position{p.segment.end.Seq + count, p.segment.end.Sum + lacking})
		p.skip(&gap)
		lacking, whole = 0, false
	}
	for _, part := range l.parts(s) {
		from := source{l.j.ViewOf(part.Epoch), part.Carry, part.Keep}
		if from.from == nil {
			skip(part.Carry.Count())
			continue
		}
		err := from.from.walkAmong(part.Carry, func(r *record, events *event.Columns) error {
			if events == nil {
				skip(runs.Between(r.first-1, r.last()).Within(part.Carry).Count())
			} else {
				p.addCarried(from, r, events, l.shifts, l.floor, l.plan.Least)
			}
			return nil
		})
		if err != nil {
			return nil, end, false, err
		}
	}
	p.flush()
	return p.out, p.segment.end, whole, nil
}

// inMemory returns the content of a segment whose file does not have it, and whether it is such a segment.
func (s *segment) inMemory() (data []byte, is bool, err error) {
	if s.unwritten != nil || s.loan == nil {
		return s.unwritten, s.unwritten != nil, nil
	}
	data, err = s.loan.content(s)
	return data, true, err
}

// checkMade fails if a borrowed segment has come out otherwise than when it was indexed, as after damage.
// The next read indexes it again.
func (s *segment) checkMade(data []byte) error {
	if s.unwritten != nil || xxh3.Hash(data) == s.digest {
		return nil
	}
	s.index = nil
	return fmt.Errorf("the events that %s borrows have changed on the disk", s.name())
}

// lent is the events that the borrowed segments draw on.
func (l *eventLog) lent() owed {
	var lent owed
	for _, s := range l.segments {
		if s.loan == nil {
			continue
		}
		if lent == nil {
			lent = owed{}
		}
		for _, part := range s.loan.parts(s) {
			lent[part.Epoch] = lent[part.Epoch].With(part.Carry)
		}
	}
	return lent
}

package journal

import (
	"bytes"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// carryStep is how many segments one call of Begin gains on the appends. They wait meanwhile, and
// so does a watchdog, which would otherwise end every attempt at a long backlog.
const carryStep = 4

// ErrCarrying means that Begin has copied a part of the events for the new epoch.
var ErrCarrying = errors.New("events are being copied to the new epoch")

// ErrStalePlan means that events which Begin was to copy can no longer be read. A copy of the
// journal may begin the same epoch with them, so leaving them out would give the rest two seqs.
var ErrStalePlan = errors.New("events have been damaged since the new epoch was asked for")

var errSpanEnd = errors.New("the end of the range")

// carrying is the progress of that copy. A restart begins it again.
type carrying struct {
	dir       segmentDir
	epoch     event.Epoch
	floor     event.Time
	journalID []byte
	segments  []*segment // the last is empty and has no file
	moved     uint64
	shifts    carriedShifts
	loan      *loan     // set if the disk has no room for the copy
	doublings int       // of its segments
	source    int       // how many of the plan's sources are done
	through   event.Seq // of the next, or zero
	saved     event.Seq // at the last step
}

// carry writes a new epoch's first segments, or borrows them if they do not fit.
func (j *Journal) carry(next State) error {
	borrowing := j.Borrowing()
	err := j.withRoom(func() error { return j.carryOn(next, nil) })
	if !disk.IsFull(err) || borrowing {
		return err
	}
	for _, s := range j.segments { // what is borrowed must outlast the process, and the new epoch moves its events again
		if s.unwritten != nil {
			s.unwritten, s.index, s.outline, j.spells.progress = nil, nil, nil, nil
		}
	}
	return j.carryOn(next, &loan{j, next.Enrolment.Plan, next.Enrolment.Parent, next.EnrolFloor, nil})
}

// carryOn takes a step of the copy that is under way, or begins one.
func (j *Journal) carryOn(next State, borrow *loan) error {
	c := j.carrying
	if c == nil || c.epoch != next.Epoch || c.floor != next.EnrolFloor || !bytes.Equal(c.journalID, next.Enrolment.JournalID) {
		// An attempt that failed may have left files, and this one may cut its segments elsewhere.
		if err := j.abandonCarry(); err != nil {
			return err
		}
		c = &carrying{
			dir: j.segmentDir, epoch: next.Epoch, floor: next.EnrolFloor, journalID: next.Enrolment.JournalID,
			segments: []*segment{{epoch: next.Epoch}}, saved: j.Saved().Seq, loan: borrow,
		}
		if j.carrying = c; borrow != nil {
			borrow.shifts, c.doublings = &c.shifts, j.doublings
		}
	}
	sources, err := j.sources(next.Enrolment.Plan)
	if err == nil {
		err = c.step(j, sources, next.Enrolment.Least)
	}
	if err != nil && !errors.Is(err, ErrCarrying) {
		return errors.Join(err, j.abandonCarry())
	}
	return err
}

// step copies some more of the sources, gaining on what the present epoch has saved since the last step.
// An event that is not kept at its time goes no earlier than least.
func (c *carrying) step(present *Journal, sources []source, least event.Time) error {
	p := c.dir.newPacker(c.epoch, c.segments[len(c.segments)-1].start)
	defer p.release()
	pauseAt := len(c.segments) + max(carryStep>>c.doublings, 1) + len(present.from(c.saved))
	c.saved = present.Saved().Seq
	closeSegment := func() error {
		if p.flush(); p.segment.events() == 0 {
			return nil
		}
		s, data := p.segment, p.out
		p.segment, p.out = &segment{epoch: s.epoch, start: s.end, end: s.end}, p.out[:0]
		c.segments = append(c.segments[:len(c.segments)-1], s, &segment{epoch: s.epoch, start: s.end, end: s.end})
		if c.loan != nil {
			s.loan, s.digest, s.bytes, s.packed = c.loan, xxh3.Hash(data), borrowedBytes, true
			return c.dir.withNameRoom(func() error { return disk.Touch(c.dir.fs, c.dir.path(s)) })
		}
		return writeFile(c.dir.fs, c.dir.path(s), data)
	}
	for _, s := range sources[c.source:] {
		s.events = s.events.Without(runs.Between(0, c.through))
		err := s.from.walkAmong(s.events, func(r *record, events *event.Columns) error {
			if events == nil {
				return ErrStalePlan
			}
			if err := c.shifts.note(&present.spells, r, events); err != nil {
				return err
			}
			c.through = r.last()
			c.moved += p.addCarried(s, r, events, &c.shifts, c.floor, least)
			if p.segment.events()+p.Len() < segmentEvents<<c.doublings && p.segment.bytes < segmentBytes<<c.doublings {
				return nil
			}
			if err := closeSegment(); err != nil || len(c.segments) < pauseAt {
				return err
			}
			return ErrCarrying
		})
		if err != nil {
			return err
		}
		c.source, c.through = c.source+1, 0
	}
	return closeSegment()
}

// addCarried adds those of a record's events that are the source's, and returns how many had to move.
func (p *packer) addCarried(s source, r *record, events *event.Columns, shifts *carriedShifts, floor, least event.Time) (moved uint64) {
	for i, e := range events.All() {
		seq, to := r.first+event.Seq(i), max(floor, least)
		if !s.events.Has(seq) {
			continue
		}
		if s.keep.Has(seq) {
			to = floor
		}
		o := shifts.apply(r, e)
		o.run = runStart{} // the new epoch's state names them, and is written after them
		if e.Time < to {
			liftAnew(e, to)
			moved++
		}
		p.addEvent(o, e)
	}
	return moved
}

// walkAmong is walkFrom for the records that have any of some events. It reads each once, and no others.
func (l *eventLog) walkAmong(events runs.Ranges, visit func(*record, *event.Columns) error) error {
	after := events.Before(0)
	wanted := func(r record) bool { return events.Before(r.first-1) < r.last() }
	for _, s := range l.from(after) {
		if events.Before(s.start.Seq) >= s.end.Seq {
			continue
		}
		records, err := l.records(s, after)
		for err == nil && len(records) > 0 {
			n := slices.IndexFunc(records, func(r record) bool { return !wanted(r) })
			if n < 0 {
				n = len(records)
			}
			err, records = l.walk(s, records[:n], 0, visit), records[min(n+1, len(records)):]
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// abandonCarry deletes the files of every later epoch. A Begin that failed at its last step leaves them too.
func (j *Journal) abandonCarry() error {
	j.carrying = nil
	if j.unsettled != nil {
		// The state on disk may already name that epoch.
		if err := j.setState(j.state); err != nil {
			return err
		}
	}
	names, err := j.fs.List(j.dir)
	for _, name := range names {
		if s, ok := parseSegmentName(name); ok && s.epoch > j.state.Epoch {
			err = errors.Join(err, j.remove(s))
		}
	}
	return err
}

package journal

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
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

// carrying is the progress of that copy. A restart begins it again.
type carrying struct {
	epoch     event.Epoch
	floor     event.Time
	journalID []byte
	draft     *wal.Draft
	moved     uint64
	shifts    stamp.CarriedShifts
	loan      *loan     // set if the disk has no room for the copy
	doublings int       // of its segments
	source    int       // how many of the plan's sources are done
	through   event.Seq // of the next, or zero
	saved     event.Seq // at the last step
}

// carry writes a new epoch's first segments, or borrows them if they do not fit.
func (j *Journal) carry(next lineage.State) error {
	borrowing := j.Borrowing()
	err := j.withRoom(func() error {
		if j.carrying == nil && !j.copyFitsBudget(next.Enrolment.Carry) {
			return errBudget
		}
		return j.carryOn(next, nil)
	})
	if !disk.IsFull(err) || borrowing {
		return err
	}
	if j.log.UndoUnwritten() { // what is borrowed must outlast the process, and the new epoch moves its events again
		j.shifting = nil
	}
	return j.carryOn(next, &loan{j, next.Enrolment.Plan, next.Enrolment.Parent, next.EnrolFloor, nil})
}

// copyFitsBudget reports whether the byte budget has room for a second copy of some of the present epoch's events.
func (j *Journal) copyFitsBudget(events runs.Ranges) bool {
	if len(events) == 0 || j.opt.MaxBytes == 0 {
		return true
	}
	_, bytes, _ := j.log.Waiting(events[0].After) // the copy meets any failure again
	return bytes <= j.room()
}

// carryOn takes a step of the copy that is under way, or begins one.
func (j *Journal) carryOn(next lineage.State, borrow *loan) error {
	c := j.carrying
	if c == nil || c.epoch != next.Epoch || c.floor != next.EnrolFloor || !bytes.Equal(c.journalID, next.Enrolment.JournalID) {
		// An attempt that failed may have left files, and this one may cut its segments elsewhere.
		if err := j.abandonCarry(); err != nil {
			return err
		}
		c = &carrying{epoch: next.Epoch, floor: next.EnrolFloor, journalID: next.Enrolment.JournalID, saved: j.Saved().Seq, loan: borrow}
		if borrow == nil {
			c.draft = j.log.NewDraft(next.Epoch, nil, 0)
		} else {
			borrow.shifts, c.doublings = &c.shifts, j.doublings
			c.draft = j.log.NewDraft(next.Epoch, borrow, c.doublings)
		}
		j.carrying = c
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
	p := c.draft.NewPacker()
	defer p.Release()
	pauseAt := c.draft.Len() + max(carryStep>>c.doublings, 1) + len(present.log.From(c.saved))
	c.saved = present.Saved().Seq
	for _, s := range sources[c.source:] {
		s.events = s.events.Without(runs.Between(0, c.through))
		err := s.from.log.WalkAmong(s.events, func(r *wal.Record, events *event.Columns) error {
			if events == nil {
				return ErrStalePlan
			}
			if err := c.shifts.Note(&present.clocks, present.Level() >= level.Tracked, r, events); err != nil {
				return err
			}
			c.through = r.Last()
			c.moved += s.carryTo(p, r, events, &c.shifts, c.floor, least)
			if !c.draft.Fills(p) {
				return nil
			}
			if err := c.draft.Add(p); err != nil || c.draft.Len() < pauseAt {
				return err
			}
			return ErrCarrying
		})
		if err != nil {
			return err
		}
		c.source, c.through = c.source+1, 0
	}
	return c.draft.Add(p)
}

// carryTo gives a packer the events of a record that are the source's, and returns how many had to move.
func (s source) carryTo(p *wal.Packer, r *wal.Record, events *event.Columns, shifts *stamp.CarriedShifts, floor, least event.Time) (moved uint64) {
	unshifted := s.from.isUnshifted(r) && cmp.Or(s.from.viewed, s.from).Level() >= level.Tracked
	for i, e := range events.All() {
		seq := r.First + event.Seq(i)
		if !s.events.Has(seq) {
			continue
		}
		to := carriedFloor(floor, least, s.keep.Has(seq))
		o := shifts.Apply(r, e).Carried()
		e.Guessed = e.Guessed || unshifted
		if e.Time < to {
			retime.LiftAnew(e, to)
			moved++
		}
		p.AddEvent(o, e)
	}
	return moved
}

// carriedFloor is the least time that a carried event has in a new epoch.
func carriedFloor(floor, least event.Time, keepsTime bool) event.Time {
	if keepsTime {
		return floor
	}
	return max(floor, least)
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
	return j.log.RemoveAfter(j.state.Epoch)
}

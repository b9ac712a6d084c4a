package journal

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Seal saves what waits and closes the journal to appends, across restarts. No commit job may be
// under way.
func (j *Journal) Seal() error {
	if j.state.Seal != nil {
		return nil
	}
	j.sealing = true
	if j.Flush(); j.failed != nil {
		return j.failed // the disk may hold more than Saved
	}
	state, saved := j.state, j.Saved()
	state.Seal = &saved
	if err := j.setState(state); err != nil {
		return err
	}
	j.sealing = false
	j.holds.EndBefore(event.MaxTime)
	return nil
}

// Prepare syncs a request for a new epoch under a fresh journal id, so that asking again after a
// crash gets the same epoch. With no branch, the new epoch is a rejoin: empty and unsealed.
// Appends go on meanwhile. No commit job may be under way.
func (j *Journal) Prepare(next *lineage.Enrolment) (err error) {
	if j.failed != nil {
		return j.failed
	}
	next.Parent, next.Saved, next.Ack = j.state.Epoch, j.Saved(), j.nextAck()
	j.log.ForgetSurvey()
	if next.JournalID, err = j.newID(); err != nil {
		return err
	}
	if next.Runs, err = j.nameNext(next.Plan); err != nil {
		return err
	}
	if err := j.abandonCarry(); err != nil { // only a request accounts for the files of a later epoch
		return err
	}
	state := j.state
	state.Next = next
	return j.setState(state)
}

// nameNext returns the table of the epoch to come. A branch goes on in the present run.
func (j *Journal) nameNext(plan lineage.Plan) (runs.Table, error) {
	if plan.Branch != nil {
		return j.nameCarried(plan)
	}
	run, err := j.newRun()
	return runs.Table{{Run: run}}, err
}

// Begin starts the epoch that the store gave for the prepared request. The events that it carries
// over are copied or borrowed first, and moved up to the new floor if need be; writing the state then switches
// epochs at once. If they are many it returns ErrCarrying, and must be called again. No commit job
// may be under way.
func (j *Journal) Begin(cellID uint64, epoch event.Epoch, floor event.Time, now clock.Now) (err error) {
	defer func() {
		if disk.IsFull(err) {
			j.doublings = min(j.doublings+1, wal.MaxDoublings)
		} else if err == nil {
			j.doublings = 0
		}
	}()
	if epoch <= j.state.Epoch {
		return fmt.Errorf("the store gave epoch %d to a journal that already has epoch %d", epoch, j.state.Epoch)
	}
	if j.Flush(); j.failed != nil {
		return j.failed
	}
	state := j.state.Begun(cellID, epoch, floor, &j.log, j.reached)
	rejoin := state.Enrolment.Branch == nil && j.state.Epoch != 0
	if err := j.carry(state); err != nil {
		return err
	}
	draft, moved := j.carrying.draft, j.carrying.moved
	defer func() { j.carrying = nil }() // until then, it keeps what it borrows from making way for the state
	if state.Carried = draft.End().Seq; j.carrying.loan != nil {
		state.Enrolment.Borrowed, state.Enrolment.Shifts = state.Carried, j.carrying.shifts
	}
	if err := j.log.Ready(draft); err != nil {
		return err
	}
	if j.state.Enrolment.Shared != nil {
		state.CopyUntil = j.Time(now)
	}
	if rejoin {
		state.Seal = nil
	} else if state.Seal != nil {
		state.Seal = new(draft.End())
	}
	if err := j.setState(state); err != nil {
		return errors.Join(err, draft.Close())
	}
	j.log.Adopt(draft)
	j.log.KeepOwed(j.state.LeftBehind())
	j.verified, j.reached, j.assigned = lineage.Verified{}, 0, draft.End().Seq
	j.excused = nil
	j.granting.reset(j.Saved().Seq)
	j.carryPinned()
	floor = max(floor, state.Enrolment.Least)
	j.floor = max(j.floor, floor)
	j.holds.EndBefore(floor) // the watermark has passed them
	j.counts.Moved += moved
	j.opt.Rejoin = j.opt.Rejoin && !rejoin
	return nil
}

// View returns an earlier epoch as a journal that can only be read. Its floor is Unset, so it
// promises nothing.
func (j *Journal) View(p lineage.Past) *Journal {
	v := newJournal(j.opt)
	v.Timekeeper, v.reached = j.Timekeeper, p.Landed.Seq
	v.fs, v.dir, v.log = j.fs, j.dir, j.log.View(p.Epoch, p.Saved)
	v.state = lineage.State{Host: j.state.Host, CellID: j.state.CellID, Epoch: p.Epoch, Enrolment: p.Enrolment, EnrolFloor: p.EnrolFloor}
	v.viewed = cmp.Or(j.viewed, j)
	return v
}

// Withdraw gives up the request for a new epoch, and keeps a record of it for the store. A copy keeps none, as
// its original may have begun the epoch. welcomed says that the store has given it, and so has retired those
// that were withdrawn before. No commit job may be under way.
func (j *Journal) Withdraw(welcomed bool) error {
	if j.failed != nil {
		return j.failed
	}
	if err := j.abandonCarry(); err != nil { // only a request accounts for the files of a later epoch
		return err
	}
	return j.setState(j.state.Withdrawn(j.Saved().Seq, welcomed))
}

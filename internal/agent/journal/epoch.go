package journal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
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
func (j *Journal) Prepare(next *Enrolment) (err error) {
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
func (j *Journal) nameNext(plan Plan) (runs.Table, error) {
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
	state := j.state
	state.CellID, state.Epoch, state.EnrolFloor, state.Enrolment, state.Next = cellID, epoch, floor, *state.Next, nil
	if met := j.state.Enrolment.Met; met.Life != 0 {
		state.Enrolment.Met = Verified{Position: Position{Seq: state.Enrolment.Count(met.Seq)}, Life: met.Life}
	}
	state.Enrolment.Ack.SavedLocally = j.state.carriedLocally(state.Enrolment, j.Saved().Seq)
	state.Forsaken = j.state.forsakenAfter()
	rejoin := state.Enrolment.Branch == nil && j.state.Epoch != 0
	state.Past = j.rememberedPast()
	if old := j.state; old.Epoch != 0 {
		state.Past = append(state.Past, Past{
			Epoch: old.Epoch, Enrolment: old.Enrolment, EnrolFloor: old.EnrolFloor, Saved: j.Saved(), Landed: Position{Seq: j.reached},
		})
	}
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
	if rejoin {
		state.Seal = nil
	} else if state.Seal != nil {
		state.Seal = new(draft.End())
	}
	if err := j.setState(state); err != nil {
		return errors.Join(err, draft.Close())
	}
	j.log.Adopt(draft)
	j.log.KeepOwed(j.state.leftBehind())
	j.verified, j.reached, j.assigned = Verified{}, 0, draft.End().Seq
	j.granting.reset(j.Saved().Seq)
	floor = max(floor, state.Enrolment.Least)
	j.floor = max(j.floor, floor)
	j.holds.EndBefore(floor) // the watermark has passed them
	j.counts.Moved += moved
	j.opt.Rejoin = j.opt.Rejoin && !rejoin
	return nil
}

// keptEpochs is how many epochs are remembered after their segments are gone, so that a recovered cell which lacks
// their events can be told. Together they have at most keptSpans, which a hello has room for.
const keptEpochs, keptSpans = 64, maxRuns

func (j *Journal) rememberedPast() []Past {
	past, epochs, spans := j.state.Past, 0, 0
	for i, p := range slices.Backward(past) {
		if p.Epoch >= j.log.Segments()[0].Epoch() {
			continue
		}
		if epochs, spans = epochs+1, spans+len(p.Enrolment.Runs); epochs > keptEpochs || spans > keptSpans {
			return slices.Clone(past[i+1:])
		}
	}
	return slices.Clone(past)
}

// View returns an earlier epoch as a journal that can only be read. Its floor is Unset, so it
// promises nothing.
func (j *Journal) View(p Past) *Journal {
	v := &Journal{opt: j.opt, Timekeeper: j.Timekeeper, progress: progress{reached: p.Landed.Seq}}
	v.history = history{&v.log, &v.progress}
	v.fs, v.dir, v.log = j.fs, j.dir, j.log.View(p.Epoch, p.Saved)
	v.state = State{Host: j.state.Host, CellID: j.state.CellID, Epoch: p.Epoch, Enrolment: p.Enrolment, EnrolFloor: p.EnrolFloor}
	v.viewed = cmp.Or(j.viewed, j)
	return v
}

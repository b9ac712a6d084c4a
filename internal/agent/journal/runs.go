package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

func (j *Journal) newRun() (runs.ID, error) {
	id, err := j.newID()
	if err != nil {
		return 0, err
	}
	return runs.ID(le.Uint64(id)), nil
}

// beginRun syncs a new run for the events that this process will save, before the store hears of it.
// A sealed epoch gets none, so that all of its copies can land it. Nor does a disk that has no room
// for one, as only landing can make any.
func (j *Journal) beginRun() error {
	j.recaller.NoteStart()
	state, found, err := j.traces().WithMarkedRuns(j.state)
	if err == nil && found {
		err = j.withRoom(func() error { return j.setState(state) })
	}
	if err == nil {
		err = j.addRun()
	}
	if err != nil {
		return err
	}
	return j.markRun()
}

func (j *Journal) traces() lineage.Traces {
	return lineage.Traces{FS: j.fs, Dir: j.dir, Log: &j.log, Receipt: j.receiptRun}
}

// markRun gives the last run its file.
func (j *Journal) markRun() error {
	if j.opt.Host == "" { // an adopter saves nothing
		return nil
	}
	return j.traces().MarkRun(j.state, j.FirstSeq())
}

func (j *Journal) addRun() error {
	run, err := j.newRun()
	if err != nil {
		return err
	}
	state, added, mayGoOn := j.state.AddRun(run, lineage.Extent{First: j.FirstSeq(), Landed: j.verified.Seq, Saved: j.Saved().Seq})
	if !added {
		return nil
	}
	err = j.withRoom(func() error { return j.writeState(state, !mayGoOn) })
	if disk.IsFull(err) && mayGoOn {
		return j.setState(j.state)
	}
	return err
}

// Own takes it that the store knows the present run as the owner. A long table then forgets its older
// empty runs, which makes this one an early one. No commit job may be under way.
func (j *Journal) Own() error {
	state := j.state
	thinned := state.Enrolment.Runs.Thin(0, lineage.KeptRuns)
	if len(state.Enrolment.Runs)-len(thinned) < 2*lineage.KeptRuns {
		return nil
	}
	state.Enrolment.Runs = thinned
	return j.withRoom(func() error { return j.setState(state) })
}

// Disown records that another run speaks for the epoch, or for the one that is being asked for. The
// store could not tell so later, since the ceiling rises while the journal is connected. No commit
// job may be under way.
func (j *Journal) Disown() error {
	state := j.state
	switch {
	case state.Next != nil && state.Next.Shared == nil:
		next := *state.Next
		next.Shared = new(event.Seq)
		state.Next = &next
	case state.Next == nil && state.Enrolment.Shared == nil:
		state.Enrolment.Shared = new(j.Saved().Seq)
	default:
		return nil
	}
	return j.setState(state)
}

// Meet records that the journal has reached a life of a recovered cell, or with zero a cell's first life.
// That may bill any event, so a meeting with another no longer counts. No commit job may be under way.
func (j *Journal) Meet(life uint64) error {
	state := j.state
	if state.Enrolment.Met.Life == life {
		return nil
	}
	state.Enrolment.Met = lineage.Verified{Position: j.Saved(), Life: life}
	state.Past = slices.Clone(state.Past)
	for i := range state.Past {
		state.Past[i].Enrolment.Met = lineage.Verified{}
	}
	return j.setState(state)
}

// NoteOutrun records those fields of the enrolment, before the ceiling rises and hides them. No commit job may be under way.
func (j *Journal) NoteOutrun(passed lineage.Passed, outrun bool) error {
	state := j.state
	if state.Enrolment.Passed == passed && state.Enrolment.Outrun == outrun {
		return nil
	}
	state.Enrolment.Passed, state.Enrolment.Outrun = passed, outrun
	return j.withRoom(func() error { return j.setState(state) })
}

// Rename changes some events' names in every epoch that has them. The journal goes on in a new run,
// as another copy may be in the present one. It remembers any runs that have forked. No commit job may be under way.
func (j *Journal) Rename(renamings []runs.Renaming, forked ...runs.ID) error {
	state := j.state
	forked = slices.Compact(slices.Concat(state.Forked, forked))
	state.Forked = forked[max(len(forked)-runs.MaxForked, 0):]
	return j.rename(state, slices.Collect(slices.Chunk(renamings, 1))...) // in turn, as they may overlap
}

func (j *Journal) rename(state lineage.State, steps ...[]runs.Renaming) error {
	run, err := j.newRun()
	if err != nil {
		return err
	}
	state = state.Renamed(run, j.Saved().Seq, steps)
	if err := j.setState(state); err != nil {
		return err
	}
	return j.markRun()
}

// Dispute takes it that another copy may have given some events' names to other events, and that nothing
// can show which. These can neither be trusted to have landed nor be sent under new names, as a third copy
// may have them under the old. So they are never sent, and get names that the store will come to owe.
// No commit job may be under way.
func (j *Journal) Dispute(doubt runs.Range) error {
	owed, err := j.newRun()
	if err != nil {
		return err
	}
	state := j.state
	e := &state.Enrolment
	e.Disputed = e.Disputed.With(runs.Between(doubt.After, doubt.Through))
	e.Shared = new(doubt.After)
	return j.rename(state, e.Runs.Renamings(doubt, owed, 0))
}

package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// keptRuns is how many of an epoch's runs are remembered even when their events are long gone, for
// the survivor of a recovery that has heard of no later one.
const keptRuns = 64

// keptEmptyRuns is how many of the runs that saved nothing are kept at each end of a table. The store
// knows one of them as the owner: a late one, or an early one if the journal has been cut off since.
const keptEmptyRuns = 4 * keptRuns

// maxRuns bounds a table's runs, so that several fit in a hello. Beyond it a start goes on in the last run, and
// its images are told apart only as clones of a running process are.
const maxRuns = 16 << 10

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
	j.recalled.inherited, j.recalled.started = j.history.end(), j.history.end()
	state, found, err := j.withMarkedRuns(j.state)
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

func (j *Journal) addRun() error {
	run, err := j.newRun()
	if err != nil {
		return err
	}
	state, saved := j.state, j.Saved().Seq
	open := state.Epoch != 0 && state.Seal == nil
	mayGoOn := true // in the last run
	if open {
		table := j.prune(state.Enrolment.Runs).Thin(keptEmptyRuns, keptEmptyRuns)
		if mayGoOn = table[len(table)-1].After <= saved; mayGoOn && table.Runs() >= maxRuns {
			return nil
		}
		state.Enrolment.Runs = table.Begin(run, saved)
	}
	nextOpen := state.Next != nil && (open || state.Next.Branch == nil)
	if nextOpen {
		next := *state.Next
		mayGoOn = mayGoOn && len(next.Runs) > 0 && next.Runs[len(next.Runs)-1].After <= next.Count(saved)
		next.Runs = next.Runs.Thin(keptEmptyRuns, keptEmptyRuns).Begin(run, next.Count(saved))
		state.Next = &next
	}
	if !open && !nextOpen {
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
	thinned := state.Enrolment.Runs.Thin(0, keptRuns)
	if len(state.Enrolment.Runs)-len(thinned) < 2*keptRuns {
		return nil
	}
	state.Enrolment.Runs = thinned
	return j.withRoom(func() error { return j.setState(state) })
}

// prune forgets old runs. It keeps those whose events are still here, and every run since the last
// event that is known to have landed.
func (j *Journal) prune(table runs.Table) runs.Table {
	spare := max(len(table)-keptRuns, 0)
	var kept runs.Table
	for i, span := range table[:spare] {
		seqs := table.Seqs(i)
		gone := seqs.After == seqs.Through || seqs.Through < j.FirstSeq()
		if !gone || seqs.Through >= j.verified.Seq {
			kept = append(kept, span)
		}
	}
	return append(kept, table[spare:]...)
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
	state.Enrolment.Met = Verified{Position: j.Saved(), Life: life}
	state.Past = slices.Clone(state.Past)
	for i := range state.Past {
		state.Past[i].Enrolment.Met = Verified{}
	}
	return j.setState(state)
}

// NoteOutrun records those fields of the enrolment, before the ceiling rises and hides them. No commit job may be under way.
func (j *Journal) NoteOutrun(passed Passed, outrun bool) error {
	state := j.state
	if state.Enrolment.Passed == passed && state.Enrolment.Outrun == outrun {
		return nil
	}
	state.Enrolment.Passed, state.Enrolment.Outrun = passed, outrun
	return j.withRoom(func() error { return j.setState(state) })
}

// Rename changes some events' names in every epoch that has them. The journal goes on in a new run,
// as another copy may be in the present one. No commit job may be under way.
func (j *Journal) Rename(renamings []runs.Renaming) error {
	return j.rename(j.state, slices.Collect(slices.Chunk(renamings, 1))...) // in turn, as they may overlap
}

func (j *Journal) rename(state State, steps ...[]runs.Renaming) error {
	run, err := j.newRun()
	if err != nil {
		return err
	}
	state.Enrolment.Runs = state.Enrolment.Runs.Begin(run, j.Saved().Seq)
	state.Past = slices.Clone(state.Past)
	for _, renamings := range steps {
		state.Enrolment.Runs = state.Enrolment.Runs.Rename(renamings)
		for i := range state.Past {
			past := &state.Past[i].Enrolment
			past.Runs = past.Runs.Rename(renamings)
		}
	}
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

// named returns the state with a table for each epoch from before there were runs.
func (s State) named() State {
	s.Past = slices.Clone(s.Past)
	for i := range s.Past {
		if p := &s.Past[i]; p.Enrolment.Runs == nil {
			p.Enrolment.Runs, p.Saved = runs.Unnamed(p.Enrolment.JournalID), p.Landed
			p.Enrolment.OwesLoss = false // the epoch itself has stalled for that
			if !p.Retired {              // it may have left events behind that it did not list
				p.Enrolment.Shared = new(p.Landed.Seq)
			}
		}
	}
	if e := &s.Enrolment; s.Epoch != 0 && e.Runs == nil {
		e.Runs = runs.Unnamed(e.JournalID)
		if e.Shared != nil && *e.Shared < runs.End { // what a copy has saved since is its own
			e.Runs = e.Runs.Begin(runs.Derived(e.JournalID, s.Identity), *e.Shared)
		}
	}
	if s.Next != nil && s.Next.Runs == nil {
		next := *s.Next
		next.Runs = runs.Unnamed(next.JournalID)
		if next.Branch != nil {
			next.Runs = s.Enrolment.Runs.Select(next.Carry, 0)
		}
		s.Next = &next
	}
	return s
}

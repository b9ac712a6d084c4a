package journal

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A backup that is restored over a journal puts an old state beside newer segments, and only the state names
// their events. Under the last run that it knows they would land again. So each run also has an empty file,
// which is there before its events are, and which such a restore leaves alone as it does them.
//
// A backup that copies one file at a time can have listed the directory and copied the state before a restart, and
// copy the open segment after it. It has no such file for that run, so each record names its run as well.
// So does the mark's receipt, for a last run whose records are all damaged, or were copied too early.

const (
	runMarkPrefix = "run-"
	runMarkName   = runMarkPrefix + "%010d-%020d-%016x-%016x"
)

// runMark says that a run began after an event of an epoch, and which run had been the last.
type runMark struct {
	epoch       event.Epoch
	after       event.Seq
	run, parent runs.ID
}

func (m runMark) name() string { return fmt.Sprintf(runMarkName, m.epoch, m.after, m.run, m.parent) }

func (j *Journal) runMarks() (marks []runMark, err error) {
	names, err := j.fs.List(j.dir)
	for _, name := range names {
		var m runMark
		if !strings.HasPrefix(name, runMarkPrefix) {
			continue
		}
		if _, err := fmt.Sscanf(name, runMarkName, &m.epoch, &m.after, &m.run, &m.parent); err == nil && m.name() == name {
			marks = append(marks, m)
		}
	}
	return marks, err
}

// withMarkedRuns returns a state with the runs that have saved some of the events since it was written, and reports whether there were any.
func (j *Journal) withMarkedRuns(state State) (_ State, found bool, err error) {
	if state.Epoch == 0 || state.Seal != nil {
		return state, false, nil
	}
	marks, err := j.runMarks()
	if err != nil {
		return state, false, err
	}
	for _, m := range marks { // in order of seq
		table := state.Enrolment.Runs
		if m.epoch != state.Epoch || m.after >= j.Saved().Seq || m.after < table[len(table)-1].After || table.Has(m.run) {
			continue
		}
		// The file may be left from an earlier restore, so it counts only where the records do not say.
		named, err := j.runAfter(m.after)
		if err != nil {
			return state, false, err
		}
		if sibling := m.parent != table.Tip() && table.Has(m.parent); named == m.run || named == 0 && !sibling {
			state, found = state.withRun(m.run, m.after), true
		}
	}
	lastBegan := state.Enrolment.Runs[len(state.Enrolment.Runs)-1].After
	intactTo := lastBegan
	for _, s := range j.log.From(lastBegan) { // the start has indexed the one that was open
		for _, r := range s.Indexed(lastBegan) {
			if table := state.Enrolment.Runs; r.Run.ID != 0 && r.Run.ID != table.Tip() && r.First > lastBegan && !table.Has(r.Run.ID) {
				state, found = state.withRun(r.Run.ID, min(max(r.Run.After, intactTo), r.First-1)), true
			}
			if !r.IsHole() {
				intactTo = r.Last()
			}
		}
	}
	table := state.Enrolment.Runs
	if r := j.receiptRun; r.ID != 0 && !table.Has(r.ID) && r.After >= max(intactTo, lastRun(table).After) && r.After < j.Saved().Seq {
		state, found = state.withRun(r.ID, r.After), true
	}
	return state, found, nil
}

// runAfter is the run that saved the next event, or zero if the next intact record does not say.
func (j *Journal) runAfter(seq event.Seq) (runs.ID, error) {
	for _, s := range j.log.From(seq) {
		records, err := j.log.Records(s, seq)
		if err != nil {
			return 0, err
		}
		for _, r := range records {
			if r.IsHole() {
				continue
			}
			if min(r.Run.After, r.First-1) > seq {
				return 0, nil
			}
			return r.Run.ID, nil
		}
	}
	return 0, nil
}

// lastRun is the run that saves events now.
func lastRun(table runs.Table) wal.RunStart {
	last := table[len(table)-1]
	return wal.RunStart{ID: last.Run, After: last.After}
}

// withRun returns the state with a run that began after an event.
func (s State) withRun(run runs.ID, after event.Seq) State {
	s.Enrolment.Runs = s.Enrolment.Runs.Begin(run, after)
	if s.Next != nil && s.Next.Branch != nil {
		s.Next = new(*s.Next)
		s.Next.Runs = s.Next.Runs.Begin(run, s.Next.Count(after))
	}
	return s
}

// markRun gives the last run its file, and deletes those of runs that have no events here. A disk with no room for it goes without.
func (j *Journal) markRun() error {
	table := j.state.Enrolment.Runs
	if j.state.Epoch == 0 || j.state.Seal != nil || len(table) < 2 || j.opt.Host == "" { // an adopter saves nothing
		return nil
	}
	marks, err := j.runMarks()
	if err != nil {
		return err
	}
	needed := map[runs.ID]bool{}
	for i, span := range table {
		if seqs := table.Seqs(i); seqs.After < seqs.Through && seqs.Through >= j.FirstSeq() {
			needed[span.Run] = true
		}
	}
	for _, m := range marks {
		if m.epoch == j.state.Epoch && needed[m.run] {
			continue
		}
		if err := j.fs.Remove(filepath.Join(j.dir, m.name())); err != nil {
			return unlessFull(err)
		}
	}
	last := table[len(table)-1]
	if !slices.ContainsFunc(marks, func(m runMark) bool { return m.run == last.Run }) {
		name := runMark{j.state.Epoch, last.After, last.Run, table[len(table)-2].Run}.name()
		if err := disk.CreateSynced(j.fs, filepath.Join(j.dir, name), nil); unlessFull(err) != nil {
			return err
		}
	}
	return unlessFull(j.fs.SyncDir(j.dir))
}

// unlessFull is for a write that the journal can do without while its disk is full.
func unlessFull(err error) error {
	if disk.IsFull(err) {
		return nil
	}
	return err
}

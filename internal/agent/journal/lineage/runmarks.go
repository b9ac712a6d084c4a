package lineage

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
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

// Traces is what a journal's directory shows of its runs, besides the state.
type Traces struct {
	FS      disk.FS
	Dir     string
	Log     *wal.Log
	Receipt wal.RunStart // the run of the receipt that the start found, or zero
}

func (t Traces) runMarks() (marks []runMark, err error) {
	names, err := t.FS.List(t.Dir)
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

// WithMarkedRuns returns a state with the runs that have saved some of the events since it was written, and reports whether there were any.
func (t Traces) WithMarkedRuns(state State) (_ State, found bool, err error) {
	if state.Epoch == 0 || state.Seal != nil {
		return state, false, nil
	}
	marks, err := t.runMarks()
	if err != nil {
		return state, false, err
	}
	for _, m := range marks { // in order of seq
		table := state.Enrolment.Runs
		if m.epoch != state.Epoch || m.after >= t.Log.Saved().Seq || m.after < table[len(table)-1].After || table.Has(m.run) {
			continue
		}
		// The file may be left from an earlier restore, so it counts only where the records do not say.
		named, err := t.runAfter(m.after)
		if err != nil {
			return state, false, err
		}
		if sibling := m.parent != table.Tip() && table.Has(m.parent); named == m.run || named == 0 && !sibling {
			state, found = state.withRun(m.run, m.after), true
		}
	}
	lastBegan := state.Enrolment.Runs[len(state.Enrolment.Runs)-1].After
	intactTo := lastBegan
	for _, s := range t.Log.From(lastBegan) { // the start has indexed the one that was open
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
	if r := t.Receipt; r.ID != 0 && !table.Has(r.ID) && r.After >= max(intactTo, LastRun(table).After) && r.After < t.Log.Saved().Seq {
		state, found = state.withRun(r.ID, r.After), true
	}
	return state, found, nil
}

// runAfter is the run that saved the next event, or zero if the next intact record does not say.
func (t Traces) runAfter(seq event.Seq) (runs.ID, error) {
	for _, s := range t.Log.From(seq) {
		records, err := t.Log.Records(s, seq)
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

// LastRun is the run that saves events now.
func LastRun(table runs.Table) wal.RunStart {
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

// MarkRun gives the last run its file, and deletes those of runs that have no events from first on. A disk with no room for it goes without.
func (t Traces) MarkRun(state State, first event.Seq) error {
	table := state.Enrolment.Runs
	if state.Epoch == 0 || state.Seal != nil || len(table) < 2 {
		return nil
	}
	marks, err := t.runMarks()
	if err != nil {
		return err
	}
	needed := map[runs.ID]bool{}
	for i, span := range table {
		if seqs := table.Seqs(i); seqs.After < seqs.Through && seqs.Through >= first {
			needed[span.Run] = true
		}
	}
	for _, m := range marks {
		if m.epoch == state.Epoch && needed[m.run] {
			continue
		}
		if err := t.FS.Remove(filepath.Join(t.Dir, m.name())); err != nil {
			return frames.UnlessFull(err)
		}
	}
	last := table[len(table)-1]
	if !slices.ContainsFunc(marks, func(m runMark) bool { return m.run == last.Run }) {
		name := runMark{state.Epoch, last.After, last.Run, table[len(table)-2].Run}.name()
		if err := disk.CreateSynced(t.FS, filepath.Join(t.Dir, name), nil); frames.UnlessFull(err) != nil {
			return err
		}
	}
	return frames.UnlessFull(t.FS.SyncDir(t.Dir))
}

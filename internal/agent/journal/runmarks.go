package journal

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A backup that is restored over a journal puts an old state beside newer segments, and only the state names
// their events. Under the last run that it knows they would land again. So each run also has an empty file,
// which is there before its events are, and which such a restore leaves alone as it does them.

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
	for _, m := range marks { // in order of seq
		table := state.Enrolment.Runs
		sibling := m.parent != table.Tip() && table.Has(m.parent) // it followed an earlier restore
		if m.epoch != state.Epoch || m.after >= j.Saved().Seq || m.after < table[len(table)-1].After || table.Has(m.run) || sibling {
			continue
		}
		state.Enrolment.Runs, found = table.Begin(m.run, m.after), true
		if state.Next != nil && state.Next.Branch != nil {
			state.Next = new(*state.Next)
			state.Next.Runs = state.Next.Runs.Begin(m.run, state.Next.Count(m.after))
		}
	}
	return state, found, err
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
		if m.epoch != j.state.Epoch || !needed[m.run] {
			err = cmp.Or(err, j.fs.Remove(filepath.Join(j.dir, m.name())))
		}
	}
	last := table[len(table)-1]
	if err == nil && !slices.ContainsFunc(marks, func(m runMark) bool { return m.run == last.Run }) {
		err = writeFile(j.fs, filepath.Join(j.dir, runMark{j.state.Epoch, last.After, last.Run, table[len(table)-2].Run}.name()), nil)
	}
	if err = cmp.Or(err, j.fs.SyncDir(j.dir)); disk.IsFull(err) {
		return nil
	}
	return err
}

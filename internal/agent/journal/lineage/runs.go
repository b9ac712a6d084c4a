package lineage

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// KeptRuns is how many of an epoch's runs are remembered even when their events are long gone, for
// the survivor of a recovery that has heard of no later one.
const KeptRuns = 64

// keptEmptyRuns is how many of the runs that saved nothing are kept at each end of a table. The store
// knows one of them as the owner: a late one, or an early one if the journal has been cut off since.
const keptEmptyRuns = 4 * KeptRuns

// MaxRuns bounds a table's runs, so that several fit in a hello. Beyond it a start goes on in the last run, and
// its images are told apart only as clones of a running process are.
const MaxRuns = 16 << 10

// Extent is the events of the present epoch that a journal has.
type Extent struct {
	First  event.Seq // the oldest that has not been trimmed
	Landed event.Seq // the last that is known to have landed
	Saved  event.Seq
}

// AddRun returns the state with a new run in the present epoch, and in the requested one. It adds none to an epoch that is
// sealed or has too many. mayGoOn says that the journal can go on in its last run if the result cannot be written.
func (s State) AddRun(run runs.ID, events Extent) (_ State, added, mayGoOn bool) {
	saved := events.Saved
	open := s.Epoch != 0 && s.Seal == nil
	mayGoOn = true
	if open {
		table := events.prune(s.Enrolment.Runs).Thin(keptEmptyRuns, keptEmptyRuns)
		if mayGoOn = table[len(table)-1].After <= saved; mayGoOn && table.Runs() >= MaxRuns {
			return s, false, mayGoOn
		}
		s.Enrolment.Runs = table.Begin(run, saved)
	}
	nextOpen := s.Next != nil && (open || s.Next.Branch == nil)
	if nextOpen {
		next := *s.Next
		mayGoOn = mayGoOn && len(next.Runs) > 0 && next.Runs[len(next.Runs)-1].After <= next.Count(saved)
		next.Runs = next.Runs.Thin(keptEmptyRuns, keptEmptyRuns).Begin(run, next.Count(saved))
		s.Next = &next
	}
	if !open && !nextOpen {
		return s, false, mayGoOn
	}
	return s, true, mayGoOn
}

// prune forgets old runs. It keeps those whose events are still here, and every run since the last
// event that is known to have landed.
func (e Extent) prune(table runs.Table) runs.Table {
	spare := max(len(table)-KeptRuns, 0)
	var kept runs.Table
	for i, span := range table[:spare] {
		seqs := table.Seqs(i)
		gone := seqs.After == seqs.Through || seqs.Through < e.First
		if !gone || seqs.Through >= e.Landed {
			kept = append(kept, span)
		}
	}
	return append(kept, table[spare:]...)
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

// Renamed returns the state with a run that begins after saved, and with each step's renamings applied to every epoch in turn.
func (s State) Renamed(run runs.ID, saved event.Seq, steps [][]runs.Renaming) State {
	s.Enrolment.Runs = s.Enrolment.Runs.Begin(run, saved)
	s.Past = slices.Clone(s.Past)
	for _, renamings := range steps {
		s.Enrolment.Runs = s.Enrolment.Runs.Rename(renamings)
		for i := range s.Past {
			past := &s.Past[i].Enrolment
			past.Runs = past.Runs.Rename(renamings)
		}
	}
	return s
}

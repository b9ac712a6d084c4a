package lineage

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// LeaveOut has some repeats never sent, and returns the renamings that keep the store from waiting for them.
func (e *Enrolment) LeaveOut(repeats runs.Ranges) (renamings []runs.Renaming) {
	e.Disputed = e.Disputed.With(repeats)
	for _, r := range repeats {
		renamings = append(renamings, e.Runs.Renamings(r, runs.Repeats, r.After)...)
	}
	return renamings
}

// maxSpans bounds what repeats may make of a journal's tables of runs, so that they fit in a hello.
const maxSpans = 400_000

// LeftAt is the last event that the journal saved in an earlier epoch and did not carry into the next, or zero.
// That is further than reachedIn if the journal learnt only from its last welcome there that some events had landed.
func (s State) LeftAt(epoch event.Epoch) event.Seq {
	next := s.Enrolment
	for _, p := range slices.Backward(s.Past) {
		if p.Epoch == epoch && next.Branch != nil && next.Branch.Epoch == epoch {
			return min(next.Branch.Seq, p.Saved.Seq)
		}
		next = p.Enrolment
	}
	return 0
}

// SeqsOf is the seqs that each epoch has for some events, which it may have carried.
func (s State) SeqsOf(events map[event.Epoch][]runs.Range) map[event.Epoch]runs.Ranges {
	in := map[event.Epoch]runs.Ranges{}
	for epoch, some := range events {
		in[epoch] = runs.Union(some)
	}
	for _, p := range append(slices.Clone(s.Past), Past{Epoch: s.Epoch, Enrolment: s.Enrolment}) {
		e := &p.Enrolment
		in[p.Epoch] = in[p.Epoch].With(e.Earlier.Carry.Renumber(in[e.Earlier.Epoch], 0)).With(e.Carry.Renumber(in[e.Parent], e.Earlier.Carry.Count()))
	}
	return in
}

// RoomForRepeats is how many more stretches of them can be left out. Each takes two spans, and one in the next epoch.
func (s State) RoomForRepeats() int {
	spans := len(s.Enrolment.Runs)
	for _, p := range s.Past {
		spans += len(p.Enrolment.Runs)
	}
	return max((maxSpans-spans)/3, KeptRuns)
}

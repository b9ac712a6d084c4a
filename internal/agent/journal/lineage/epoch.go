package lineage

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// Begun returns the state in which the requested epoch has begun, before any event is carried into it.
// log still has the old epoch, whose events have been seen to land up to reached.
func (s State) Begun(cellID uint64, epoch event.Epoch, floor event.Time, log *wal.Log, reached event.Seq) State {
	next := s
	next.CellID, next.Epoch, next.EnrolFloor, next.Enrolment, next.Next = cellID, epoch, floor, *next.Next, nil
	if met := s.Enrolment.Met; met.Life != 0 {
		next.Enrolment.Met = Verified{Position: Position{Seq: next.Enrolment.Count(met.Seq)}, Life: met.Life}
	}
	next.Enrolment.Ack.SavedLocally = s.carriedLocally(next.Enrolment, log.Saved().Seq)
	next.Forsaken = s.forsakenAfter()
	next.Past = s.rememberedPast(log)
	if s.Epoch != 0 {
		next.Past = append(next.Past, Past{
			Epoch: s.Epoch, Enrolment: s.Enrolment, EnrolFloor: s.EnrolFloor, Saved: log.Saved(), Landed: Position{Seq: reached},
		})
	}
	return next
}

// keptEpochs is how many epochs are remembered after their segments are gone, so that a recovered cell which lacks
// their events can be told. Together they have at most keptSpans, which a hello has room for.
const keptEpochs, keptSpans = 64, MaxRuns

func (s State) rememberedPast(log *wal.Log) []Past {
	past, epochs, spans := s.Past, 0, 0
	for i, p := range slices.Backward(past) {
		if p.Epoch >= log.Segments()[0].Epoch() {
			continue
		}
		if epochs, spans = epochs+1, spans+len(p.Enrolment.Runs); epochs > keptEpochs || spans > keptSpans {
			return slices.Clone(past[i+1:])
		}
	}
	return slices.Clone(past)
}

// SoleSince is the floor from which no other journal is known to have saved the host's events. That is where the journal's
// unbroken row of epochs began, unless it has been a copy since.
func (s State) SoleSince() event.Time {
	since, epoch := s.EnrolFloor, s.Epoch
	for _, p := range slices.Backward(s.Past) {
		if p.Epoch != epoch-1 || p.Enrolment.Shared != nil {
			break
		}
		since, epoch = p.EnrolFloor, p.Epoch
	}
	return max(since, min(s.CopyUntil, s.EnrolFloor))
}

// LeftBehind stands in for that until the store has spoken: the events that were neither seen to land nor carried.
func (s State) LeftBehind() wal.ByEpoch {
	left := wal.ByEpoch{}
	for i, p := range s.Past {
		next := s.Enrolment
		if i+1 < len(s.Past) {
			next = s.Past[i+1].Enrolment
		}
		left[p.Epoch] = runs.Between(min(p.Landed.Seq, p.Saved.Seq), p.Saved.Seq).Without(next.Carry).Without(p.Enrolment.Disputed)
	}
	return left
}

// keptWithdrawals is how many are remembered after the store has retired their epochs, for a recovery that forgets so.
const keptWithdrawals = 64

// Withdrawal is a request for an epoch that the journal will never begin. The store may have enrolled it.
type Withdrawal struct {
	JournalID []byte     `json:"journal_id"`
	Runs      runs.Table `json:"runs"`             // the last few, one of which the store knows as the owner
	Carried   event.Seq  `json:"carried,omitzero"` // how many events it would have begun with by then
}

// Withdrawn returns the state without its request for a new epoch, once the journal has saved so many events.
// welcomed says that the store has given that epoch, and so has retired those that were withdrawn before.
func (s State) Withdrawn(saved event.Seq, welcomed bool) State {
	if next, all := s.Next, s.Enrolment.Withdrawn; next != nil && next.Shared == nil {
		if welcomed {
			all = all[max(len(all)-keptWithdrawals, 0):]
		}
		w := Withdrawal{next.JournalID, next.Runs[max(len(next.Runs)-KeptRuns, 0):], next.Count(saved)}
		s.Enrolment.Withdrawn = append(slices.Clip(all), w)
	}
	s.Next = nil
	return s
}

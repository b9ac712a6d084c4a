package lineage

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// An epoch has one mode of acknowledgement for good. The mode is synced with the epoch's journal id, before the cell hears
// of the epoch, so every copy of the journal agrees on it. The cell may drop an epoch whose appends return only once they
// have landed. If a restart could change that epoch's mode, the cell could drop events that had been confirmed.

// Ack is how an epoch confirms appends. The zero value confirms them at the local sync.
type Ack struct {
	// Landed says that an append is confirmed only once its events have landed.
	Landed bool `json:"landed,omitzero"`
	// SavedLocally is how many of the first events of such an epoch an earlier epoch may have confirmed at the local sync.
	SavedLocally event.Seq `json:"saved_locally,omitzero"`
}

// Forsaken is events of one epoch that were never confirmed, and could not be read when the epoch ended. They are never
// sent, nobody owes them, and their ids are forgotten, so that a caller's retry is saved as a new event.
type Forsaken struct {
	Epoch  event.Epoch `json:"epoch"`
	Events runs.Ranges `json:"events"`
}

// carriedLocally is Ack.SavedLocally for a requested epoch, if that begins once the present epoch has saved so many events.
func (s State) carriedLocally(next Enrolment, saved event.Seq) event.Seq {
	if !next.Ack.Landed {
		return 0
	}
	if s.Enrolment.Ack.Landed {
		saved = min(saved, s.Enrolment.Ack.SavedLocally)
	}
	return next.Count(saved)
}

// Requested returns Next as the cell must see it. The present epoch takes appends until the new one begins, and
// if it confirms them at the local sync, no number limits how many the new epoch will carry.
func (s State) Requested() Enrolment {
	const unlimited = runs.End / 2
	next := *s.Next
	next.Ack.SavedLocally = s.carriedLocally(next, unlimited)
	return next
}

// ForsakenIn returns the events of an epoch that have been forsaken, or will be when the requested epoch begins.
func (s State) ForsakenIn(epoch event.Epoch) runs.Ranges {
	if s.Next != nil && epoch == s.Epoch {
		return s.Next.Forsake
	}
	return forsakenIn(s.Forsaken, epoch)
}

// IsForsaken reports whether the event at a place is among the forsaken.
func IsForsaken(all []Forsaken, at place) bool { return forsakenIn(all, at.Epoch).Has(at.Seq) }

func forsakenIn(all []Forsaken, epoch event.Epoch) runs.Ranges {
	for _, f := range all {
		if f.Epoch == epoch {
			return f.Events
		}
	}
	return nil
}

// forsakenAfter returns State.Forsaken for the requested epoch. The list outlasts Past, as ids outlast their segments.
func (s State) forsakenAfter() []Forsaken {
	if len(s.Next.Forsake) == 0 {
		return s.Forsaken
	}
	kept := s.Forsaken[max(len(s.Forsaken)-keptEpochs, 0):]
	return append(slices.Clip(kept), Forsaken{s.Epoch, s.Next.Forsake})
}

package lineage

import (
	"slices"
	"sort"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
)

// CarriedBefore is how many of the events that the present epoch began with were saved before one of an earlier epoch.
func (s State) CarriedBefore(epoch event.Epoch, seq event.Seq) event.Seq {
	other := s.origin(place{Epoch: epoch, Seq: seq})
	return event.Seq(sort.Search(int(s.Carried), func(i int) bool {
		return other.Before(s.origin(place{Epoch: s.Epoch, Seq: event.Seq(i + 1)}))
	}))
}

// SavedBefore is those of an earlier epoch's rescued events that were saved before one of the present epoch.
func (s State) SavedBefore(r Rescue, seq event.Seq) Rescue {
	own := s.origin(place{Epoch: s.Epoch, Seq: seq})
	firstLater := sort.Search(int(r.Carry.Count()), func(i int) bool {
		return own.Before(s.origin(place{Epoch: r.Epoch, Seq: nth(r.Carry, event.Seq(i+1))}))
	})
	last := nth(r.Carry, event.Seq(firstLater+1)) - 1
	return Rescue{Epoch: r.Epoch, Carry: r.Carry.Through(last), Keep: r.Keep.Through(last)}
}

// origin is where an event was first saved, as far as the journal remembers.
func (s State) origin(at place) place {
	past := func(epoch event.Epoch) int {
		return slices.IndexFunc(s.Past, func(p Past) bool { return p.Epoch == epoch })
	}
	e := s.Enrolment
	if at.Epoch != s.Epoch {
		i := past(at.Epoch)
		if i < 0 {
			return at
		}
		e = s.Past[i].Enrolment
	}
	saved, rescued := e.Saved.Seq, e.Earlier.Carry.Count()
	if i := past(e.Parent); i >= 0 {
		saved = s.Past[i].Saved.Seq
	}
	switch {
	case at.Seq <= rescued:
		return s.origin(place{Epoch: e.Earlier.Epoch, Seq: nth(e.Earlier.Carry, at.Seq)})
	case at.Seq <= e.Count(saved):
		return s.origin(place{Epoch: e.Parent, Seq: nth(e.Carry, at.Seq-rescued)})
	}
	return at
}

// nth counts from one.
func nth(events runs.Ranges, n event.Seq) event.Seq {
	for _, r := range events {
		if n <= r.Through-r.After {
			return r.After + n
		}
		n -= r.Through - r.After
	}
	return runs.End
}

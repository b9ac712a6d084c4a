// Package clue holds what the log keeps of a batch beside its block, so that another journal of the host
// can tell a retry of its events from a new event. No sum covers it, and readers make no use of it.
package clue

import (
	"cmp"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// Set is the clues to some of one producer's events. The zero value has none.
type Set struct {
	OwnTimes runs.Ranges // those of them that have an id were dated by their caller
	Keys     []Key       // in order of seq
}

// Key is the hash of an event's id.
type Key struct {
	Seq  event.Seq
	Hash uint64
}

func (s Set) search(seq event.Seq) (int, bool) {
	return slices.BinarySearchFunc(s.Keys, seq, func(k Key, seq event.Seq) int { return cmp.Compare(k.Seq, seq) })
}

// Key returns the hash of an event's local id, if the set has it.
func (s Set) Key(seq event.Seq) (hash uint64, ok bool) {
	i, ok := s.search(seq)
	if !ok {
		return 0, false
	}
	return s.Keys[i].Hash, true
}

// Hash returns the hash of an id.
func Hash(id string) uint64 { return xxh3.HashString(id) }

// KeyOf returns the hash of a landed event's id, unless that is local and the set lacks it.
func (s Set) KeyOf(seq event.Seq, e *event.Event) (hash uint64, known bool) {
	if e.ID != "" {
		return Hash(e.ID), true
	}
	return s.Key(seq)
}

// Wire returns the clues to count events from first on, or nil if there are none.
func (s Set) Wire(first event.Seq, count int) *wire.Clues {
	after, through := first-1, first-1+event.Seq(count)
	from, _ := s.search(first)
	to, _ := s.search(through + 1)
	own := runs.Between(after, through).Within(s.OwnTimes)
	if len(own) == 0 && from == to {
		return nil
	}
	w, at := &wire.Clues{}, after
	for _, r := range own {
		w.OwnTimes, at = append(w.OwnTimes, uint32(r.After-at), uint32(r.Through-r.After)), r.Through
	}
	at = after
	for _, k := range s.Keys[from:to] {
		w.Keyed, w.Keys, at = append(w.Keyed, uint32(k.Seq-at-1)), append(w.Keys, k.Hash), k.Seq
	}
	return w
}

var errMalformed = errors.New("its clues do not fit its events")

// Parse takes the clues, which may be nil, to count events from first on.
func Parse(w *wire.Clues, first event.Seq, count int) (s Set, err error) {
	if w == nil {
		return s, nil
	}
	if len(w.OwnTimes)%2 != 0 || len(w.OwnTimes) > 2*count || len(w.Keyed) != len(w.Keys) {
		return s, errMalformed
	}
	owned, keyed := first-1, first-1
	for pair := range slices.Chunk(w.OwnTimes, 2) {
		after := owned + event.Seq(pair[0])
		owned = after + event.Seq(pair[1])
		s.OwnTimes.Add(after, owned)
	}
	for i, skipped := range w.Keyed {
		keyed += event.Seq(skipped) + 1
		s.Keys = append(s.Keys, Key{keyed, w.Keys[i]})
	}
	if max(owned, keyed) > first-1+event.Seq(count) {
		return Set{}, errMalformed
	}
	return s, nil
}

// In returns the clues that an entry has to one of its landings.
func In(e *wire.Entry, p event.Producer, first event.Seq, count int) (Set, error) {
	for _, l := range e.Clues {
		if l.Host == p.Host && event.Epoch(l.Epoch) == p.Epoch && event.Seq(l.FirstSeq) == first {
			return Parse(l.Clues, first, count)
		}
	}
	return Set{}, nil
}

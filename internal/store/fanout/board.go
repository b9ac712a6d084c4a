package fanout

import (
	"slices"
	"time"
)

const (
	// A follower that lacks more than this of the committed log gets no copies: it would have
	// dropped them by the time it needed them.
	inStepBytes = 64 << 20
	// Copies let the log grow faster than the leader alone can send it, so a follower that has
	// fallen out of step would stay out. Backlog therefore pauses for one that is between
	// pauseBytes and hopelessBytes behind. So that a slow one does not set the pace, the pauses
	// last longestPause in a row, and one part in pauseShare of the time.
	pauseBytes, hopelessBytes = 48 << 20, 256 << 20
	longestPause, pauseShare  = 1500 * time.Millisecond, 10

	maxEntries = 4096
)

// Board is what a leader knows, within one term, of the copies that its followers hold.
type Board struct {
	holders map[string]*Cache

	first   uint64 // the index of entries[0]
	entries []proposed
	bytes   int64   // of all that was proposed
	pieces  []Piece // of the entry being built

	inStep     []string
	lagging    bool
	paused     time.Duration // less what has been forgiven since
	reviewedAt time.Duration
}

type proposed struct {
	before int64 // Board.bytes
	pieces []Piece
}

// Follower is a replica that is up, and the last entry that it is known to have.
type Follower struct {
	Addr  string
	Match uint64
}

// NewBoard returns the board of a leader whose next entry has the given index.
func NewBoard(next uint64) *Board { return &Board{holders: map[string]*Cache{}, first: next} }

// Reported takes a follower's news.
func (b *Board) Reported(addr string, news News, now time.Duration) {
	if b.holders[addr] == nil {
		b.holders[addr] = new(Cache)
	}
	for _, d := range news.Kept {
		b.holders[addr].Put(Block{Digest: d}, now)
	}
	for _, d := range news.Dropped {
		b.holders[addr].Take(d)
	}
}

// Awaits reports whether a follower that is in step has been sent a block, and has yet to report it.
func (b *Board) Awaits(d Digest, sentTo []string) bool {
	return slices.ContainsFunc(b.inStep, func(addr string) bool { return slices.Contains(sentTo, addr) && !b.holds(addr, d) })
}

func (b *Board) holds(addr string, d Digest) bool {
	return b.holders[addr] != nil && b.holders[addr].Has(d)
}

// Place adds a piece to the entry being built, after those that it has.
func (b *Board) Place(p Piece) { b.pieces = append(b.pieces, p) }

// Proposed ends the entry being built.
func (b *Board) Proposed(index uint64, size int) {
	for b.first+uint64(len(b.entries)) < index { // Raft's own
		b.entries = append(b.entries, proposed{before: b.bytes})
	}
	b.entries = append(b.entries, proposed{b.bytes, b.pieces})
	b.bytes, b.pieces = b.bytes+int64(size), nil
	if excess := len(b.entries) - maxEntries; excess > 0 {
		b.first, b.entries = b.first+uint64(excess), b.entries[excess:]
	}
}

// Omit returns the pieces of an entry that a follower holds, and forgets that it does.
func (b *Board) Omit(addr string, index uint64) (held []Piece) {
	holder := b.holders[addr]
	if holder == nil || index < b.first || index-b.first >= uint64(len(b.entries)) {
		return nil
	}
	for _, p := range b.entries[index-b.first].pieces {
		if _, ok := holder.Take(p.Digest); ok {
			held = append(held, p)
		}
	}
	return held
}

// Review takes the followers' progress. It is called several times a second.
func (b *Board) Review(up []Follower, commit uint64, now time.Duration) {
	elapsed := now - b.reviewedAt
	if b.Pauses() {
		b.paused += elapsed
	} else {
		b.paused = max(b.paused-elapsed/pauseShare, 0)
	}
	b.reviewedAt, b.inStep, b.lagging = now, nil, false
	for _, f := range up {
		if f.Match+1 < b.first {
			continue
		}
		behind := b.through(commit) - b.through(f.Match)
		if behind <= inStepBytes {
			b.inStep = append(b.inStep, f.Addr)
		}
		b.lagging = b.lagging || pauseBytes < behind && behind < hopelessBytes
	}
	for _, holder := range b.holders {
		holder.Trim(now + keepFor/4) // so as not to count on a block that is about to expire
		holder.TakeNews()
	}
}

// through is the bytes proposed up to an index.
func (b *Board) through(index uint64) int64 {
	if next := max(index+1, b.first) - b.first; next < uint64(len(b.entries)) {
		return b.entries[next].before
	}
	return b.bytes
}

// InStep lists the followers that can use copies. The list is never changed afterwards.
func (b *Board) InStep() []string { return b.inStep }

// Pauses reports whether backlog should wait for a follower to catch up.
func (b *Board) Pauses() bool { return b.lagging && b.paused < longestPause }

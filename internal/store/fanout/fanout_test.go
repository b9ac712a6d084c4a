package fanout

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

func TestAnEntryIsRebuiltOnceFromItsBlocks(t *testing.T) {
	entry := []byte("head,first,middle,second")
	first, second := Of([]byte("first")), Of([]byte("second"))
	pieces := []Piece{{first.Digest, 5, 5}, {second.Digest, 18, 6}}
	rest := bytes.Join(Around(entry, pieces), nil)
	cache := Cache{MaxBytes: 100}
	cache.Put(second, 0)
	cache.Put(first, 0)
	if parts, ok := cache.Rebuild(rest, pieces); !ok || string(rest) != "head,,middle," || !bytes.Equal(bytes.Join(parts, nil), entry) {
		t.Fatalf("%q became %q", rest, parts)
	}
	if _, ok := cache.Rebuild(rest, pieces); ok || cache.bytes != 0 {
		t.Errorf("%d bytes outlived their use", cache.bytes)
	}
	for _, wrong := range []Piece{{first.Digest, -1, 5}, {first.Digest, 14, 5}, {first.Digest, 5, 4}} {
		cache.Put(first, 0)
		if _, ok := cache.Rebuild(rest, []Piece{wrong}); ok {
			t.Errorf("a piece of %d bytes at %d was taken to fit", wrong.Size, wrong.Offset)
		}
	}
}

func TestTheCacheDropsTheOldestAndTheStale(t *testing.T) {
	cache := Cache{MaxBytes: 4}
	a, b, c := Of([]byte("aa")), Of([]byte("bb")), Of([]byte("cc"))
	for _, block := range []Block{a, b, a, c} {
		cache.Put(block, 0)
	}
	if !cache.Has(a.Digest) || cache.Has(b.Digest) || !cache.Has(c.Digest) {
		t.Error("the oldest block was not the one to go")
	}
	if news := cache.TakeNews(); len(news.Kept) != 4 || !slices.Equal(news.Dropped, []Digest{b.Digest}) {
		t.Errorf("%d were said to be kept, and %d dropped", len(news.Kept), len(news.Dropped))
	}
	cache.Trim(keepFor)
	if cache.bytes != 0 || len(cache.arrivals) != 0 {
		t.Errorf("%d bytes are left", cache.bytes)
	}
}

func TestABlockIsLeftOutOnlyForItsHolderAndOnlyOnce(t *testing.T) {
	board, d, both := NewBoard(10), Of([]byte("block")).Digest, []string{"a", "b"}
	board.Review([]Follower{{"a", 9}, {"b", 9}}, 9, 0)
	board.Reported("a", News{Kept: []Digest{d}}, 0)
	board.Reported("b", News{Kept: []Digest{d}, Dropped: []Digest{d}}, 0)
	if !board.Awaits(d, both) || board.Awaits(d, both[:1]) {
		t.Error("the block should wait for b, if b was sent it")
	}
	board.Review([]Follower{{"a", 9}}, 9, 0)
	if board.Awaits(d, both) {
		t.Error("the block waits for a follower that is down")
	}
	board.Place(Piece{d, 3, 5})
	board.Proposed(11, 8)
	sent := []int{len(board.Omit("a", 10)), len(board.Omit("b", 11)), len(board.Omit("a", 11)), len(board.Omit("a", 11))}
	if !slices.Equal(sent, []int{0, 0, 1, 0}) {
		t.Errorf("pieces left out: %v", sent)
	}
}

// race lands a mebibyte a step for a minute, unless the board pauses. takes is how many the
// follower can take at a time, with copies or without.
func race(takes func(now time.Duration, inStep bool) float64) (paused time.Duration, inStep bool) {
	const step = 4 * time.Millisecond
	board, last, match := NewBoard(1), uint64(0), 0.0
	for now := step; now < time.Minute; now += step {
		board.Review([]Follower{{"a", uint64(match)}}, last, now)
		inStep = len(board.InStep()) == 1
		if board.Pauses() {
			paused += step
		} else {
			last++
			board.Proposed(last, 1<<20)
		}
		match = min(match+takes(now, inStep), float64(last))
	}
	return paused, inStep
}

func TestBacklogWaitsForAFollowerThatStumblesAndNotForASlowOne(t *testing.T) {
	paused, inStep := race(func(now time.Duration, inStep bool) float64 {
		switch {
		case now%(20*time.Second) < time.Second:
			return 0
		case inStep:
			return 1.1
		}
		return 0.3
	})
	if !inStep || paused > 4*time.Second {
		t.Errorf("with a follower that stumbles: paused for %v, in step %t", paused, inStep)
	}
	paused, inStep = race(func(time.Duration, bool) float64 { return 0.1 })
	if inStep || paused > longestPause+longestPause/4 {
		t.Errorf("with a slow follower: paused for %v, in step %t", paused, inStep)
	}
}

package event

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"strconv"
	"time"
)

// Digest is the sum, modulo 2^64, of a term for each event in a window, so it depends on
// neither order nor batching. It shows which events a reader has and at what times, and covers nothing
// that they say: Sum and the checksums of frames do that. It detects accidents, not forgery.
//
//	key  = the first 8 bytes, big-endian, of SHA-256(host + "/" + decimal epoch)
//	term = mix((key + seq*0x9E3779B97F4A7C15) XOR time in microseconds)
//
// mix is the finalizer of SplitMix64. The text form is 16 lower-case hex digits.
type Digest uint64

// DigestKey is a producer's part of each of its terms.
type DigestKey uint64

const golden = 0x9E3779B97F4A7C15

func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xBF58476D1CE4E5B9
	x = (x ^ x>>27) * 0x94D049BB133111EB
	return x ^ x>>31
}

// DigestKey hashes the producer's name; keep the result when taking many terms.
func (p Producer) DigestKey() DigestKey {
	name := append(append(make([]byte, 0, 64), p.Host...), '/')
	hash := sha256.Sum256(strconv.AppendUint(name, uint64(p.Epoch), 10))
	return DigestKey(binary.BigEndian.Uint64(hash[:]))
}

// Term is what one event adds to its window's digest.
func (k DigestKey) Term(seq Seq, t Time) Digest {
	return Digest(mix((uint64(k) + uint64(seq)*golden) ^ uint64(t)))
}

func (d Digest) String() string { return fmt.Sprintf("%016x", uint64(d)) }

// MarshalText writes the form of String.
func (d Digest) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText reads the form of String.
func (d *Digest) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	*d = Digest(n)
	return err
}

// Tally is the part of a manifest that a reader can recompute.
type Tally struct {
	Events uint64 `json:"events"`
	Moved  uint64 `json:"moved"`
	Digest Digest `json:"digest"`
}

// Add counts u's events in t.
func (t *Tally) Add(u Tally) {
	t.Events += u.Events
	t.Moved += u.Moved
	t.Digest += u.Digest
}

// Tallies yields a window's start and a tally for each run of consecutive events in one window.
// Times need not rise, so a window can come more than once. The first event has seq first.
func (c *Columns) Tallies(key DigestKey, first Seq, window time.Duration) iter.Seq2[Time, Tally] {
	return c.TalliesBy(key, first, func(t Time) (start, end Time) {
		start = t.Window(window)
		return start, start.Add(window)
	})
}

// TalliesBy is Tallies for stretches of any lengths. stretchAt returns the one that has a time.
func (c *Columns) TalliesBy(key DigestKey, first Seq, stretchAt func(Time) (start, end Time)) iter.Seq2[Time, Tally] {
	return func(yield func(Time, Tally) bool) {
		times, moves := c.Times, c.Moves
		for i := 0; i < len(times); {
			start, end := stretchAt(times[i])
			from, length := i, uint64(end-start)
			var tally Tally
			for ; i < len(times) && uint64(times[i]-start) < length; i++ {
				tally.Digest += key.Term(first+Seq(i), times[i])
			}
			for ; len(moves) > 0 && moves[0].Index < i; moves = moves[1:] {
				if moves[0].Moved(times[moves[0].Index]) {
					tally.Moved++
				}
			}
			tally.Events = uint64(i - from)
			if !yield(start, tally) {
				return
			}
		}
	}
}

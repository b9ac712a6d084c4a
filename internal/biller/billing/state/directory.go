package state

import (
	"math"
	"math/bits"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// A shard's directory has an entry of eight bytes for each packed sandbox. A slice reads only that, and the sandboxes that
// have arrivals or are due. So a sandbox that just runs on, or sleeps, costs it a few nanoseconds.

type entry struct {
	tag uint32 // of its key
	due tick   // a slice that ends before this has nothing to do with it, unless it has arrivals
}

const entryBytes = 8

// tick is a time in about seconds, rounded down.
type tick uint32

const dormant tick = math.MaxUint32

func tickOf(t event.Time) tick { return tick(min(max(t>>20, 0), event.Time(dormant-1))) }

func entryOf(p Packed) entry {
	if p.Prepaid() && p.Sized() { // one with no size is counted in each window
		return entry{p.Key().Tag(), tickOf(p.Settled())}
	}
	return entry{tag: p.Key().Tag()}
}

// At returns the packed sandbox with a number.
func (sh *Shard) At(number int) Packed { return sh.packed.At(number) }

// Warm fetches the packed sandbox with a number.
func (sh *Shard) Warm(number int) { sh.packed.Warm(number) }

// MarkDormant has slices pass over a sandbox until it changes.
func (sh *Shard) MarkDormant(number int) { sh.entries[number].due = dormant }

// WriteRenews gives a Renewable sandbox a tail that has more renews, and a new time to be settled at. It reports
// false, and changes nothing, if the tail is too long for that.
func (sh *Shard) WriteRenews(number int, p Packed, tail *rules.Step, settled event.Time) bool {
	if !fitsRenews(tail) {
		return false
	}
	p.writeRenews(tail, settled)
	sh.entries[number] = entryOf(p)
	return true
}

// Tag is that of a packed sandbox's key.
func (sh *Shard) Tag(number int) uint32 { return sh.entries[number].tag }

// Sieve is the memory of Sift. The zero value is ready.
type Sieve struct {
	bits   []uint64
	passed []int32
}

// Sift returns the rising numbers of a shard's packed sandboxes that have one of some tags, and of about one in 16 others.
// They are valid until the next call.
func (s *Sieve) Sift(sh *Shard, tags []uint32) []int32 {
	const tagsPerWord = 4
	s.bits = append(s.bits[:0], make([]uint64, 1<<bits.Len(uint(len(tags)/tagsPerWord)))...)
	s.passed = slices.Grow(s.passed[:0], len(sh.entries))
	words, mask, passed, count := s.bits, uint32(len(s.bits)-1), s.passed[:len(sh.entries)], 0
	for _, tag := range tags {
		words[tag/64&mask] |= 1 << (tag % 64)
	}
	for i, e := range sh.entries { // with no branch, which would often be guessed wrong
		passed[count] = int32(i)
		count += int(words[e.tag/64&mask] >> (e.tag % 64) & 1)
	}
	return passed[:count]
}

// Due appends the numbers of the packed sandboxes that a slice with an end must visit, and of any others that are marked.
// It also counts the dormant sandboxes.
func (sh *Shard) Due(numbers []int32, end event.Time, marked []bool) (_ []int32, sleeping int) {
	now := tickOf(end)
	marked = marked[:len(sh.entries)]
	for i, e := range sh.entries {
		if e.due <= now || marked[i] {
			numbers = append(numbers, int32(i))
		} else if e.due == dormant {
			sleeping++
		}
	}
	return numbers, sleeping
}

func (sh *Shard) clearPrepaid() {
	for i := range sh.entries {
		if p := sh.At(i); p.Prepaid() {
			p[flagsAt] &^= prepaidFlag
			sh.entries[i] = entryOf(p)
		}
	}
}

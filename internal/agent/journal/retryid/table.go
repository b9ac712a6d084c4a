package retryid

import (
	"math"
	"slices"
	"sort"

	"github.com/larchpoint/plimsoll/event"
)

const (
	chunkEntries = 1 << 12
	chunkNumbers = 1 << 19
)

// packed is an Entry in 24 bytes of memory. Its chunk has the rest.
type packed struct {
	key     uint64
	time    event.Time
	content uint32
	seq     uint16 // after its chunk's base
	timing  uint16
}

// chunk is a run of entries, in order of seq. A copy of a chunk can be read without the journal's
// lock, since an entry does not change once its event is being written.
type chunk struct {
	base    Position
	entries []packed
	first   event.Time // when the first was saved
	Age
}

func (c *chunk) position(k int) Position {
	return Position{c.base.Epoch, c.base.Seq + event.Seq(c.entries[k].seq)}
}

func (c *chunk) last() Position { return c.position(len(c.entries) - 1) }

func (c *chunk) unpack(p *packed) Entry {
	e := Entry{Key: p.key, Position: Position{c.base.Epoch, c.base.Seq + event.Seq(p.seq)}, Time: p.time, Content: p.content}
	e.setTiming(p.timing)
	return e
}

// upTo counts the entries at or before a position.
func (c *chunk) upTo(p Position) int {
	return sort.Search(len(c.entries), func(k int) bool { return p.Before(c.position(k)) })
}

func (c *chunk) takes(p Position) bool {
	return len(c.entries) < chunkEntries && c.base.Epoch == p.Epoch && p.Seq-c.base.Seq <= math.MaxUint16
}

// table holds the newest ids. It is a queue of chunks, none empty, under an open-addressed index.
type table struct {
	chunks []*chunk
	first  uint32   // the number of chunks[0], modulo chunkNumbers
	slots  []uint32 // chunk number * chunkEntries + entry
	tags   []uint8  // for each slot, zero if it is free; else bits of its key, which spare most probes a look at the entry
	count  int
	warmed uint32 // keeps the compiler from dropping the loads of warm
}

func (t *table) at(slot uint32) (*chunk, *packed) {
	c := t.chunks[(slot/chunkEntries-t.first)%chunkNumbers]
	return c, &c.entries[slot%chunkEntries]
}

// probe returns the slot that holds key, or the free one where it belongs.
func (t *table) probe(key uint64) uint64 {
	mask := uint64(len(t.slots) - 1)
	i := key & mask
	for ; t.tags[i] != 0; i = (i + 1) & mask {
		if t.tags[i] != tag(key) {
			continue
		}
		if _, e := t.at(t.slots[i]); e.key == key {
			break
		}
	}
	return i
}

// warm brings into the cache the slots that the queries will probe.
func (t *table) warm(queries []Query) {
	if len(t.slots) == 0 {
		return
	}
	mask, sum := uint64(len(t.slots)-1), uint32(0)
	for i := range queries {
		sum += uint32(t.tags[queries[i].Key&mask]) + t.slots[queries[i].Key&mask]
	}
	t.warmed = sum
}

func tag(key uint64) uint8 { return uint8(key>>56) | 1 }

func (t *table) index(key uint64, chunk, entry int) {
	i := t.probe(key)
	t.slots[i], t.tags[i] = t.slotValue(chunk, entry), tag(key)
}

// find returns nil if the table lacks the key.
func (t *table) find(key uint64) (*chunk, *packed) {
	if t.count == 0 {
		return nil, nil
	}
	i := t.probe(key)
	if t.tags[i] == 0 {
		return nil, nil
	}
	return t.at(t.slots[i])
}

// add remembers an id, in the place of any earlier use.
func (t *table) add(e *Entry, age Age) {
	if 2*t.count >= len(t.slots) {
		t.reindex(max(64, 2*len(t.slots)))
	}
	var c *chunk
	if len(t.chunks) > 0 {
		c = t.chunks[len(t.chunks)-1]
	}
	if c == nil || !c.takes(e.Position) {
		busy := c != nil && len(c.entries) == chunkEntries
		c = &chunk{base: e.Position, first: age.Saved}
		if busy {
			c.entries = make([]packed, 0, chunkEntries)
		}
		t.chunks = append(t.chunks, c)
	}
	t.index(e.Key, len(t.chunks)-1, len(c.entries))
	c.entries = append(c.entries, packed{e.Key, e.Time, e.Content, uint16(e.Seq - c.base.Seq), e.timing()})
	c.include(age)
	t.count++
}

func (t *table) slotValue(chunk, entry int) uint32 {
	return (t.first+uint32(chunk))%chunkNumbers*chunkEntries + uint32(entry)
}

func (t *table) reindex(size int) {
	if size != len(t.slots) {
		t.slots, t.tags = make([]uint32, size), make([]uint8, size)
	}
	clear(t.tags)
	for n, c := range t.chunks {
		for k := range c.entries {
			t.index(c.entries[k].key, n, k)
		}
	}
}

// unindex frees a key's slot, and moves back the entries that had to pass it.
func (t *table) unindex(key uint64, value uint32) {
	t.count--
	mask := uint64(len(t.slots) - 1)
	free := t.probe(key)
	if t.tags[free] == 0 || t.slots[free] != value {
		return // a later use of the id took the slot
	}
	for i := (free + 1) & mask; t.tags[i] != 0; i = (i + 1) & mask {
		if _, e := t.at(t.slots[i]); (i-e.key)&mask >= (i-free)&mask {
			t.slots[free], t.tags[free], free = t.slots[i], t.tags[i], i
		}
	}
	t.tags[free] = 0
}

// undo forgets the ids after a position.
func (t *table) undo(keep Position) {
	for n, c := range slices.Backward(t.chunks) {
		for k := len(c.entries) - 1; k >= 0; k-- {
			if !keep.Before(c.position(k)) {
				return
			}
			t.unindex(c.entries[k].key, t.slotValue(n, k))
			c.entries = c.entries[:k]
		}
		t.chunks = t.chunks[:n]
	}
}

// dropFirst forgets the first n chunks.
func (t *table) dropFirst(n int) {
	most := 2*n > len(t.chunks) // so indexing the rest afresh is less work
	for i, c := range t.chunks[:n] {
		if most {
			t.count -= len(c.entries)
			continue
		}
		for k, e := range c.entries {
			t.unindex(e.key, t.slotValue(i, k))
		}
	}
	t.chunks, t.first = slices.Delete(t.chunks, 0, n), (t.first+uint32(n))%chunkNumbers
	if most {
		t.reindex(len(t.slots))
	}
}

// between returns copies of the chunks, cut to the entries after one position and up to another.
func (t *table) between(after, through Position) []chunk {
	var runs []chunk
	start := sort.Search(len(t.chunks), func(n int) bool { return after.Before(t.chunks[n].last()) })
	for _, c := range t.chunks[start:] {
		from, to := c.upTo(after), c.upTo(through)
		if from >= to {
			break
		}
		run := *c
		run.entries = c.entries[from:to]
		runs = append(runs, run)
	}
	return runs
}

package journal

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// An id is remembered until it is both this old and this many events back.
const (
	IDWindow = 10 * time.Minute
	IDEvents = 100_000
	// MaxIDs limits the ids in the window. Past it, events with ids are refused until some age out.
	MaxIDs = 1 << 27

	idChunkEntries = 1 << 12
	idChunkSpan    = 1 << 31 // of seq
)

// idEntry stands for an id and its event by 64 and 32 bits of hash. A collision of ids is
// refused as a conflict; passing as a duplicate takes a collision of all 96.
type idEntry struct {
	key     uint64
	time    event.Time
	content uint32
	seq     uint32 // after its chunk's base
}

// idChunk is a run of entries, which are forgotten together.
type idChunk struct {
	epoch    event.Epoch
	base     event.Seq
	entries  []idEntry
	reported map[uint32]event.Time // by seq, for the events that were moved
	idAge
}

// idAge describes the last of a group of ids.
type idAge struct {
	newest  event.Time // when it was saved
	ordinal uint64     // how many events the journal had taken by then
}

func (a *idAge) include(b idAge) { *a = idAge{max(a.newest, b.newest), max(a.ordinal, b.ordinal)} }

// expired reports whether the ids are past both limits.
func (a *idAge) expired(now idAge) bool {
	return a.newest < now.newest.Add(-IDWindow) && a.ordinal+IDEvents <= now.ordinal
}

// idTable finds the first result of a recent id. It is a queue of chunks under an open-addressed index.
type idTable struct {
	chunks []*idChunk
	first  uint32   // the number of chunks[0], modulo idChunkNumbers
	slots  []uint32 // chunk number * idChunkEntries + entry
	tags   []uint8  // for each slot, zero if it is free; else bits of its key, which spare most probes a look at the entry
	count  int
	text   []byte
	warmed uint32 // keeps the compiler from dropping the loads of warm
}

const idChunkNumbers = 1 << 19

// firstResult is what an id got the first time.
type firstResult struct {
	Saved
	content  uint32
	original event.Time // before any move
}

func newFirstResult(epoch event.Epoch, seq event.Seq, time, original event.Time, content uint32) firstResult {
	return firstResult{Saved{Epoch: epoch, Seq: seq, Time: time, Moved: time != original, Duplicate: true}, content, original}
}

func (c *idChunk) result(e *idEntry) firstResult {
	original, moved := c.reported[e.seq]
	if !moved {
		original = e.time
	}
	return newFirstResult(c.epoch, c.base+event.Seq(e.seq), e.time, original, e.content)
}

func idKey(id string) uint64 { return xxh3.HashString(id) }

// content hashes all that an event says but its id and time.
func (t *idTable) content(e *event.Event) uint32 {
	b := append(t.text[:0], byte(e.Type))
	b = varint.AppendSized(varint.AppendSized(b, e.Tenant), e.Sandbox)
	b = binary.AppendUvarint(b, uint64(len(e.Values)))
	for _, v := range e.Values {
		b = le.AppendUint64(varint.AppendSized(b, v.Name), uint64(v.Amount))
	}
	for _, l := range e.Labels {
		b = varint.AppendSized(varint.AppendSized(b, l.Name), l.Text)
	}
	t.text = b
	return uint32(xxh3.Hash(b))
}

func (t *idTable) at(slot uint32) (*idChunk, *idEntry) {
	c := t.chunks[(slot/idChunkEntries-t.first)%idChunkNumbers]
	return c, &c.entries[slot%idChunkEntries]
}

// probe returns the slot that holds key, or the free one where it belongs.
func (t *idTable) probe(key uint64) uint64 {
	mask := uint64(len(t.slots) - 1)
	i := key & mask
	for ; t.tags[i] != 0; i = (i + 1) & mask {
		if t.tags[i] != idTag(key) {
			continue
		}
		if _, e := t.at(t.slots[i]); e.key == key {
			break
		}
	}
	return i
}

// warm brings into the cache the slots that the queries will probe.
func (t *idTable) warm(queries []idQuery) {
	if len(t.slots) == 0 {
		return
	}
	mask, sum := uint64(len(t.slots)-1), uint32(0)
	for i := range queries {
		sum += uint32(t.tags[queries[i].key&mask]) + t.slots[queries[i].key&mask]
	}
	t.warmed = sum
}

func idTag(key uint64) uint8 { return uint8(key>>56) | 1 }

func (t *idTable) index(key uint64, chunk, entry int) {
	i := t.probe(key)
	t.slots[i], t.tags[i] = t.slotValue(chunk, entry), idTag(key)
}

func (t *idTable) find(key uint64) (firstResult, bool) {
	if t.count == 0 {
		return firstResult{}, false
	}
	i := t.probe(key)
	if t.tags[i] == 0 {
		return firstResult{}, false
	}
	c, e := t.at(t.slots[i])
	return c.result(e), true
}

// add remembers an id, in the place of any earlier use.
func (t *idTable) add(key uint64, at firstResult, age idAge) {
	if 2*t.count >= len(t.slots) {
		t.reindex(max(64, 2*len(t.slots)))
	}
	var c *idChunk
	if len(t.chunks) > 0 {
		c = t.chunks[len(t.chunks)-1]
	}
	if c == nil || len(c.entries) == idChunkEntries || c.epoch != at.Epoch || at.Seq-c.base >= idChunkSpan {
		busy := c != nil && len(c.entries) == idChunkEntries
		c = &idChunk{epoch: at.Epoch, base: at.Seq}
		if busy {
			c.entries = make([]idEntry, 0, idChunkEntries)
		}
		t.chunks = append(t.chunks, c)
	}
	seq := uint32(at.Seq - c.base)
	if at.Time != at.original {
		if c.reported == nil {
			c.reported = map[uint32]event.Time{}
		}
		c.reported[seq] = at.original
	}
	t.index(key, len(t.chunks)-1, len(c.entries))
	c.entries = append(c.entries, idEntry{key, at.Time, at.content, seq})
	c.newest, c.ordinal = max(c.newest, age.newest), age.ordinal
	t.count++
}

func (t *idTable) slotValue(chunk, entry int) uint32 {
	return (t.first+uint32(chunk))%idChunkNumbers*idChunkEntries + uint32(entry)
}

func (t *idTable) reindex(size int) {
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
func (t *idTable) unindex(key uint64, value uint32) {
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

// undo forgets the ids of an epoch's events after seq, which were never saved.
func (t *idTable) undo(epoch event.Epoch, seq event.Seq) {
	for n := len(t.chunks) - 1; n >= 0; n-- {
		c := t.chunks[n]
		for k := len(c.entries) - 1; k >= 0; k-- {
			e := c.entries[k]
			if c.epoch != epoch || c.base+event.Seq(e.seq) <= seq {
				return
			}
			t.unindex(e.key, t.slotValue(n, k))
			delete(c.reported, e.seq)
			c.entries = c.entries[:k]
		}
		t.chunks = t.chunks[:n]
	}
}

// dropFirst forgets the first n chunks.
func (t *idTable) dropFirst(n int) {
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
	t.chunks, t.first = slices.Delete(t.chunks, 0, n), (t.first+uint32(n))%idChunkNumbers
	if most {
		t.reindex(len(t.slots))
	}
}

// expire forgets the chunks that are past both limits.
func (t *idTable) expire(now idAge) {
	n := 0
	for n < len(t.chunks) && t.chunks[n].expired(now) {
		n++
	}
	if n > 0 {
		if t.dropFirst(n); t.count == 0 {
			t.slots, t.tags = nil, nil
		}
	}
}

// expireIDs forgets all the ids that are past both limits. The time must be believed.
func (j *Journal) expireIDs(now event.Time) {
	age, s := idAge{now, j.savedOrdinal()}, &j.spilled
	// What was saved with no good clock may claim to be years ahead.
	for _, c := range j.ids.chunks {
		c.newest = min(c.newest, now)
	}
	for _, f := range s.files {
		f.oldest, f.newest = min(f.oldest, now), min(f.newest, now)
	}
	j.ids.expire(age)
	for s.merge == nil && len(s.files) > 0 && s.files[0].expired(age) {
		j.dropIDFiles(1)
	}
}

func (j *Journal) hasIDs() bool { return j.ids.count > 0 || len(j.spilled.files) > 0 }

// idHorizon is the index of the first segment that ids may still be needed from.
func (j *Journal) idHorizon(now event.Time) (int, error) {
	events := 0
	for i, s := range slices.Backward(j.segments) {
		if events >= IDEvents {
			newest, err := j.newest(s)
			if err != nil || newest < now.Add(-IDWindow) {
				return i + 1, err
			}
		}
		events += s.events()
	}
	return 0, nil
}

// eachID calls visit with each readable id of a segment, and when it was saved.
func (j *Journal) eachID(s *segment, visit func(key uint64, r firstResult, savedAt event.Time) error) error {
	records, err := j.records(s, 0)
	if err != nil || !slices.ContainsFunc(records, func(r record) bool { return r.is(flagIDs) }) {
		return err
	}
	return j.walk(s, records, 0, func(r *record, c *event.Columns) error {
		if c == nil || !r.is(flagIDs) {
			return nil
		}
		for i, e := range c.All() {
			if e.ID == "" {
				continue
			}
			result := newFirstResult(s.epoch, r.first+event.Seq(i), e.Time, cmp.Or(e.ReportedTime, e.Time), j.ids.content(e))
			if err := visit(idKey(e.ID), result, r.savedAt); err != nil {
				return err
			}
		}
		return nil
	})
}

// loadIDs rebuilds the table from the kept files and the segments.
func (j *Journal) loadIDs(now event.Time) error {
	horizon, err := j.idHorizon(now)
	for _, k := range j.kept {
		err = cmp.Or(err, j.loadKept(k))
	}
	if err != nil {
		return err
	}
	for _, s := range j.segments[horizon:] {
		j.ordinal += uint64(s.events())
		if err := j.eachID(s, func(key uint64, r firstResult, savedAt event.Time) error {
			return j.loadID(key, r, idAge{savedAt, j.ordinal - uint64(s.end.Seq-r.Seq)})
		}); err != nil {
			return err
		}
	}
	return nil
}

// loadID remembers a saved event's id. An event that a new epoch carried over keeps its first
// result. Any other repeat is of an id that had been forgotten, and takes its place.
func (j *Journal) loadID(key uint64, r firstResult, age idAge) error {
	if r.Epoch != j.state.Epoch || r.Seq <= j.state.Carried {
		first, known, err := j.findID(key, true)
		if err != nil || known && first.content == r.content && first.original == r.original {
			return err
		}
	}
	j.ids.add(key, r, age)
	// If the files cannot be written, the ids stay in memory and the journal still ships.
	for due, _ := j.IDPressure(); due && j.spilled.problem == nil && j.NextIDJob().do(); {
	}
	return nil
}

package tracker

import (
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

const (
	coldBuckets = 1 << 12
	// A Core packs once its table has gained this many unpacked sandboxes. So a small tracker never does.
	packAfter = 512

	recordHeadBytes  = 16
	packedKnownBytes = 20
	packedFoundBytes = 8
)

// cold holds running sandboxes that nothing points to, in half the memory of the table's own form and with
// almost nothing for the collector to scan. Only a Core that is not Paced uses it, as a schedule points to every sandbox.
//
// A bucket is a row of records. Each has, with little-endian numbers:
//
//	tenant bytes (2) | sandbox bytes (2) | changes (2) | signed (1) | flags (1) | lastRenew (8) | names
//	and for each change: at (8) | the number of its terms (4) | tag (6) | kind (1) | flags (1)
//	and with the flag packedFound: found (8)
type cold struct {
	buckets [][]byte // by the hash of the name; nil until first used
	count   int
	leftHot int // the fewest unpacked sandboxes that the table has had since it last packed
}

const (
	packedProven = 1 << iota
	packedMissing
	packedFound
	packedDenied
	packedTrimmed
)

var le = binary.LittleEndian

// record begins at the first byte of a record, and may go on past its end.
type record []byte

func (r record) tenant() []byte { return r[recordHeadBytes:][:le.Uint16(r)] }

func (r record) names() []byte {
	return r[recordHeadBytes:][:int(le.Uint16(r))+int(le.Uint16(r[2:]))]
}

func (r record) size() int {
	if r[7]&packedFound != 0 {
		return r.changesEnd() + packedFoundBytes
	}
	return r.changesEnd()
}

func (r record) changesEnd() int {
	return recordHeadBytes + len(r.names()) + packedKnownBytes*int(le.Uint16(r[4:]))
}

// find returns a name's bucket and the offset of its record there, or -1.
func (c *cold) find(name Name) (bucket *[]byte, offset int) {
	if c.count == 0 {
		return nil, -1
	}
	bucket = c.bucketOf(name)
	for ; offset < len(*bucket); offset += record((*bucket)[offset:]).size() {
		r := record((*bucket)[offset:])
		if string(r.names()[len(r.tenant()):]) == name.Sandbox && string(r.tenant()) == name.Tenant {
			return bucket, offset
		}
	}
	return nil, -1
}

func (c *cold) bucketOf(name Name) *[]byte {
	if c.buckets == nil {
		c.buckets = make([][]byte, coldBuckets)
	}
	return &c.buckets[maphash.Comparable(hashSeed, name)%coldBuckets]
}

// has reports whether the table has a sandbox, and unpacks nothing.
func (t *table) has(name Name) bool {
	_, offset := t.cold.find(name)
	return offset >= 0 || t.sandboxes[maphash.Comparable(hashSeed, name)] != nil
}

// pack moves a sandbox to its cold form if it runs. No statement and no Pending may point to the sandbox.
func (t *table) pack(s *sandbox) {
	if !s.runs || s.retired || len(s.changes) > keptChanges {
		return
	}
	name := s.name()
	bucket := t.cold.bucketOf(name)
	b := *bucket
	size := len(b) + recordHeadBytes + len(s.names) + packedKnownBytes*len(s.changes)
	var flags byte
	if s.found != event.Unset {
		flags |= packedFound
		size += packedFoundBytes
	}
	if size > cap(b) {
		b = withRoom(b, size)
	}
	if s.proven {
		flags |= packedProven
	}
	if s.missing {
		flags |= packedMissing
	}
	if s.denied {
		flags |= packedDenied
	}
	if s.trimmed {
		flags |= packedTrimmed
	}
	for _, n := range [...]int{len(name.Tenant), len(name.Sandbox), len(s.changes)} {
		b = le.AppendUint16(b, uint16(n)) // an event has room for no longer names
	}
	b = append(le.AppendUint64(append(b, s.signed, flags), uint64(s.lastRenew)), s.names...)
	for _, k := range s.changes {
		b = le.AppendUint32(le.AppendUint64(b, uint64(k.at)), k.terms.number)
		b = append(append(b, k.tag[:]...), byte(k.kind), byte(k.flags))
	}
	if s.found != event.Unset {
		b = le.AppendUint64(b, uint64(s.found))
	}
	*bucket = b
	t.cold.count++
	delete(t.sandboxes, maphash.Comparable(hashSeed, name))
}

// unpack moves the record at an offset of a bucket back to the table's own form.
func (t *table) unpack(bucket *[]byte, offset int) *sandbox {
	r := record((*bucket)[offset:])
	s := &sandbox{
		names: string(r.names()), tenantBytes: uint32(len(r.tenant())), changes: make([]known, 0, le.Uint16(r[4:])), runs: true,
		signed: r[6], proven: r[7]&packedProven != 0, missing: r[7]&packedMissing != 0, denied: r[7]&packedDenied != 0,
		trimmed: r[7]&packedTrimmed != 0, lastRenew: event.Time(le.Uint64(r[8:])),
	}
	if r[7]&packedFound != 0 {
		s.found = event.Time(le.Uint64(r[r.changesEnd():]))
	}
	for k := range slices.Chunk(r[recordHeadBytes+len(s.names):r.changesEnd()], packedKnownBytes) {
		terms := t.terms.byNumber[le.Uint32(k[8:])]
		s.changes = append(s.changes, known{at: event.Time(le.Uint64(k)), terms: terms, tag: tag(k[12:]), kind: event.Type(k[18]), flags: knownFlags(k[19])})
	}
	*bucket = slices.Delete(*bucket, offset, offset+r.size())
	t.cold.count--
	t.sandboxes[maphash.Comparable(hashSeed, s.name())] = s
	return s
}

// eachCold unpacks the packed sandboxes a bucket at a time, and packs again each for which visit returns true.
func (t *table) eachCold(visit func(*sandbox) (idle bool)) {
	for i := range t.cold.buckets {
		var all []*sandbox
		for bucket := &t.cold.buckets[i]; len(*bucket) > 0; {
			all = append(all, t.unpack(bucket, 0))
		}
		for _, s := range all {
			if visit(s) {
				t.pack(s)
			}
		}
	}
}

// each visits every sandbox once. A packed one stays unpacked only if the visit queued an event.
func (c *Core) each(visit func(*sandbox)) {
	for _, s := range c.sorted() {
		visit(s)
	}
	c.eachCold(func(s *sandbox) bool {
		before := c.Mark()
		visit(s)
		return c.Mark() == before
	})
}

// packIdle packs the running sandboxes if there are enough of them, and nothing waits that could point to one.
func (c *Core) packIdle() {
	c.cold.leftHot = min(c.cold.leftHot, len(c.sandboxes))
	if c.cfg.Paced || len(c.sandboxes) < c.cold.leftHot+packAfter || !c.Reached(c.Mark()) || len(c.held) > 0 {
		return
	}
	c.packAll()
}

func (t *table) packAll() {
	for _, s := range t.sandboxes {
		t.pack(s)
	}
	t.cold.leftHot = len(t.sandboxes)
	for i, b := range t.cold.buckets {
		if cap(b) > len(b)*7/6+128 { // as sandboxes come and go, each bucket would keep the most room that it ever needed
			t.cold.buckets[i] = withRoom(b, len(b))
		}
	}
}

// withRoom copies a bucket to an array that just holds so many bytes, where append would double it.
func withRoom(bucket []byte, size int) []byte {
	return append(slices.Grow([]byte(nil), size), bucket...)
}

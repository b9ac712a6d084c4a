package billing

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Key stands for a sandbox: the start of the SHA-256 of its cell's index, its tenant as a sized
// string, and its name. The first byte is its shard.
type Key [keyBytes]byte

const keyBytes = 16

func keyOf(cell int, shape *event.Shape) Key {
	text := binary.AppendUvarint(make([]byte, 0, 128), uint64(cell))
	hash := sha256.Sum256(append(varint.AppendSized(text, shape.Tenant), shape.Sandbox...))
	return Key(hash[:keyBytes])
}

// step is an event, and the renews with the same terms and window that followed it from its
// producer. It may also hold the hibernate or reap that came next.
type step struct {
	place, until event.Time // of the first and last event, before earlier steps raise them
	window       event.Time // the start of the window that holds the events' times
	// due is no earlier than the window of any event that the producer gave the sandbox before.
	// Until that closes, the step is a straggler: its place is not final.
	due        event.Time
	gapMS      uint32 // no two neighbours among the events are further apart
	events     uint32 // but for the hibernate or reap
	terms      terms
	guess      event.Time // only in a Folder: the lease in force; play checks the runs that it led to
	key        Key
	seq        event.Seq // of the first event
	tenant     uint32    // in Book.tenants
	host       uint32    // in Book.hosts
	epoch      event.Epoch
	stopAfter  uint32 // from until to the hibernate or reap
	kind, stop event.Type
}

const (
	stepFields, headBytes = 13, 1 + keyBytes + 8
	stepBytes             = int64(unsafe.Sizeof(step{}))
	mostStepBytes         = headBytes + 8*stepFields // in a record
)

// append adds a step's record, which lacks its window. Place is a distance from that, until one
// from the place, and due a count of windows. A field has as many bytes as it needs, the lowest
// first. Unlike varints, these are written and read without a branch.
//
//	record  length of the rest (1) | key (16) | tags (8) | 13 fields
//	tags    4 bits each, from the lowest: the length of each field | kind | stop | terms given
//	fields  tenant | host | epoch | seq | due | place | until | gap | stop after | events | lease | 2 × size
func (s *step) append(dst []byte, length event.Time) []byte {
	dst = slices.Grow(dst, mostStepBytes)
	out, ahead := (*[mostStepBytes]byte)(dst[len(dst):len(dst)+mostStepBytes]), event.Time(0)
	if s.due != s.window {
		ahead = (s.due - s.window) / length
	}
	at, tags := headBytes, uint64(0)
	for _, v := range &[stepFields]uint64{
		uint64(s.tenant), uint64(s.host), uint64(s.epoch), uint64(s.seq), uint64(ahead), uint64(s.place - s.window),
		uint64(s.until - s.place), uint64(s.gapMS), uint64(s.stopAfter), uint64(s.events),
		uint64(s.terms.lease), uint64(s.terms.size[vcpu]), uint64(s.terms.size[memory]),
	} {
		binary.LittleEndian.PutUint64(out[at:], v)
		n := (bits.Len64(v) + 7) >> 3
		at, tags = at+n, tags>>4|uint64(n)<<(4*(stepFields-1))
	}
	out[0], *(*Key)(out[1:]) = byte(at-1), s.key
	binary.LittleEndian.PutUint64(out[1+keyBytes:], tags|(uint64(s.kind)|uint64(s.stop)<<4|uint64(s.terms.given)<<8)<<(4*stepFields))
	return dst[:len(dst)+at]
}

var lowBytes = [16]uint64{0, 1<<8 - 1, 1<<16 - 1, 1<<24 - 1, 1<<32 - 1, 1<<40 - 1, 1<<48 - 1, 1<<56 - 1, 1<<64 - 1}

// read takes the first of the records, and returns its length, or 0 if it is malformed.
func (s *step) read(records []byte, window, length event.Time) int {
	const reach = 256 + 8 // of a load, whatever the tags say
	var in *[reach]byte
	if len(records) >= reach {
		in = (*[reach]byte)(records)
	} else {
		in = new([reach]byte)
		copy(in[:], records)
	}
	var v [stepFields]uint64
	at, tags := uint8(headBytes), binary.LittleEndian.Uint64(in[1+keyBytes:])
	for i := range v {
		v[i] = binary.LittleEndian.Uint64(in[at:][:8]) & lowBytes[tags&15]
		at, tags = at+uint8(tags&15), tags>>4
	}
	s.key, s.kind, s.stop = Key(in[1:]), event.Type(tags&15), event.Type(tags>>4&15)
	s.tenant, s.host, s.epoch, s.seq = uint32(v[0]), uint32(v[1]), event.Epoch(v[2]), event.Seq(v[3])
	s.window, s.due, s.place = window, window+event.Time(v[4])*length, window+event.Time(v[5])
	s.until, s.gapMS, s.stopAfter, s.events = s.place+event.Time(v[6]), uint32(v[7]), uint32(v[8]), uint32(v[9])
	s.terms.lease, s.terms.size[vcpu], s.terms.size[memory], s.terms.given = event.Time(v[10]), int64(v[11]), int64(v[12]), uint8(tags>>8)
	if at != in[0]+1 || int(at) > len(records) || !s.kind.Valid() || s.stop != 0 && covers(s.stop) {
		return 0
	}
	return int(at)
}

// keyIndex gives keys numbers above 0, by open addressing.
type keyIndex struct {
	slots []keySlot
	used  int
}

type keySlot struct {
	key    Key
	number int32
}

// reset empties the index, and makes room for about n keys.
func (x *keyIndex) reset(n int) {
	size := 1 << bits.Len(uint(n+n/2))
	if x.used = 0; size > cap(x.slots) || 8*size < cap(x.slots) {
		x.slots = make([]keySlot, size)
	} else {
		x.slots = x.slots[:size]
		clear(x.slots)
	}
}

// find returns the slot that has the key, or else the empty one where it belongs.
func (x *keyIndex) find(key *Key) *keySlot {
	for i := binary.LittleEndian.Uint64(key[8:]); ; i++ {
		if slot := &x.slots[i&uint64(len(x.slots)-1)]; slot.number == 0 || slot.key == *key {
			return slot
		}
	}
}

// number returns a key's number. A new key gets the next, from 1 on.
func (x *keyIndex) number(key *Key) int {
	if 4*(x.used+1) > 3*len(x.slots) {
		old := x.slots
		x.slots = make([]keySlot, max(2*len(old), 4))
		for i := range old {
			if old[i].number != 0 {
				*x.find(&old[i].key) = old[i]
			}
		}
	}
	slot := x.find(key)
	if slot.number == 0 {
		x.used++
		*slot = keySlot{*key, int32(x.used)}
	}
	return int(slot.number)
}

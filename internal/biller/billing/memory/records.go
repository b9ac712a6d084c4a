package memory

import (
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
	"github.com/larchpoint/plimsoll/internal/sys/prefetch"
)

// The chunks of Records double from leastChunk to mostChunk, and chunks of that size are reused.
const leastChunk, mostChunk = 512, 16 << 10

// Records are in the order that they were added. None is split between chunks.
type Records struct {
	full [][]byte
	last []byte
	Room int // of all the chunks, and of the index

	// The index has the records of AddFor. See index.go.
	Tags   tags.Column
	places []uint32
	gaps   int // the bytes that changes have left unused
}

var chunks = sync.Pool{New: func() any { return new([mostChunk]byte) }}

// Add returns by how many bytes the records grew.
func (r *Records) Add(record []byte) (grown int) {
	if cap(r.last)-len(r.last) < len(record) {
		if r.last != nil {
			r.full = append(r.full, r.last)
		}
		grown = max(min(max(r.Room, leastChunk), mostChunk), len(record))
		if grown == mostChunk {
			r.last = chunks.Get().(*[mostChunk]byte)[:0]
		} else {
			r.last = make([]byte, 0, grown)
		}
		r.Room += grown
	}
	r.last = append(r.last, record...)
	if ahead := len(r.last) + 256; ahead < cap(r.last) { // a reused chunk has long left the cache
		prefetch.Slice(r.last[ahead:min(ahead+len(record), cap(r.last))])
	}
	return grown
}

// Chunks returns all the records, in order.
func (r *Records) Chunks() [][]byte { return append(slices.Clip(r.full), r.last) }

// Share returns records that can be added to without changing r. They last until r is released.
func (r *Records) Share() Records {
	return Records{full: slices.Clip(r.full), last: slices.Clip(r.last), Room: r.Room, Tags: slices.Clip(r.Tags), places: slices.Clip(r.places)}
}

// Release empties the Records, and lets others reuse the chunks.
func (r *Records) Release() {
	for _, chunk := range r.Chunks() {
		if cap(chunk) == mostChunk {
			chunks.Put((*[mostChunk]byte)(chunk[:mostChunk]))
		}
	}
	*r = Records{}
}

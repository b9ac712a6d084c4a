package memory

import (
	"encoding/binary"

	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// The methods here are for records that were all added with AddFor, and that begin with their length as four
// little-endian bytes. They are numbered from 0. After a change the chunks have gaps, so only the index leads to the
// records. Records that are shared must not be changed.

// At returns a record, which may be changed in place.
func (r *Records) At(number int) []byte {
	rest := r.from(r.places[number])
	return rest[:binary.LittleEndian.Uint32(rest)]
}

// Warm fetches the start of a record.
func (r *Records) Warm(number int) { warm.Start(r.from(r.places[number])) }

// Replace puts another record of the same tenant in a record's place.
func (r *Records) Replace(number int, record []byte) {
	old := r.At(number)
	if len(record) <= len(old) {
		r.gaps += len(old) - copy(old, record)
		return
	}
	r.gaps += len(old)
	r.Add(record)
	r.places[number] = r.placeOfLast(record)
}

// Remove drops a record, and gives its number to the last.
func (r *Records) Remove(number int) {
	last := len(r.places) - 1
	r.gaps += len(r.At(number))
	r.Room -= indexedBytes
	r.places[number], r.places = r.places[last], r.places[:last]
	r.Tags.Remove(number)
}

// Tidy closes the gaps, if they are large.
func (r *Records) Tidy() {
	// The limit differs from one Records to the next, so that they do not all close their gaps in the same slice.
	if r.gaps <= max(r.Room/(8+len(r.places)%16), min(r.Room/2, mostChunk)) && len(r.places) > 0 {
		return
	}
	old := *r
	*r = Records{Tags: old.Tags, places: old.places, Room: len(old.places) * indexedBytes}
	for i := range old.places {
		record := old.At(i)
		r.Add(record)
		r.places[i] = r.placeOfLast(record)
	}
	old.Release()
}

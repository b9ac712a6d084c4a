package memory

import (
	"iter"

	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
)

// indexedBytes is what AddFor takes beside the record.
const indexedBytes = tags.Bytes + 4

// AddFor is Add for a record that Of is to find by its tenant.
func (r *Records) AddFor(tenant uint32, record []byte) (grown int) {
	grown = r.Add(record)
	r.Tags.Add(tenant)
	r.places = append(r.places, r.placeOfLast(record))
	r.Room += indexedBytes
	return grown + indexedBytes
}

// Of yields, in order, each record that may be a wanted tenant's, followed by the rest of its chunk.
func (r *Records) Of(wanted *tags.Wanted) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for i := range wanted.In(r.Tags) {
			if !yield(r.from(r.places[i])) {
				return
			}
		}
	}
}

// placeOfLast returns the place of the record that has just been added. A chunk that is longer than mostChunk has only one record.
func (r *Records) placeOfLast(record []byte) uint32 {
	return uint32(len(r.full)*mostChunk + len(r.last) - len(record))
}

// from returns the record at a place, followed by the rest of its chunk.
func (r *Records) from(place uint32) []byte {
	if number := int(place / mostChunk); number < len(r.full) {
		return r.full[number][place%mostChunk:]
	}
	return r.last[place%mostChunk:]
}

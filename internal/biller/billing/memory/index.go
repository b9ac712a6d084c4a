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
	// A chunk that is longer than mostChunk has only one record.
	r.places = append(r.places, uint32(len(r.full)*mostChunk+len(r.last)-len(record)))
	r.Room += indexedBytes
	return grown + indexedBytes
}

// Of yields, in order, each record that may be a wanted tenant's, followed by the rest of its chunk.
func (r *Records) Of(wanted *tags.Wanted) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for i := range wanted.In(r.Tags) {
			chunk := r.last
			if number := int(r.places[i] / mostChunk); number < len(r.full) {
				chunk = r.full[number]
			}
			if !yield(chunk[r.places[i]%mostChunk:]) {
				return
			}
		}
	}
}

// Successor returns empty Records that reuse the memory of r's index. Of cannot be called on r afterwards.
func (r *Records) Successor() Records { return Records{Tags: r.Tags[:0], places: r.places[:0]} }

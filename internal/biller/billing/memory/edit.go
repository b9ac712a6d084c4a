package memory

import (
	"encoding/binary"

	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// The methods here are for records that were all added with AddFor, and that begin with their length as four
// little-endian bytes. After an Edit, the chunks have gaps, so only the index leads to the records.

// at returns the record at a place of the index.
func (r *Records) at(place uint32) []byte {
	rest := r.from(place)
	return rest[:binary.LittleEndian.Uint32(rest)]
}

// All yields each record.
func (r *Records) All(yield func([]byte) bool) {
	for _, place := range r.places {
		if !yield(r.at(place)) {
			return
		}
	}
}

// Edit gives each record to a function, which may change it in place and must not add to r. The function returns the record, a
// replacement for the same tenant, or nil to drop it. A record that stays as it is costs no copy. The Records must not be shared.
func (r *Records) Edit(edit func(record []byte) []byte) {
	kept := 0
	for i, place := range r.places {
		if i%warm.Together == 0 {
			r.warm(r.places[i:])
		}
		old := r.at(place)
		record := edit(old)
		switch {
		case record == nil:
			r.gaps += len(old)
			continue
		case &record[0] == &old[0]:
		case len(record) <= len(old):
			r.gaps += len(old) - copy(old, record)
		default:
			r.gaps += len(old)
			r.Add(record)
			place = r.placeOfLast(record)
		}
		r.places[kept] = place
		*(*[tags.Bytes]byte)(r.Tags[kept*tags.Bytes:]) = [tags.Bytes]byte(r.Tags[i*tags.Bytes:])
		kept++
	}
	r.Room -= (len(r.places) - kept) * indexedBytes
	r.places, r.Tags = r.places[:kept], r.Tags[:kept*tags.Bytes]
	// The limit differs from one Records to the next, so that they do not all close their gaps in the same slice.
	if r.gaps > r.Room/(8+kept%16) || kept == 0 {
		r.closeGaps()
	}
}

func (r *Records) warm(places []uint32) {
	for _, place := range places[:min(len(places), warm.Together)] {
		warm.Start(r.from(place))
	}
}

func (r *Records) closeGaps() {
	old := *r
	*r = Records{Tags: old.Tags, places: old.places, Room: len(old.places) * indexedBytes}
	for i, place := range old.places {
		record := old.at(place)
		r.Add(record)
		r.places[i] = r.placeOfLast(record)
	}
	old.Release()
}

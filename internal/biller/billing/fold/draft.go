package fold

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

const (
	// segmentBytes is how many bytes of records a draft gathers before it sorts them.
	segmentBytes = 1 << 20
	// What counts against MaxBytes, with the slack of maps.
	draftBytes, indexBytes = 400, 4 * (MeterPart + 2)
)

// draft is one worker's share of an open slice.
type draft struct {
	start, window event.Time
	tallies       []event.Tally // by cell
	meters        meterTable
	memory.Records
	segments []segment
}

// segment is some of a slice's arrivals, with a part for each shard, one for its index and one for the meters. A
// part that is not empty ends with room for a CRC-32C, which is filled if it goes to a file.
type segment struct {
	data   []byte // nil if it is only in file
	file   *file
	offset int64
	parts  *[MeterPart + 2]uint32 // where each starts

	billedMeters int // in an excerpt, the bytes of MeterPart that the real Book has billed
}

const (
	// indexPart has the tenant's tag for each record and meter of a segment, and then where each begins in the segment.
	indexPart = ident.Shards
	// MeterPart is the last part of a segment.
	MeterPart = indexPart + 1

	placeBytes = 4
)

// splitIndex returns the two halves of a segment's index.
func splitIndex(index []byte) (column tags.Column, places []byte) {
	middle := len(index) / (tags.Bytes + placeBytes) * tags.Bytes
	return index[:middle], index[middle:]
}

func (d *draft) bytes() int64 {
	n := draftBytes + d.Room + d.meters.bytes()
	for i := range d.segments {
		n += indexBytes + len(d.segments[i].data)
	}
	return int64(n)
}

// draftFor returns the worker's share of the slice that a grain is in.
func (w *folder) draftFor(grain event.Time) *draft {
	if w.last == nil || w.lastGrain != grain {
		w.last, w.lastGrain = w.draft(w.slicer.sliceOf(grain)), grain
	}
	return w.last
}

// draft returns the worker's share of a slice.
func (w *folder) draft(start event.Time) *draft {
	if w.last != nil && w.last.start == start {
		return w.last
	}
	d := w.drafts[start]
	if d == nil {
		d = &draft{start: start, window: w.config.windowOf(start), tallies: make([]event.Tally, w.config.Cells)}
		w.drafts[start] = d
		w.bytes += draftBytes
	}
	return d
}

// file adds a track's steps to its slice, unless they have been filed.
func (w *folder) file(p *producer, t *track) {
	if t.slice == noSlice {
		return
	}
	w.record = t.record(w.record[:0], p, w.body(p, t))
	w.addRecord(t.slice, t.tenant, w.record)
	t.filedIn = t.slice
	t.slice, t.due, t.body = noSlice, event.Unset, extent{}
}

func (w *folder) addRecord(slice event.Time, tenant uint32, record []byte) {
	d := w.draft(slice)
	w.bytes += int64(d.AddFor(tenant, record))
	if d.Room > segmentBytes {
		sorted := newSegment(&draft{Records: d.Records}) // the meters stay, as Fold points to them
		d.segments = append(d.segments, sorted)
		w.bytes += int64(indexBytes + len(sorted.data) - d.Room)
		d.Release()
	}
}

// newSegment sorts the drafts' records by shard, and adds their meters.
func newSegment(drafts ...*draft) segment {
	var sums []byte
	var sumStarts []uint32
	var sumTags tags.Column
	var all [][]byte
	indexed := 0
	for _, d := range drafts {
		all = append(all, d.Chunks()...)
		sums = d.meters.append(sums, &sumStarts, &sumTags)
		indexed += d.Tags.Len()
	}
	var at [MeterPart + 1]uint32
	at[indexPart], at[MeterPart] = uint32((indexed+len(sumStarts))*(tags.Bytes+placeBytes)), uint32(len(sums))
	for _, chunk := range all {
		warm.Slice(chunk)
		for len(chunk) > 0 {
			n := RecordLength(chunk)
			at[chunk[lengthBytes]] += uint32(n)
			chunk = chunk[n:]
		}
	}
	s := segment{parts: new([MeterPart + 2]uint32)}
	for i, size := range at {
		at[i] = s.parts[i]
		if size > 0 {
			size += crc32.Size
		}
		s.parts[i+1] = s.parts[i] + size
	}
	s.data = make([]byte, s.parts[MeterPart+1])
	copy(s.data[at[MeterPart]:], sums)
	index := s.data[at[indexPart]:at[indexPart]] // appending fills the part
	for _, d := range drafts {
		index = append(index, d.Tags...)
	}
	index = append(index, sumTags...)
	for _, chunk := range all {
		for len(chunk) > 0 {
			n, shard := RecordLength(chunk), chunk[lengthBytes]
			index = binary.LittleEndian.AppendUint32(index, at[shard])
			at[shard] += uint32(copy(s.data[at[shard]:], chunk[:n]))
			chunk = chunk[n:]
		}
	}
	for _, start := range sumStarts {
		index = binary.LittleEndian.AppendUint32(index, at[MeterPart]+start)
	}
	return s
}

// merge moves all that some drafts of one slice have to the first one's segments.
func merge(drafts ...*draft) {
	first := drafts[0]
	if s := newSegment(drafts...); len(s.data) > 0 {
		first.segments = append(first.segments, s)
	}
	for _, d := range drafts {
		d.Release()
		d.meters = meterTable{}
		if d != first {
			first.segments = append(first.segments, d.segments...)
			d.segments = nil
		}
	}
}

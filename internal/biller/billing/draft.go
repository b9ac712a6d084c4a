package billing

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

const (
	// segmentBytes is how many bytes of records a draft gathers before it sorts them.
	segmentBytes = 1 << 20
	// A draft's chunks double from leastChunk to mostChunk, and those of that size are reused.
	leastChunk, mostChunk = 512, 16 << 10
	// What counts against MaxBytes, with the slack of maps.
	draftBytes, meterBytes, indexBytes = 400, 150, 4 * (shards + 2)
)

// meter is one of a tenant's summed values, in the window that starts at a time.
type meter struct {
	tenant, name string
	window       event.Time
	use          use
}

// use says what a meter of a slice is a sum of.
type use uint8

const (
	summed      use = iota // the value with its name
	usageEvents            // events of the type usage, which are in no step
	maybeBilled            // events with meters of the sandbox with its name, which may have been billed before a recovery
	guessed                // events of the sandbox with its name that have event.Event.Guessed
)

// countUsage counts one of a tenant's usage events.
func (w *folder) countUsage(d *draft, tenant string) {
	w.meter(d, meter{tenant: tenant, window: d.window, use: usageEvents}).addProduct(1, 1)
}

// draft is one worker's share of an open slice.
type draft struct {
	start, window event.Time
	tallies       []event.Tally // by cell
	meters        map[meter]*Sum
	records
	segments []segment
}

// records are in the order that they were added. None is split between chunks.
type records struct {
	full [][]byte
	last []byte
	room int // of all the chunks
}

var chunks = sync.Pool{New: func() any { return new([mostChunk]byte) }}

// add returns by how many bytes the records grew.
func (r *records) add(record []byte) (grown int) {
	if cap(r.last)-len(r.last) < len(record) {
		if r.last != nil {
			r.full = append(r.full, r.last)
		}
		grown = max(min(max(r.room, leastChunk), mostChunk), len(record))
		if grown == mostChunk {
			r.last = chunks.Get().(*[mostChunk]byte)[:0]
		} else {
			r.last = make([]byte, 0, grown)
		}
		r.room += grown
	}
	r.last = append(r.last, record...)
	return grown
}

func (r *records) chunks() [][]byte { return append(slices.Clip(r.full), r.last) }

// share returns records that can be added to without changing r. They last until r is released.
func (r *records) share() records {
	return records{full: slices.Clip(r.full), last: slices.Clip(r.last), room: r.room}
}

func (r *records) release() {
	for _, chunk := range r.chunks() {
		if cap(chunk) == mostChunk {
			chunks.Put((*[mostChunk]byte)(chunk[:mostChunk]))
		}
	}
	*r = records{}
}

// segment is some of a slice's arrivals, with a part for each shard and then one for the meters. A
// part that is not empty ends with room for a CRC-32C, which is filled if it goes to a file.
//
//	meter  tenant text | name text | window | use | sum
type segment struct {
	data   []byte // nil if it is only in file
	file   *file
	offset int64
	parts  *[meterPart + 2]uint32 // where each starts
}

const meterPart = shards

func (d *draft) bytes() int64 {
	n := draftBytes + d.room + meterBytes*len(d.meters)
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
		d = &draft{start: start, window: start.Window(w.book.Window), tallies: make([]event.Tally, w.book.Cells)}
		w.drafts[start] = d
		w.bytes += draftBytes
	}
	return d
}

// file adds a track's steps to its slice.
func (w *folder) file(p *producer, t *track) {
	d := w.draft(t.slice)
	w.record = t.append(w.record[:0], p)
	w.bytes += int64(d.add(w.record))
	t.filedIn = t.slice
	t.slice, t.due, t.body = noSlice, event.Unset, extent{}
	if d.room > segmentBytes {
		sorted := newSegment(&draft{records: d.records}) // the meters stay, as Fold points to them
		d.segments = append(d.segments, sorted)
		w.bytes += int64(indexBytes + len(sorted.data) - d.room)
		d.release()
	}
}

// newSegment sorts the drafts' records by shard, and adds their meters.
func newSegment(drafts ...*draft) segment {
	var sums []byte
	var all [][]byte
	for _, d := range drafts {
		all = append(all, d.chunks()...)
		for m, sum := range d.meters {
			sums = varint.AppendSized(varint.AppendSized(sums, m.tenant), m.name)
			sums = sum.append(append(binary.AppendVarint(sums, int64(m.window)), byte(m.use)))
		}
	}
	var at [meterPart + 1]uint32
	at[meterPart] = uint32(len(sums))
	for _, chunk := range all {
		warm.Slice(chunk)
		for len(chunk) > 0 {
			n := recordLength(chunk)
			at[chunk[lengthBytes]] += uint32(n)
			chunk = chunk[n:]
		}
	}
	s := segment{parts: new([meterPart + 2]uint32)}
	for i, size := range at {
		at[i] = s.parts[i]
		if size > 0 {
			size += crc32.Size
		}
		s.parts[i+1] = s.parts[i] + size
	}
	s.data = make([]byte, s.parts[meterPart+1])
	copy(s.data[at[meterPart]:], sums)
	for _, chunk := range all {
		for len(chunk) > 0 {
			n, shard := recordLength(chunk), chunk[lengthBytes]
			at[shard] += uint32(copy(s.data[at[shard]:], chunk[:n]))
			chunk = chunk[n:]
		}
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
		d.release()
		d.meters = nil
		if d != first {
			first.segments = append(first.segments, d.segments...)
			d.segments = nil
		}
	}
}

// addMeters adds the slice's meters to the round's totals.
func (r *round) addMeters(b *Book) error {
	for i := range r.segments {
		data, err := r.segments[i].part(meterPart)
		if err != nil {
			return err
		}
		for in := varint.NewReader(data); in.Len() > 0; {
			tenant, name := b.tenantNumber(string(in.Sized())), in.Sized()
			window, what, sum := event.Time(in.Int()), use(in.Uint()), readSum(&in)
			switch {
			case !r.bills(tenant):
			case what == summed:
				r.totals.addMeter(account{window, tenant}, borrow(name), sum)
			case what == usageEvents:
				r.totals.add(tenant, &Usage{Events: sum[0]})
			case r.window < b.Since:
			case what == guessed:
				r.totals.listed[listing{account{window, tenant}, guessedEvents, string(name)}] += int64(sum[0])
			default:
				r.totals.listed[listing{account{window, tenant}, MaybeBilled, string(name)}] += int64(sum[0])
			}
		}
	}
	return nil
}

package billing

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

const (
	// segmentBytes is how many bytes of records a draft gathers before it sorts them.
	segmentBytes = 1 << 20
	// A draft's chunks double from leastChunk to mostChunk, and those of that size are reused.
	leastChunk, mostChunk = 512, 16 << 10
	// What counts against MaxBytes, with the slack of maps.
	draftBytes, meterBytes, indexBytes = 400, 150, 4 * (Shards + 2)
)

// meter is one of a tenant's summed values.
type meter struct{ tenant, name string }

// draft is one worker's share of an open window.
type draft struct {
	start   event.Time
	tallies []event.Tally // by cell
	meters  map[meter]*wide
	records
	segments []segment
}

// records are steps in the order that they were filed.
type records struct {
	full [][]byte
	last []byte
	room int // of all the chunks
}

var chunks = sync.Pool{New: func() any { return new([mostChunk]byte) }}

// add returns by how many bytes the records grew.
func (r *records) add(s *step, length event.Time) (grown int) {
	if cap(r.last)-len(r.last) < mostStepBytes {
		if r.last != nil {
			r.full = append(r.full, r.last)
		}
		if grown = min(max(r.room, leastChunk), mostChunk); grown == mostChunk {
			r.last = chunks.Get().(*[mostChunk]byte)[:0]
		} else {
			r.last = make([]byte, 0, grown)
		}
		r.room += grown
	}
	r.last = s.append(r.last, length)
	return grown
}

func (r *records) chunks() [][]byte { return append(slices.Clip(r.full), r.last) }

func (r *records) release() {
	for _, chunk := range r.chunks() {
		if cap(chunk) == mostChunk {
			chunks.Put((*[mostChunk]byte)(chunk[:mostChunk]))
		}
	}
	*r = records{}
}

// segment is some of a window's steps, with a part for each shard and then one for the meters. A
// part that is not empty ends with room for a CRC-32C, which is filled if it goes to a file.
//
//	meter  tenant text | name text | 3 words of its sum
type segment struct {
	data   []byte // nil if it is only in file
	file   *file
	offset int64
	parts  *[meterPart + 2]uint32 // where each starts
}

const meterPart = Shards

func (d *draft) bytes() int64 {
	n := draftBytes + d.room + meterBytes*len(d.meters)
	for i := range d.segments {
		n += indexBytes + len(d.segments[i].data)
	}
	return int64(n)
}

// draft returns the worker's share of a window.
func (w *folder) draft(start event.Time) *draft {
	if w.last != nil && w.last.start == start {
		return w.last
	}
	if w.last = w.drafts[start]; w.last == nil {
		w.last = &draft{start: start, tallies: make([]event.Tally, w.book.Cells)}
		w.drafts[start], w.bytes = w.last, w.bytes+draftBytes
	}
	return w.last
}

// file adds a finished step to its window, and empties it.
func (w *folder) file(s *step) {
	if s.window >= w.from {
		d := w.draft(s.window)
		if w.bytes += int64(d.add(s, w.book.length)); d.room > segmentBytes {
			sorted := newSegment(&draft{records: d.records}) // the meters stay, as Fold points to them
			d.segments, w.bytes = append(d.segments, sorted), w.bytes+int64(indexBytes+len(sorted.data)-d.room)
			d.release()
		}
	}
	s.events = 0
}

// newSegment sorts the drafts' records by shard, and adds their meters.
func newSegment(drafts ...*draft) segment {
	var sums []byte
	var all [][]byte
	for _, d := range drafts {
		all = append(all, d.chunks()...)
		for m, sum := range d.meters {
			sums = varint.AppendSized(varint.AppendSized(sums, m.tenant), m.name)
			for _, word := range sum {
				sums = binary.AppendVarint(sums, int64(word))
			}
		}
	}
	var at [meterPart + 1]uint32
	at[meterPart] = uint32(len(sums))
	for _, chunk := range all {
		for i := 0; i < len(chunk); i += 1 + int(chunk[i]) {
			at[chunk[i+1]] += 1 + uint32(chunk[i])
		}
	}
	s := segment{parts: new([meterPart + 2]uint32)}
	for i, size := range at {
		if at[i] = s.parts[i]; size > 0 {
			size += crc32.Size
		}
		s.parts[i+1] = s.parts[i] + size
	}
	s.data = make([]byte, s.parts[meterPart+1])
	copy(s.data[at[meterPart]:], sums)
	for _, chunk := range all {
		for len(chunk) > 0 {
			n, shard := 1+int(chunk[0]), chunk[1]
			at[shard] += uint32(copy(s.data[at[shard]:], chunk[:n]))
			chunk = chunk[n:]
		}
	}
	return s
}

// merge moves all that some drafts of one window have to the first one's segments.
func merge(drafts ...*draft) {
	first := drafts[0]
	if s := newSegment(drafts...); len(s.data) > 0 {
		first.segments = append(first.segments, s)
	}
	for _, d := range drafts {
		d.release()
		if d.meters = nil; d != first {
			first.segments, d.segments = append(first.segments, d.segments...), nil
		}
	}
}

// Window is all of one window's steps and sums, for Book.Close.
type Window struct {
	Start   event.Time
	Tallies []event.Tally // by cell

	drafts   []*draft  // until sort
	segments []segment // after it
	bytes    int64
	handed   *atomic.Int64 // counts bytes until Release
}

// Seal takes out the window at start, all of whose events must have been folded. Windows are
// sealed in order, none left out.
func (f *Folder) Seal(start event.Time) *Window {
	const nanosPerStep = 30
	end, nanos := start+f.book.length, 0
	var due []*producer
	for _, p := range f.all {
		if p.oldest < end || len(p.steps) > 0 && p.latest+defaultLease < start {
			due, nanos = append(due, p), nanos+len(p.steps)*nanosPerStep
		}
	}
	_ = parallel(f.workers, len(due), nanos, func(w *folder, i int) error { w.flush(due[i], end); return nil })
	window := &Window{Start: start, Tallies: make([]event.Tally, f.book.Cells), handed: &f.handed}
	for _, w := range f.workers {
		if d := w.drafts[start]; d != nil {
			for cell, tally := range d.tallies {
				window.Tallies[cell].Add(tally)
			}
			window.drafts, window.bytes, w.bytes, w.last = append(window.drafts, d), window.bytes+d.bytes(), w.bytes-d.bytes(), nil
			delete(w.drafts, start)
		}
	}
	f.sealed, f.stuck = end, min(f.stuck, max(f.bytes()-f.room()/4*3, 0))
	f.handed.Add(window.bytes)
	f.dropFiles(event.Time(f.book.billed.Load()))
	return window
}

// flush files a producer's steps in the windows before end. If it has long been silent, it drops them.
func (w *folder) flush(p *producer, end event.Time) {
	p.oldest = event.MaxTime
	if p.latest+defaultLease+w.book.length < end {
		w.weed(p, func(*step) bool { return false })
	}
	for i := range p.steps {
		if s := &p.steps[i]; s.events > 0 && s.window < end {
			w.file(s)
		} else if s.events > 0 {
			p.oldest = min(p.oldest, s.window)
		}
	}
}

// Earliest returns the start of the first open window that has an event, if there is one.
func (f *Folder) Earliest() (start event.Time, ok bool) {
	if open := f.open(); len(open) > 0 {
		return open[0], true
	}
	return event.Unset, false
}

// open lists the windows that have events, in order.
func (f *Folder) open() (starts []event.Time) {
	for _, w := range f.workers {
		starts = slices.AppendSeq(starts, maps.Keys(w.drafts))
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}

// sort turns the window's drafts into segments. Unless it is large, it also reads those that are
// in files, which saves a read for each shard.
func (w *Window) sort(b *Book) error {
	nanos := 0
	for _, d := range w.drafts {
		nanos += d.room
	}
	_ = parallel(b.closers, len(w.drafts), nanos, func(_ *closer, i int) error { merge(w.drafts[i]); return nil })
	for _, d := range w.drafts {
		w.segments = append(w.segments, d.segments...)
	}
	if w.drafts = nil; int64(w.size()) > b.MaxBytes/16 || !slices.ContainsFunc(w.segments, func(s segment) bool { return s.file != nil }) {
		return nil
	}
	return parallel(b.closers, len(w.segments), w.size()/2, func(_ *closer, i int) error { return w.segments[i].load() })
}

// size is the bytes of the window's segments, wherever they are.
func (w *Window) size() (n int) {
	for i := range w.segments {
		n += int(w.segments[i].parts[meterPart+1])
	}
	return n
}

// addMeters adds the window's meters to a sheet.
func (w *Window) addMeters(b *Book, to *sheet) error {
	var room []byte
	for i := range w.segments {
		data, err := w.segments[i].part(meterPart, &room)
		if err != nil {
			return err
		}
		for r := varint.NewReader(data); r.Len() > 0; {
			sum := to.meter(b.tenantNumber(string(r.Sized())), string(r.Sized()))
			sum.add(wide{uint64(r.Int()), uint64(r.Int()), uint64(r.Int())})
		}
	}
	return nil
}

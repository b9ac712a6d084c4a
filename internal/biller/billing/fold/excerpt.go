package fold

import (
	"encoding/binary"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
	"github.com/larchpoint/plimsoll/internal/sys/prefetch"
)

// Queue is the sealed slices from some slice on, with all that are sealed later. It keeps them in memory.
type Queue struct {
	slice *Slice // nil at the end
	rest  *Queue
}

// Unbilled returns the sealed slices that the Book has yet to bill. It may overlap with any method.
func (f *Folder) Unbilled() *Queue { return f.unbilled.Load() }

// Excerpt is some tenants' share of a slice.
type Excerpt struct {
	Start, End event.Time

	wanted   *tags.Wanted
	drafts   []draft   // copies of what had yet to be sorted, one for each worker
	segments []segment // the slice's own, with every tenant
	billed   Billed    // what to leave out of those
}

// Billed says how much of a sorted slice has been billed.
type Billed struct {
	Shards     [ident.Shards]bool
	MeterBytes []int // of each segment's MeterPart; nil if no meter has been billed
}

// has reports whether what begins at an offset, in a part of the segment with a number, has been billed.
func (b *Billed) has(segment, part, offset int) bool {
	if part == MeterPart {
		return b.MeterBytes != nil && offset < b.MeterBytes[segment]
	}
	return b.Shards[part]
}

// Rest returns some tenants' share of what has yet to be billed of a slice. It may overlap with any method.
func (s *Slice) Rest(wanted *tags.Wanted, billed Billed, maxBytes int64) (*Slice, error) {
	x := s.excerpt(wanted)
	x.billed = billed
	return x.Slice(maxBytes)
}

// Excerpts returns some tenants' share of a Queue's slices, and then of the open slices up to now. It leaves out
// all but the first so many windows. It may overlap with any method.
func (f *Folder) Excerpts(sealed *Queue, wanted *tags.Wanted, now event.Time, windows int) []*Excerpt {
	var queued []*Slice
	var open []*Excerpt
	f.Guard.Read(func() {
		for q := sealed; q.slice != nil; q = q.rest {
			queued = append(queued, q.slice)
		}
		start := f.firstOpen(now)
		first := start
		if len(queued) > 0 {
			first = queued[0].Start
		}
		end := f.config.windowOf(first) + event.Time(windows)*f.config.Length
		queued = slices.DeleteFunc(queued, func(s *Slice) bool { return s.Start >= end })
		open = f.copyOpen(wanted, start, min(now, end))
	})
	var all []*Excerpt
	for _, s := range queued {
		all = append(all, s.excerpt(wanted))
	}
	return append(all, open...)
}

// firstOpen returns the start of the first slice that is not sealed.
func (f *Folder) firstOpen(now event.Time) event.Time {
	if f.sealed != event.Unset {
		return f.sealed
	}
	if start, ok := f.Earliest(); ok {
		return f.config.windowOf(start)
	}
	return f.config.windowOf(now)
}

func (s *Slice) excerpt(wanted *tags.Wanted) *Excerpt {
	s.sorting.Lock()
	defer s.sorting.Unlock()
	x := &Excerpt{Start: s.Start, End: s.End, wanted: wanted, drafts: make([]draft, 1), segments: slices.Clone(s.Segments)}
	for _, d := range s.drafts {
		x.drafts[0].copyUnsorted(d, wanted)
		x.segments = append(x.segments, d.segments...)
	}
	return x
}

// copyOpen returns the excerpts of the open slices in [start, end). Each window has at least one.
func (f *Folder) copyOpen(wanted *tags.Wanted, start, end event.Time) (open []*Excerpt) {
	const bytesPerNano = 100 // only the tags are read
	starts := append(f.open(), start)
	for window := f.config.windowOf(start) + f.config.Length; window < end; window += f.config.Length {
		starts = append(starts, window)
	}
	slices.Sort(starts)
	starts = slices.DeleteFunc(slices.Compact(starts), func(t event.Time) bool { return t < start || t >= end })
	for i, from := range starts {
		x := &Excerpt{Start: from, End: end, wanted: wanted, drafts: make([]draft, len(f.workers))}
		if i+1 < len(starts) {
			x.End = starts[i+1]
		}
		for _, w := range f.workers {
			if d := w.drafts[from]; d != nil {
				x.segments = append(x.segments, d.segments...)
			}
		}
		open = append(open, x)
	}
	// Each task copies from one worker's drafts, and from a share of the producers.
	_ = f.config.Pool.Do(len(f.workers), int(f.bytes()/bytesPerNano), func(_, task int) error {
		for _, x := range open {
			if d := f.workers[task].drafts[x.Start]; d != nil {
				x.drafts[task].copyUnsorted(d, wanted)
			}
		}
		var record []byte
		for i := task; i < len(f.all); i += len(f.workers) {
			warmTags(f.all[i:], len(f.workers))
			f.all[i].eachTrack(wanted, func(t *track) {
				if at, isOpen := slices.BinarySearch(starts, t.slice); isOpen {
					record = t.record(record[:0], f.all[i], t.body.in(f.all[i].text))
					open[at].drafts[task].AddFor(t.tenant, record)
				}
			})
		}
		return nil
	})
	return open
}

// warmTags prepares for eachTrack with some later producers, which are so many places apart.
func warmTags(next []*producer, apart int) {
	const ahead, smallHost = 4, 512
	if 2*ahead*apart < len(next) {
		prefetch.Value(next[2*ahead*apart])
		p := next[ahead*apart]
		prefetch.Slice(p.tags[:min(len(p.tags), smallHost)])
		prefetch.Slice(p.open[:min(len(p.open), 1)])
	}
}

func (p *producer) eachTrack(wanted *tags.Wanted, visit func(*track)) {
	for i := range wanted.In(p.tags) {
		if packed := &p.tracks[i]; p.mayHaveSteps(i) && wanted.Has(packed.tenant) {
			var t track
			p.unpack(i, &t)
			visit(&t)
		}
	}
}

// copyUnsorted adds some tenants' records and meters from another draft, but for those in its segments.
func (d *draft) copyUnsorted(from *draft, wanted *tags.Wanted) {
	for records := range from.Of(wanted) {
		d.copyRecord(records, wanted)
	}
	from.meters.copyTo(&d.meters, wanted)
}

// copyRecord adds the first of some records, if its tenant is wanted.
func (d *draft) copyRecord(records []byte, wanted *tags.Wanted) {
	if tenant := RecordTenant(records); wanted.Has(tenant) {
		d.AddFor(tenant, records[:RecordLength(records)])
	}
}

// Slice returns the excerpt as a slice to bill. It can be called once. It fails if the excerpt is in a scratch file
// that has been closed since, as happens soon after the Book has billed the slice itself.
//
// It copies from segments only while the copy stays within about maxBytes, and shares the other segments
// whole. So whoever bills the slice must pass over the tenants that are not wanted.
func (x *Excerpt) Slice(maxBytes int64) (*Slice, error) {
	slice := &Slice{Start: x.Start, End: x.End}
	for i, s := range x.segments {
		copied, err := x.copySegment(i, maxBytes-x.drafts[0].bytes())
		if err != nil {
			return nil, err
		}
		if x.billed.MeterBytes != nil {
			s.billedMeters = x.billed.MeterBytes[i]
		}
		if !copied {
			slice.Segments = append(slice.Segments, s)
		}
	}
	for i := range x.drafts {
		if d := &x.drafts[i]; d.Room+d.meters.bytes() > 0 {
			slice.drafts = append(slice.drafts, d)
		}
	}
	x.drafts, x.segments = nil, nil
	return slice, nil
}

// copySegment copies the wanted records and meters of a segment, unless they would take more than so many bytes.
func (x *Excerpt) copySegment(segment int, room int64) (copied bool, err error) {
	s, d, wanted := &x.segments[segment], &x.drafts[0], x.wanted
	index, err := s.Part(indexPart)
	if err != nil {
		return false, err
	}
	column, places := splitIndex(index)
	tagged := slices.Collect(wanted.In(column))
	if len(tagged) > 0 && int64(s.parts[MeterPart+1])*int64(len(tagged))/int64(column.Len()) > room {
		return false, nil
	}
	var parts [MeterPart + 1][]byte // those that have been read
	for _, i := range tagged {
		place := binary.LittleEndian.Uint32(places[placeBytes*i:])
		next, _ := slices.BinarySearch(s.parts[:], place+1)
		number := next - 1
		if x.billed.has(segment, number, int(place-s.parts[number])) {
			continue
		}
		if parts[number] == nil {
			if parts[number], err = s.Part(number); err != nil {
				return false, err
			}
		}
		if found := parts[number][place-s.parts[number]:]; number == MeterPart {
			d.meters.copyFirst(found, wanted)
		} else {
			d.copyRecord(found, wanted)
		}
	}
	return true, nil
}

// Meters returns those of a segment's encoded meters that have yet to be billed.
func (s *segment) Meters() ([]byte, error) {
	meters, err := s.Part(MeterPart)
	if err != nil {
		return nil, err
	}
	return meters[s.billedMeters:], nil
}

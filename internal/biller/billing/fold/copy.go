package fold

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// Copy returns the open slices from start to the end of its window, as they are now. A slice must
// begin at start.
func (f *Folder) Copy(start event.Time) (copies []*Slice) {
	const nanosPerTrack = 60
	end := f.config.windowOf(start) + f.config.Length
	due := slices.DeleteFunc(slices.Clone(f.all), func(p *producer) bool { return p.oldest >= end })
	nanos := 0
	for _, p := range due {
		nanos += len(p.tracks) * nanosPerTrack
	}
	_ = f.config.Pool.Do(len(due), nanos, func(worker, i int) error {
		f.workers[worker].flush(due[i], end)
		return nil
	})
	for grain := start; grain < end; grain = f.config.next(grain) {
		segments := f.segmentsOf(grain)
		if len(segments) == 0 && grain > start {
			continue
		}
		if len(copies) > 0 {
			copies[len(copies)-1].End = grain
		}
		copies = append(copies, &Slice{Start: grain, End: end, Segments: segments})
	}
	return copies
}

// segmentsOf sorts all that an open slice has into segments, whose bytes never change, and returns those.
func (f *Folder) segmentsOf(start event.Time) []segment {
	var drafts []*draft
	var before, after int64
	for _, w := range f.workers {
		if d := w.drafts[start]; d != nil {
			drafts = append(drafts, d)
			before += d.bytes()
		}
	}
	if len(drafts) == 0 {
		return nil
	}
	merge(drafts...)
	for _, d := range drafts {
		after += d.bytes()
	}
	f.workers[0].bytes += after - before
	return slices.Clone(drafts[0].segments)
}

// Tally sums a cell's events in the open slices that start in [from, to).
func (f *Folder) Tally(cell int, from, to event.Time) (sum event.Tally) {
	for _, w := range f.workers {
		for start, d := range w.drafts {
			if from <= start && start < to {
				sum.Add(d.tallies[cell])
			}
		}
	}
	return sum
}

// Peek copies the slices from start, which is the first that is not sealed, up to now.
func (f *Folder) Peek(start, now event.Time) (peeked []*Slice) {
	starts := append(f.open(), start)
	for window := f.config.windowOf(start) + f.config.Length; window < now; window += f.config.Length {
		starts = append(starts, window)
	}
	slices.Sort(starts)
	starts = slices.DeleteFunc(slices.Compact(starts), func(t event.Time) bool { return t < start || t >= now })
	for i, from := range starts {
		peeked = append(peeked, &Slice{Start: from, End: now})
		if i > 0 {
			peeked[i-1].End = from
		}
	}
	// Each task copies one worker's drafts, and a share of the steps that have yet to be filed.
	tasks, copies := len(f.workers), make([][][]segment, len(f.workers))
	_ = f.config.Pool.Do(tasks, int(f.bytes()), func(_, task int) error {
		unfiled := make([]draft, len(starts))
		var record []byte
		var t track
		for i := task; i < len(f.all); i += tasks {
			for j := range f.all[i].tracks {
				f.all[i].unpack(j, &t)
				if at, open := slices.BinarySearch(starts, t.slice); open {
					record = t.append(record[:0], f.all[i], t.body.in(f.all[i].text))
					unfiled[at].Add(record)
				}
			}
		}
		for i, from := range starts {
			var segments []segment
			if d := f.workers[task].drafts[from]; d != nil {
				segments = append(slices.Clone(d.segments), newSegment(d, &unfiled[i]))
			} else if unfiled[i].Room > 0 {
				segments = append(segments, newSegment(&unfiled[i]))
			}
			unfiled[i].Release()
			copies[task] = append(copies[task], segments)
		}
		return nil
	})
	for _, bySlice := range copies {
		for i, segments := range bySlice {
			peeked[i].Segments = append(peeked[i].Segments, segments...)
		}
	}
	return peeked
}

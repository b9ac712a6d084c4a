package fold

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// Copy returns the open slices from start to the end of its window, as they are now. A slice must
// begin at start.
func (f *Folder) Copy(start event.Time) (copies []*Slice) {
	defer f.Guard.Hold()()
	end := f.config.windowOf(start) + f.config.Length
	f.flushAll(end, func(p *producer) bool { return p.oldest < end })
	for grain := start; grain < end; grain = f.slicer.next(grain) {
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
	_ = f.config.Pool.Do(len(drafts), int(before), func(_, i int) error {
		merge(drafts[i]) // a segment for each, since one worker of the Book reads all of a segment's meters
		return nil
	})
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

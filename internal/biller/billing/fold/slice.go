package fold

import (
	"maps"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/sys/prefetch"
)

// slicer decides where slices begin. Near the watermark each grain is a slice, so that little is
// left to do when a window ends. Far ahead of it, as in a stall, a slice lasts until its window ends,
// so that a running sandbox costs one step, or else for several of the sandboxes' lives, so that a
// backlog of short ones is billed as it is read. It is safe for concurrent use.
type slicer struct {
	*Grid
	low  event.Time   // the lowest watermark; it changes only between folds
	cuts []event.Time // where grains are divided, rising; likewise
	// So many sandboxes have lately been reaped, while all ran for so many seconds. These too change only between folds.
	reaps, lived float64

	mu     sync.Mutex
	owners map[event.Time]event.Time // the start of the slice, for each grain that has been decided
}

func (s *slicer) sliceOf(grain event.Time) event.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.decide(grain)
}

func (s *slicer) decide(grain event.Time) event.Time {
	owner, decided := s.owners[grain]
	if !decided {
		owner = grain
		if grain > s.low+2*s.grain && grain%s.Length != 0 {
			before, _ := s.GrainAt(grain - 1)
			if start := s.decide(before); !s.outlives(grain - start) {
				owner = start
			}
		}
		s.owners[grain] = owner
	}
	return owner
}

// outlives reports whether so long a slice sees so many sandboxes end that those which go on hardly count.
func (s *slicer) outlives(length event.Time) bool {
	const lives = 8
	return length >= s.grain && length.Sub(0).Seconds()*s.reaps > lives*s.lived
}

// note adds to the mean life, in which older reaps count for less and less.
func (s *slicer) note(reaps, lived float64) {
	const remembered = 1 << 20
	s.reaps += reaps
	s.lived += lived
	if s.reaps > remembered {
		s.reaps, s.lived = s.reaps/2, s.lived/2
	}
}

// take returns the end of the slice that begins at start, and forgets its grains, if a watermark
// has reached that end. The slice takes in grains without events that follow it.
func (s *slicer) take(start, low event.Time) (end event.Time, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for end = s.next(start); end%s.Length != 0; end = s.next(end) {
		if owner, decided := s.owners[end]; decided && owner != start || !decided && s.next(end) > low {
			break
		}
	}
	if end > low {
		return end, false
	}
	for grain := start; grain < end; grain = s.next(grain) {
		delete(s.owners, grain)
	}
	s.low = max(s.low, low)
	return end, true
}

// Slice is all the steps and sums whose times are in [Start, End), which lies in one window.
type Slice struct {
	Start, End event.Time
	Tallies    []event.Tally // by cell

	drafts   []*draft  // until sort
	Segments []segment // after it
	bytes    int64
	folder   *Folder    // nil unless the slice is sealed
	later    *Queue     // the slices that were sealed after it
	sorting  sync.Mutex // keeps an excerpt from being taken during Sort
}

// Seal takes out the slice that begins at start, or returns nil if the lowest watermark has not
// reached its end. Slices are sealed in order, none left out.
func (f *Folder) Seal(start, low event.Time) *Slice {
	end, ok := f.slicer.take(start, low)
	if !ok {
		return nil
	}
	defer f.Guard.Hold()()
	f.forgetProducers(end)
	f.flushAll(end, func(p *producer) bool { return p.oldest < end || len(p.tracks) > 0 && f.silent(p, end) })
	slice := &Slice{Start: start, End: end, Tallies: make([]event.Tally, f.config.Cells), folder: f, later: new(Queue)}
	for _, w := range f.workers {
		if d := w.drafts[start]; d != nil {
			for cell, tally := range d.tallies {
				slice.Tallies[cell].Add(tally)
			}
			slice.drafts = append(slice.drafts, d)
			slice.bytes += d.bytes()
			w.bytes -= d.bytes()
			w.last = nil
			delete(w.drafts, start)
		}
	}
	f.sealed = end
	f.forgetCuts()
	*f.queueEnd = Queue{slice, slice.later}
	f.queueEnd = slice.later
	f.stuck = min(f.stuck, max(f.bytes()-f.room()/4*3, 0))
	f.handed.Add(slice.bytes)
	f.dropFiles(event.Time(f.config.Billed.Load()))
	return slice
}

// forgetProducers drops the producers that have no track, and have been silent for an hour before a time.
func (f *Folder) forgetProducers(now event.Time) {
	f.dropProducers(func(p *producer) bool {
		if len(p.tracks) > 0 || !f.silent(p, now) {
			return false
		}
		if p.trail != nil {
			f.config.Trails.Forget(p.journal())
		}
		f.workers[0].bytes -= p.counted
		return true
	})
}

// silent reports whether a producer has had no event for long before a time.
func (f *Folder) silent(p *producer, now event.Time) bool {
	return p.latest+f.config.grain+rules.AssumedLease < now
}

// flushAll flushes the producers that are due. Small ones share a task, and so wait for memory together.
func (f *Folder) flushAll(end event.Time, isDue func(*producer) bool) {
	const nanosPerTrack, tracksPerTask, tracksPerProducer = 60, 2048, 32
	var due []*producer
	starts, tracks, inTask := []int{0}, 0, 0
	for _, p := range f.all {
		if !isDue(p) {
			continue
		}
		if inTask >= tracksPerTask {
			starts, inTask = append(starts, len(due)), 0
		}
		due, tracks, inTask = append(due, p), tracks+len(p.tracks), inTask+len(p.tracks)+tracksPerProducer
	}
	starts = append(starts, len(due))
	_ = f.Guard.Tasks(f.config.Pool, len(starts)-1, tracks*nanosPerTrack, func(worker, task int) error {
		some := due[starts[task]:starts[task+1]]
		for _, p := range some {
			prefetch.Value(p)
		}
		for _, p := range some {
			prefetch.Slice(p.open)
		}
		for i, p := range some {
			if i == 0 {
				p.warmOpen(0)
			}
			if i+1 < len(some) {
				some[i+1].warmOpen(0)
			}
			f.workers[worker].flush(p, end)
		}
		return nil
	})
}

// flush files a producer's steps in the slices before end. If it is silent, it drops its tracks.
func (w *folder) flush(p *producer, end event.Time) {
	p.oldest = event.MaxTime
	if w.silent(p, end) {
		w.weed(p, func(*track) bool { return false })
		p.memo = block.Memo{}
	}
	warm.Slice(p.text)
	var t track
	for i := range p.mayBeOpen {
		switch packed := &p.tracks[i]; {
		case packed.bits&isOpen == 0:
		case p.sliceOf(packed) >= end:
			p.oldest = min(p.oldest, p.sliceOf(packed))
			continue
		case !w.fileRenewal(p, packed):
			p.unpack(i, &t)
			w.file(p, &t)
			p.pack(i, &t)
		}
		p.open[i/64] &^= 1 << (i % 64)
	}
	if p.oldest == event.MaxTime {
		p.text, p.keptText = nil, 0
	}
	w.count(p)
}

// Earliest returns the start of the first open slice that has an event, if there is one.
func (f *Folder) Earliest() (start event.Time, ok bool) {
	if open := f.open(); len(open) > 0 {
		return open[0], true
	}
	return event.Unset, false
}

// open lists the slices that have events, in order.
func (f *Folder) open() (starts []event.Time) {
	for _, w := range f.workers {
		starts = slices.AppendSeq(starts, maps.Keys(w.drafts))
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}

// Sort turns the slice's drafts into segments. Unless it is large, it also reads those that are
// in files, which saves a read for each shard.
func (s *Slice) Sort(pool spread.Pool, maxBytes int64) error {
	s.sorting.Lock()
	defer s.sorting.Unlock()
	nanos := 0
	for _, d := range s.drafts {
		nanos += d.Room
	}
	_ = pool.Do(len(s.drafts), nanos, func(_, i int) error {
		merge(s.drafts[i])
		return nil
	})
	for _, d := range s.drafts {
		s.Segments = append(s.Segments, d.segments...)
		d.segments = nil // a worker's scratch space may point to the draft for a long time yet
	}
	s.drafts = nil
	if int64(s.Size()) > maxBytes/16 || !slices.ContainsFunc(s.Segments, func(s segment) bool { return s.file != nil }) {
		return nil
	}
	return pool.Do(len(s.Segments), s.Size()/2, func(_, i int) error { return s.Segments[i].load() })
}

// Size is the bytes of the slice's segments, wherever they are.
func (s *Slice) Size() (n int) {
	for i := range s.Segments {
		n += int(s.Segments[i].parts[MeterPart+1])
	}
	return n
}

// Release tells the Folder that a sealed slice has been billed, so that its memory is free.
func (s *Slice) Release() {
	s.folder.handed.Add(-s.bytes)
	s.folder.unbilled.Store(s.later)
}

package seglog

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// maxIdle is after how many calls of Uncache with no read a packed segment or a volume is closed. Each can take over 100 MB.
const maxIdle = 10

// Opening a large volume takes as long as fifty reads. So a volume that took over slowOpening to open, and is still being read,
// keeps its place for tenure times as long. Otherwise readers of three volumes would close each other's after every read.
const slowOpening, tenure = 20 * time.Millisecond, 4

// Timers has the functions of package time with the same names. Both are set, or neither.
type Timers struct {
	Now       func() time.Time
	AfterFunc func(time.Duration, func()) *time.Timer
}

// now stands still in the zero Timers.
func (t Timers) now() time.Time {
	if t.Now == nil {
		return time.Time{}
	}
	return t.Now()
}

// places keeps a few packed segments or volumes open, however many readers there are.
type places[T any] struct {
	most int
	// spareBusy makes a reader wait for the place that has had the fewest reads, where it would otherwise take the
	// first to be free. Readers that keep going from one volume to another then cannot close a biller's.
	spareBusy bool
	timers    Timers

	mu     sync.Mutex
	recent []*place[T] // the most recently read is last
	ended  sync.Cond   // a read has
}

type place[T any] struct {
	id    uint64
	reads int // under way
	begun int // reads in all
	idle  int // calls of dropIdle since it was read

	takenAt, openedAt, readAt time.Time // readAt is the end of the latest read

	opening sync.Once
	content T
	err     error
}

func (p *place[T]) unused() bool { return p.reads == 0 }

// tenureLeft returns how much longer an unused place is kept for its reader, which may be negative.
func (p *place[T]) tenureLeft(now time.Time) time.Duration {
	cost := p.openedAt.Sub(p.takenAt)
	if cost < slowOpening {
		return 0
	}
	return min(p.openedAt.Add(tenure*cost).Sub(now), p.readAt.Add(cost/2).Sub(now))
}

// begin returns the place of the segment with an id, for one read, which the caller must end.
// Opening a segment holds up no reader of another.
func (all *places[T]) begin(id uint64, open func() (T, error)) (*place[T], error) {
	p := all.take(id)
	p.opening.Do(func() {
		p.content, p.err = open()
		p.openedAt = all.timers.now()
	})
	if p.err == nil {
		return p, nil
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.recent = slices.DeleteFunc(all.recent, func(other *place[T]) bool { return other == p })
	all.ended.Broadcast()
	return nil, p.err
}

// take waits, if the segment has no place, for that of one that nobody is reading.
func (all *places[T]) take(id uint64) (p *place[T]) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for p == nil {
		if i := all.find(id); i >= 0 {
			p = all.recent[i]
			all.recent = slices.Delete(all.recent, i, i+1)
		} else if len(all.recent) < all.most {
			p = &place[T]{id: id, takenAt: all.timers.now()}
		} else if i := all.closable(); i < 0 {
			all.ended.Wait()
		} else if left := all.recent[i].tenureLeft(all.timers.now()); left > 0 {
			all.waitAtMost(left)
		} else {
			all.recent = slices.Delete(all.recent, i, i+1)
		}
	}
	p.reads, p.begun, p.idle = p.reads+1, p.begun+1, 0
	all.recent = append(all.recent, p)
	return p
}

func (all *places[T]) find(id uint64) int {
	return slices.IndexFunc(all.recent, func(p *place[T]) bool { return p.id == id })
}

// waitAtMost waits for a read to end, or for a time to pass. The caller holds mu.
func (all *places[T]) waitAtMost(limit time.Duration) {
	timer := all.timers.AfterFunc(limit, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.ended.Broadcast()
	})
	defer timer.Stop()
	all.ended.Wait()
}

// closable returns the position of a place that may be given to another segment now, or -1.
func (all *places[T]) closable() int {
	least := slices.MinFunc(all.recent, func(a, b *place[T]) int { return cmp.Compare(a.begun, b.begun) })
	return slices.IndexFunc(all.recent, func(p *place[T]) bool {
		return p.unused() && (!all.spareBusy || p == least || p.idle > 1)
	})
}

func (all *places[T]) end(p *place[T]) {
	all.mu.Lock()
	defer all.mu.Unlock()
	p.reads, p.readAt = p.reads-1, all.timers.now()
	all.ended.Broadcast()
}

func (all *places[T]) dropIdle() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, p := range all.recent {
		if p.unused() {
			p.idle++
		}
	}
	all.recent = slices.DeleteFunc(all.recent, func(p *place[T]) bool { return p.idle > maxIdle })
}

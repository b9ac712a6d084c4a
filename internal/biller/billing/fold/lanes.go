package fold

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
	"github.com/larchpoint/plimsoll/internal/sys/prefetch"
)

// Each producer is a lane: one worker folds all of its batches of a Fold, and shares nothing of it with another. A fleet
// of 100,000 hosts has five events in a batch, so nothing here may cost much for each batch.

// lane is what handing a batch to its producer needs of that. It is one line of the cache.
type lane struct {
	producerKey
	queued, lastQueued *Batch // its part of the present Fold
	weight             int    // of those
	isSpanned          bool   // whether Folder.spanned has it
}

// warmLane fetches the lane of a producer, which may be nil. Taking its address in the usual way would read it.
func (p *producer) warmLane() { prefetch.Value((*lane)(unsafe.Pointer(p))) }

// lightPerTask producers with few events are folded together, so that they wait for memory together.
const lightPerTask = 16

// enqueue gives each batch to its producer. It returns those producers, and about how many nanoseconds they will take.
func (f *Folder) enqueue(batches []Batch) (producers []*producer, total int) {
	const nanosPerEvent, nanosPerShape, nanosPerBatch, perTask = 5, 200, 400, 4 * warm.Together
	owners := make([]*producer, len(batches))
	_ = f.config.Pool.Do((len(batches)+perTask-1)/perTask, len(batches)*nanosPerBatch, func(_, task int) error {
		for i, end := task*perTask, min((task+1)*perTask, len(batches)); i < end; i += warm.Together {
			f.findOwners(batches[i:min(i+warm.Together, end)], owners[i:])
		}
		return nil
	})
	for i, p := range owners {
		if ahead := i + warm.Together/4; ahead < len(owners) {
			owners[ahead].warmLane()
		}
		batch := &batches[i]
		if p == nil {
			p = f.producer(producerKey{batch.Cell, batch.Producer})
		}
		if p.queued == nil {
			producers, p.weight, p.queued = append(producers, p), 0, batch
		} else {
			p.lastQueued.next = batch
		}
		if !p.isSpanned {
			f.spanned, p.isSpanned = append(f.spanned, p), true
		}
		events, shapes := batch.size()
		weight := nanosPerEvent*events + nanosPerShape*shapes + nanosPerBatch
		p.lastQueued = batch
		p.weight += weight
		total += weight
		f.uncut += events
	}
	return producers, total
}

// tasksOf gives each heavy producer a task, the heaviest first, and then groups the light ones. It reorders them.
func tasksOf(producers []*producer) (tasks [][]*producer) {
	const heavy = 10_000
	count := 0
	for i, p := range producers {
		if p.weight >= heavy {
			producers[i], producers[count] = producers[count], p
			count++
		}
	}
	slices.SortFunc(producers[:count], func(p, q *producer) int { return cmp.Compare(q.weight, p.weight) })
	tasks = slices.AppendSeq(tasks, slices.Chunk(producers[:count], 1))
	return slices.AppendSeq(tasks, slices.Chunk(producers[count:], lightPerTask))
}

// Span is consecutive events of one producer, whose times are in one window.
type Span struct {
	Cell int
	event.Producer
	Window         event.Time // its start
	After, Through event.Seq
}

// span is a Span of a known producer.
type span struct {
	window         event.Time
	after, through event.Seq
}

// Spans takes out all the events that have been folded since the last call, each producer's in order. The workers have
// found them in passing, which saves the caller from reading every time again on one core.
func (f *Folder) Spans(yield func(Span) bool) {
	wanted := true
	for _, p := range f.spanned {
		for _, s := range p.spans {
			wanted = wanted && yield(Span{p.cell, p.Producer, s.window, s.after, s.through})
		}
		p.spans, p.isSpanned = p.spans[:0], false
	}
	clear(f.spanned)
	f.spanned = f.spanned[:0]
}

// addSpan notes the next events.
func (p *producer) addSpan(window event.Time, after, through event.Seq) {
	if n := len(p.spans) - 1; n >= 0 && p.spans[n].window == window && p.spans[n].through == after {
		p.spans[n].through = through
		return
	}
	p.spans = append(p.spans, span{window, after, through})
}

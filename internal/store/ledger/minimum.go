package ledger

import (
	"cmp"
	"container/heap"
	"iter"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// Every landing raises a bound, and only an entry's end needs the lowest. So the bounds are kept in no order, in
// one array beside the producers: a landing writes one word, and a look at 15,000 takes about 10 µs.

// Minimum returns the producers that have not left, in no order. The slice is the ledger's own, and is valid until its next step.
func (l *Ledger) Minimum() []*Producer { return l.minimum }

// LowestBound is that of the minimum, which must not be empty.
func (l *Ledger) LowestBound() event.Time { return slices.Min(l.bounds) }

// ByBound yields the producers in the minimum, lowest bound first.
func (l *Ledger) ByBound() iter.Seq[*Producer] { return l.Behind(event.MaxTime + 1) }

// Behind yields the producers in the minimum whose bound is before t, the lowest first. Stopping early saves sorting the rest.
func (l *Ledger) Behind(t event.Time) iter.Seq[*Producer] {
	return func(yield func(*Producer) bool) {
		if t <= l.watermark || len(l.bounds) == 0 {
			return
		}
		// Most callers stop at the first, so the others are gathered only after it.
		if lowest := l.LowestBound(); lowest < t && l.yieldBetween(lowest, lowest+1, yield) {
			l.yieldBetween(lowest+1, t, yield)
		}
	}
}

// CountBehind returns how many producers Behind would yield, up to a limit.
func (l *Ledger) CountBehind(t event.Time, limit int) (n int) {
	if t <= l.watermark {
		return 0
	}
	for _, bound := range l.bounds {
		if bound < t {
			if n++; n == limit {
				break
			}
		}
	}
	return n
}

// yieldBetween yields the producers whose bounds are from one time and before another, and reports whether it has yielded all.
func (l *Ledger) yieldBetween(from, to event.Time, yield func(*Producer) bool) bool {
	var some boundHeap
	for slot, bound := range l.bounds {
		if from <= bound && bound < to {
			some = append(some, bounded{bound, l.minimum[slot]})
		}
	}
	for heap.Init(&some); len(some) > 0 && yield(some[0].Producer); {
		heap.Pop(&some)
	}
	return len(some) == 0
}

func (l *Ledger) joinMinimum(p *Producer) {
	p.slot, l.minimum, l.bounds = len(l.minimum), append(l.minimum, p), append(l.bounds, p.Bound)
}

func (l *Ledger) leaveMinimum(p *Producer) {
	n := len(l.minimum) - 1
	last := l.minimum[n]
	l.minimum[p.slot], l.bounds[p.slot], last.slot = last, last.Bound, p.slot
	l.minimum, l.bounds = slices.Delete(l.minimum, n, n+1), l.bounds[:n]
}

type bounded struct {
	bound event.Time
	*Producer
}

// boundHeap has a total order, so that the order of the minimum never shows.
type boundHeap []bounded

func (h boundHeap) Len() int      { return len(h) }
func (h boundHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *boundHeap) Push(x any)   { *h = append(*h, x.(bounded)) }

func (h boundHeap) Less(i, j int) bool {
	if order := cmp.Compare(h[i].bound, h[j].bound); order != 0 {
		return order < 0
	}
	return compareNames(h[i].Producer, h[j].Producer) < 0
}

func (h *boundHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

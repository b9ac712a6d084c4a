package lines

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
)

// A row's lines are in the order of their dimensions' text. There may be a million such texts, which take a core seconds
// to sort. So each slice sorts those that it has added, and a close sorts cells by numbers alone.

// label is a line's window and dimensions, or the name of a kind.
type label struct {
	window event.Time
	text   string
}

func (a label) compare(b label) int {
	if a.window != b.window {
		return cmp.Compare(a.window, b.window)
	}
	return strings.Compare(a.text, b.text)
}

// labels numbers labels, and ranks them. It is safe for concurrent use.
type labels struct {
	ident.Table[label]

	ranking sync.Mutex
	order   []uint32 // the numbers of those that have been ranked
	ranks   []uint32 // by number, their places in order; it is replaced, and never changed
}

type numberedLabel struct {
	label
	number uint32
}

// ranked returns the rank of each label so far.
func (l *labels) ranked(pool spread.Pool) []uint32 {
	const nanosPerFresh, nanosPerRanked = 1000, 5
	l.ranking.Lock()
	defer l.ranking.Unlock()
	all, old := l.All(), l.order
	if len(all) == len(old) {
		return l.ranks
	}
	buckets := deal(all, len(old))
	// A bucket is merged with the old labels from its first splitter on, and comes after so many fresh ones.
	from, fresh := make([]int, len(buckets)+1), make([]int, len(buckets)+1)
	for i, b := range buckets {
		fresh[i+1] = fresh[i] + len(b.fresh)
		from[i] = min(i, 1) * countBelow(all, old, b.least, len(old))
	}
	from[len(buckets)] = len(old)
	order, ranks := make([]uint32, len(all)), make([]uint32, len(all))
	_ = pool.Do(len(buckets), (len(all)-len(old))*nanosPerFresh+len(old)*nanosPerRanked, func(_, i int) error {
		start := from[i] + fresh[i]
		for place, number := range buckets[i].merge(order[start:start], all, old[from[i]:from[i+1]]) {
			ranks[number] = uint32(start + place)
		}
		return nil
	})
	l.order, l.ranks = order, ranks
	return ranks
}

// bucket is the fresh labels from one up to the next bucket's. The first bucket also has all lower ones.
type bucket struct {
	least label
	fresh []numberedLabel
}

// deal gives the labels from a number on to buckets of about equal size, which are in order.
func deal(all []label, first int) []bucket {
	const leastPerBucket, mostBuckets = 256, 64
	count := len(all) - first
	buckets := make([]bucket, min(1+count/leastPerBucket, mostBuckets))
	for i := range buckets {
		buckets[i].least = all[first+i*count/len(buckets)]
	}
	slices.SortFunc(buckets, func(a, b bucket) int { return a.least.compare(b.least) })
	for number := first; number < len(all); number++ {
		at, found := slices.BinarySearchFunc(buckets, all[number], func(b bucket, l label) int { return b.least.compare(l) })
		if !found {
			at = max(at-1, 0)
		}
		buckets[at].fresh = append(buckets[at].fresh, numberedLabel{all[number], uint32(number)})
	}
	return buckets
}

// merge appends the numbers of the bucket's labels and of some that are in order already.
func (b *bucket) merge(dst []uint32, all []label, old []uint32) []uint32 {
	slices.SortFunc(b.fresh, func(x, y numberedLabel) int { return x.compare(y.label) })
	for i, fresh := range b.fresh {
		below := countBelow(all, old, fresh.label, len(old)/(len(b.fresh)-i))
		dst, old = append(append(dst, old[:below]...), fresh.number), old[below:]
	}
	return append(dst, old...)
}

// countBelow returns how many of some labels in order come before another, given a guess. Each that it reads is a cache miss.
func countBelow(all []label, order []uint32, l label, guess int) int {
	from, to := 0, min(guess, len(order))
	for to < len(order) && all[order[to]].compare(l) < 0 {
		from, to = to+1, min(2*to+1, len(order))
	}
	at, _ := slices.BinarySearchFunc(order[from:to], l, func(number uint32, l label) int { return all[number].compare(l) })
	return from + at
}

// inOrder returns the indices of the cells, by tenant and then by the ranks of their lines and names.
func (t *table) inOrder(ranks ranking) []int32 {
	order, room := make([]int32, len(t.cells)), spares.Get().(*sortRoom)
	defer spares.Put(room)
	room.numbers, room.order = slices.Grow(room.numbers[:0], len(order))[:len(order)], slices.Grow(room.order[:0], len(order))[:len(order)]
	for i := range t.cells {
		room.order[i], room.numbers[i] = int32(i), ranks.of(t.cells[i].kind)
	}
	sorted, spare := room.sort(room.order, order)
	for i := range t.cells {
		room.numbers[i] = uint64(t.cells[i].tenant / Stripes)
	}
	sorted, _ = room.sort(sorted, spare)
	if len(order) > 0 && &sorted[0] != &order[0] {
		copy(order, sorted)
	}
	return order
}

type sortRoom struct {
	order   []int32
	numbers []uint64
	starts  []int32
}

var spares = sync.Pool{New: func() any { return new(sortRoom) }}

// sort is a stable radix sort of indices, by the number that each has. It returns the same two slices, in either order.
func (r *sortRoom) sort(order, spare []int32) (_, _ []int32) {
	if len(order) < 2 {
		return order, spare
	}
	width, widest := bits.Len64(slices.Max(r.numbers)), min(bits.Len(uint(len(order)))+2, 16)
	passes := (width + widest - 1) / widest
	for pass := range passes {
		digit := (width + passes - 1) / passes
		shift, mask := pass*digit, uint64(1)<<digit-1
		r.starts = append(r.starts[:0], make([]int32, mask+2)...)
		numbers, starts := r.numbers, r.starts
		for _, number := range numbers {
			starts[number>>shift&mask+1]++
		}
		for i := 1; i < len(starts); i++ {
			starts[i] += starts[i-1]
		}
		for _, index := range order {
			start := &starts[numbers[index]>>shift&mask]
			spare[*start] = index
			*start++
		}
		order, spare = spare, order
	}
	return order, spare
}

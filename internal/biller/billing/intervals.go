package billing

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// A passed host's return charges each of its sandboxes for each window that it missed. One amount for each of those would be
// most of what a late event costs. So the workers only note intervals, and a stripe's are summed together when the round ends.
// The ledger then gets one amount for each tenant and window.

const (
	// blockWindows is how many windows are summed together. No interval lies in two such blocks.
	blockWindows     = 256
	nanosPerInterval = 300
)

// interval is time in earlier windows that is charged, or else taken back.
type interval struct {
	intervalKey
	from, to event.Time // from the start of the block; to is the earlier if the time is taken back
	size     [rules.Dimensions]int64
}

// intervalKey is what the intervals that are summed together share.
type intervalKey struct {
	block  event.Time // its start
	tenant uint32
	sets   rules.Sets
}

func (k *intervalKey) compare(other *intervalKey) int {
	switch {
	case k.tenant != other.tenant:
		return cmp.Compare(k.tenant, other.tenant)
	case k.block != other.block:
		return cmp.Compare(k.block, other.block)
	}
	return slices.Compare(k.sets[:], other.sets[:])
}

// intervals is what a worker has noted, and its room for summing.
type intervals struct {
	noted [stripes][]interval
	most  int // of one stripe
	all   []interval
	// An interval is all that follows its start, less all that follows its end. For each window of a block, parts has
	// what follows those instants in it, and rises has what they add to each later window.
	parts, rises [blockWindows + 1]Usage
	adjusted     [blockWindows]Usage // the sums over all sets
}

// roomForIntervals returns w.intervals, which it makes if need be.
func (w *worker) roomForIntervals() *intervals {
	const share, fewest, most = 32, 4, 2048
	if w.intervals == nil {
		room := int(w.book.MaxBytes) / share / len(w.book.workers) / stripes / int(unsafe.Sizeof(interval{}))
		w.intervals = &intervals{most: min(max(room, fewest), most)}
	}
	return w.intervals
}

// adjust charges [from, to), which is before the open window, to the windows that it is in. A sign of -1 takes it back.
func (w *worker) adjust(tenant uint32, c *rules.Cover, from, to, sign event.Time) {
	noted, length := &w.roomForIntervals().noted[tenant%stripes], blockWindows*w.book.Length
	for from < to {
		block := from - from%length
		next := interval{intervalKey{block, tenant, c.Sets}, from - block, min(to-block, length), c.Size}
		if from = block + next.to; sign < 0 {
			next.from, next.to = next.to, next.from
		}
		if *noted = append(*noted, next); len(*noted) == w.intervals.most {
			w.sumIntervals(*noted)
			*noted = (*noted)[:0]
		}
	}
}

// sumAllIntervals gives the clerks what all the workers have noted. They must all be between tasks.
func (b *Book) sumAllIntervals() {
	var noting []*intervals
	count := 0
	for _, w := range b.workers {
		if w.intervals != nil {
			noting = append(noting, w.intervals)
			for _, noted := range w.intervals.noted {
				count += len(noted)
			}
		}
	}
	if count == 0 {
		return
	}
	_ = b.pool.Do(stripes, count*nanosPerInterval, func(worker, stripe int) error {
		w := b.workers[worker]
		all := w.roomForIntervals().all[:0]
		for _, n := range noting {
			all, n.noted[stripe] = append(all, n.noted[stripe]...), n.noted[stripe][:0]
		}
		w.sumIntervals(all)
		w.intervals.all = all
		return nil
	})
}

// sumIntervals gives the worker's clerk the sums of some intervals, which it reorders.
func (w *worker) sumIntervals(all []interval) {
	slices.SortFunc(all, func(a, b interval) int { return a.compare(&b.intervalKey) })
	adjusted := &w.intervals.adjusted
	for first, end := blockWindows, 0; len(all) > 0; {
		key, n := all[0].intervalKey, 1
		for n < len(all) && all[n].intervalKey == key {
			n++
		}
		from, to := w.sumAlike(all[:n])
		first, end, all = min(first, from), max(end, to), all[n:]
		if len(all) > 0 && all[0].tenant == key.tenant && all[0].block == key.block {
			continue
		}
		for i := first; i < end; i++ {
			if adjusted[i] != (Usage{}) {
				w.clerk.AddAdjusted(lines.Account{Window: key.block + event.Time(i)*w.book.Length, Tenant: key.tenant}, new(adjusted[i].time()))
				adjusted[i] = Usage{}
			}
		}
		first, end = blockWindows, 0
	}
}

// sumAlike adds intervals that have one key to their lines, and to intervals.adjusted. It returns which windows of their block they span.
func (w *worker) sumAlike(alike []interval) (first, end int) {
	s, length, key := w.intervals, w.book.Length, &alike[0].intervalKey
	first = blockWindows
	addFrom := func(at event.Time, size *[rules.Dimensions]int64, sign event.Time) {
		i := int(at / length)
		s.parts[i].charge(size, sign*(length-at%length))
		s.rises[i].charge(size, sign*length)
		first, end = min(first, i), max(end, i+1)
	}
	for i := range alike {
		addFrom(alike[i].from, &alike[i].size, 1)
		addFrom(alike[i].to, &alike[i].size, -1)
	}
	var whole Usage // of each window, from the instants before it
	for i := first; i < end; i++ {
		usage := &s.parts[i]
		if usage.add(&whole); *usage != (Usage{}) {
			s.adjusted[i].add(usage)
			w.addToLine(account{key.block + event.Time(i)*length, key.tenant}, key.sets, usage)
		}
		whole.add(&s.rises[i])
		s.parts[i], s.rises[i] = Usage{}, Usage{}
	}
	return first, min(end, blockWindows)
}

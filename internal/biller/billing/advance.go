package billing

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rates"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

const (
	nanosPerSandbox = 10
	nanosPerTenant  = 50
	nanosPerStowed  = 1500
	none            = -1
)

// round is the billing of one slice.
type round struct {
	*fold.Slice
	window event.Time // the start of the slice's window
	totals *totals
	party
	headway
	// rehearsal says that the round is a preview: it writes no history, and reads no cell again.
	rehearsal bool
	prepays   bool   // whether sandboxes may be prepaid, as they are while all of them fit in memory
	named     []bool // which of Store.Unnamed have been given their names
}

// worker is one core's scratch space, and what it has yet to add to the totals.
type worker struct {
	book *Book
	*round
	cache
	eventCounts eventCounts
	clerk       lines.Clerk
	rateClerk   rates.Clerk
	intervals   *intervals // nil until it has any
	setsGiven   uint8      // by its arrivals, as in State
	reach       event.Time // likewise, as in Finds
	unresolved  []Unresolved
	listed      map[listing]int64
	counts      Counts
	waiting     []*visitor

	// The shard that it is billing.
	shard              *state.Shard
	parts              [][]byte      // its arrivals
	records            []foundRecord // in those
	tags               []uint32      // in step with records
	sieve              state.Sieve
	matches            []match
	marked             []bool  // the sandboxes that may have a group
	due                []int32 // those, and the others that the slice must visit
	links              []link
	groups             []group
	index              ident.Index // one more than a key's place in groups; before there are any, than a tag's in tags
	room, list, framed []byte

	// The sandbox that it is billing.
	newcomer      state.Sandbox // if its shard lacks it
	pending       []pendingRecord
	arrivals      []fold.Arrival
	renewal       fold.Arrival // of a packed sandbox, which has only its places and seqs read
	tail          rules.Step   // likewise
	old, steps    []rules.Step // without and with the arrivals
	before, after rules.Judge
}

// Advance bills a slice. Slices come in order, none left out.
func (b *Book) Advance(slice *fold.Slice) error {
	defer b.Guard.Hold()()
	defer slice.Release()
	if b.AsOf != event.Unset && slice.Start != b.AsOf {
		panic(fmt.Sprintf("billing: a slice begins at %v, after one that ended at %v", slice.Start, b.AsOf))
	}
	b.rememberDepartures(slice.Start)
	if err := b.billRound(b.newRound(slice, b.totals, b.partyFor(slice))); err != nil {
		return err
	}
	b.AsOf = slice.End
	b.reached.Store(int64(b.AsOf))
	b.ledgerBytes.Store(b.totals.ledger.Bytes())
	if slice.Start%b.Length == 0 || slice.End <= b.LastLegs(slice.Start, 1) { // so that no close waits for it
		b.store.SweepSets(b.AsOf)
	}
	return nil
}

func (b *Book) billRound(r *round) error {
	if err := b.correctBefore(r); err != nil {
		return err
	}
	r.named = make([]bool, len(b.store.Unnamed.Sandboxes))
	defer b.beginRound(r)()
	if err := b.payThrough(r.totals, r.party, r.Start, r.window+b.Length); err != nil {
		return err
	}
	if err := b.besidePreviews(func() error { return r.Sort(b.pool, b.MaxBytes) }); err != nil {
		return err
	}
	// A slice that is too large for memory takes several turns, between which the archive is written.
	turns := min(int(8*int64(r.Size())/max(b.MaxBytes, 1<<20))+1, ident.Shards/8)
	for turn := range turns {
		if b.store.RetiredBytes() > b.MaxBytes/16 && !r.rehearsal { // not after the last turn, when a window may be waiting
			if err := b.store.Archive(); err != nil {
				return err
			}
		}
		first, end := ident.Shards*turn/turns, ident.Shards*(turn+1)/turns
		some := make([]*state.Shard, end-first)
		for i := range some {
			some[i] = &b.store.Shards[first+i]
		}
		if err := b.billShards(r, first, some); err != nil {
			return err
		}
		if end == ident.Shards || b.isFullOfVisitors() { // serving them may read all of the archive, however few they are
			if err := b.serveVisitors(r); err != nil {
				return err
			}
		}
	}
	if err := b.billUnnamed(r, &b.store.Unnamed); err != nil {
		return err
	}
	b.store.Measure()
	if b.store.HasStowed.Swap(false) && b.rates.Bytes() > 0 {
		if err := b.endAllPrepayments(r); err != nil {
			return err
		}
	}
	if err := r.addMeters(b); err != nil || r.rehearsal {
		return err
	}
	return b.besidePreviews(func() error {
		r.totals.ledger.OrderAhead()
		return nil
	})
}

// Close returns the bill of the window that the last slice ended, and begins the next.
func (b *Book) Close() (Bill, error) {
	defer b.Guard.Hold()()
	bill, err := b.finish(b.totals, b.AsOf-b.Length, b.uncommitted.add(Progress{Through: b.AsOf}))
	carry := b.takeCarry()
	bill.add(carry.Counts)
	bill.Early = carry.Earlier
	bill.Finds, b.finds = b.finds, Finds{}
	for _, w := range b.workers {
		w.intervals = nil // a return makes them large
	}
	return bill, err
}

func (b *Book) newRound(slice *fold.Slice, to *totals, party party) *round {
	to.window = slice.Start.Window(b.Window)
	return &round{Slice: slice, window: to.window, totals: to, party: party, prepays: !b.store.Budget.Crowded.Load()}
}

// billShards bills consecutive shards, the first of which has the given number. It leaves their visitors waiting.
func (b *Book) billShards(r *round, first int, some []*state.Shard) error {
	stowed, held := b.store.Stowed()
	nanos := (6*r.Size() + held*nanosPerSandbox + stowed*nanosPerStowed) / ident.Shards * len(some)
	return b.workOpenly(r, len(some), nanos, func(w *worker, i int) error {
		if r.Shards[first+i] { // an excerpt is finishing the round
			return nil
		}
		r.Shards[first+i] = true
		had := some[i].HeldBytes()
		if err := b.store.Fetch(some[i]); err != nil {
			return err
		}
		w.shard = some[i]
		if err := w.gather(first + i); err != nil {
			return err
		}
		w.billShard()
		return b.store.Fit(some[i], had)
	})
}

// work has the workers do tasks of a round, and then adds what they gathered to its totals.
func (b *Book) work(r *round, tasks, nanos int, do func(w *worker, task int) error) error {
	return b.withWorkers(r, func() error {
		return b.pool.Do(tasks, nanos, func(worker, task int) error { return do(b.workers[worker], task) })
	})
}

func (b *Book) withWorkers(r *round, run func() error) error {
	unlabelled := b.unlabelled(r)
	for _, w := range b.workers {
		w.round, w.cache.totals, w.clerk.Ledger = r, r.totals, r.totals.ledger
		w.before.PastSets, w.after.PastSets = b.SetsGiven, b.SetsGiven
		w.before.Unlabelled, w.after.Unlabelled = unlabelled, unlabelled
	}
	err := run()
	b.sumAllIntervals()
	cached := 0
	for _, w := range b.workers {
		r.totals.take(w)
		b.spillIfFull(r.totals)
		b.SetsGiven |= w.setsGiven
		b.finds.Reach, w.reach = earlier(b.finds.Reach, w.reach), event.Unset
		cached += len(w.used)
	}
	_ = b.pool.Do(len(b.workers), cached*nanosPerTenant, func(_, i int) error {
		b.workers[i].rest()
		return nil
	})
	return cmp.Or(err, r.totals.ledger.Err(), r.totals.failure)
}

// handIn adds the worker's cache to the totals.
func (w *worker) handIn() {
	w.flush()
	w.eventCounts.flush(w.cache.totals)
	w.clerk.Flush()
	w.rateClerk.Flush(&w.book.rates)
}

// rest is handIn, and lets go of the round.
func (w *worker) rest() {
	w.handIn()
	w.parts, w.pending, w.arrivals = wiped(w.parts), wiped(w.pending), wiped(w.arrivals)
	w.round, w.shard, w.cache.totals, w.clerk.Ledger = nil, nil, nil, nil
}

// wiped returns scratch space that points to nothing. It lets go of what one large round has grown, or
// every later round would pay for clearing that.
func wiped[T any](scratch []T) []T {
	const most = 1024
	if cap(scratch) > most {
		return nil
	}
	clear(scratch[:cap(scratch)])
	return scratch[:0]
}

// billShard bills the shard's sandboxes and those that arrive, but for those that must wait.
func (w *worker) billShard() {
	sh, dormant := w.shard, 0 // or more
	w.due, dormant = sh.Due(w.due[:0], w.End, w.marked)
	count := func(settled event.Time, stays bool) bool {
		if stays && settled <= w.End {
			dormant++
		}
		return stays
	}
	bill := func(sb *state.Sandbox) bool {
		stays := w.bill(sb)
		return count(sb.Settled, stays)
	}
	sh.KeepSome(w.due, func(number int) bool { return count(sh.At(number).Settled(), w.billPacked(number)) }, bill)
	whole := !w.book.hasPast() && sh.Retired.Room == 0
	for i := range w.groups {
		if i%warm.Together == 0 {
			w.warmGroups(w.groups[i:])
		}
		g := &w.groups[i]
		if g.met {
			continue
		}
		w.collect(g)
		sb := &w.newcomer
		sb.Reset()
		sb.Key, sb.Tenant, sb.Whole, sb.Horizon = g.key, g.tenant, whole, w.horizonOfNewcomer(&g.key, g.tenant)
		if len(w.named) > 0 {
			w.takeUnnamed(sb)
		}
		if bill(sb) {
			sh.Add(sb)
		}
	}
	if limit := w.book.MaxDormant / ident.Shards; dormant > limit {
		w.retireDormant(limit)
	}
}

// billPacked reports true if it could bill a sandbox without unpacking it. Otherwise it collects the sandbox's arrivals.
func (w *worker) billPacked(number int) bool {
	p := w.shard.At(number)
	if !w.bills(p.Tenant()) {
		return true
	}
	w.arrivals = w.arrivals[:0]
	switch g := w.groupOf(p.Key(), false); {
	case g != nil:
		g.met = true
		w.collect(g)
		return false
	case p.Settled() <= w.Start && p.Phase() != state.Reaped:
		w.shard.MarkDormant(number)
		return true
	case !p.Prepaid() || p.Settled() <= w.End:
		return false
	}
	w.countUnsized(p.Tenant(), p.Sized())
	return true
}

// retireDormant archives the sandboxes that have rested longest, if the shard has too many.
func (w *worker) retireDormant(limit int) {
	sh := w.shard
	var rests []event.Time
	note := func(tenant uint32, rested event.Time) bool {
		if w.bills(tenant) && rested <= w.End {
			rests = append(rests, rested)
		}
		return true
	}
	sh.Keep(
		func(p state.Packed) bool { return p.Settled() > w.End || note(p.Tenant(), p.Rests()) },
		func(sb *state.Sandbox) bool { return note(sb.Tenant, sb.Rests()) })
	if len(rests) <= limit {
		return
	}
	slices.Sort(rests)
	cut := rests[len(rests)-limit/4*3-1]
	sh.Keep(func(p state.Packed) bool { return p.Settled() > cut || !w.bills(p.Tenant()) }, func(sb *state.Sandbox) bool {
		if !w.bills(sb.Tenant) || sb.Rests() > cut {
			return true
		}
		w.retire(sb, sb.Name(), sb.AppendSteps(w.old[:0]))
		return false
	})
}

package billing

import (
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rates"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
)

// A large slice takes seconds to bill, which is too long for a request to wait. So a round lets previews in between
// its tasks, and records which tasks are done. An excerpt that is made then first does the rest of that round.

// ErrBusy says that no preview can be made until the present slice is billed.
var ErrBusy = errors.New("the biller is moving sandboxes to scratch files; try again")

// headway is how far a round has come.
type headway struct {
	unpaid [stripes]bool // the stripes whose rates have yet to be charged for the window
	fold.Billed
}

// underway is an excerpt's copy of the round that the real Book was in.
type underway struct {
	slice  *fold.Slice // the real one
	party  party
	billed fold.Billed
	// prepaid has the rates of the prepaid sandboxes in the billed shards. The excerpt has taken back their time in the slice.
	prepaid rates.Table
	// The Book's AsOf and Ahead, as they will be after the round.
	asOf  event.Time
	ahead Progress
}

// beginRound lets previews in during a round, if they can follow it. It returns a function that ends the round.
func (b *Book) beginRound(r *round) (end func()) {
	if !r.rehearsal && len(b.store.Unnamed.Sandboxes) == 0 {
		b.underway = r
	}
	return func() { b.underway = nil }
}

// InRound reports whether a preview would find a slice half billed.
func (b *Book) InRound() bool { return b.underway != nil }

// workOpenly is work, for tasks that record their headway. During a round, it lets previews in between them.
func (b *Book) workOpenly(r *round, tasks, nanos int, do func(w *worker, task int) error) error {
	if !b.InRound() {
		return b.work(r, tasks, nanos, do)
	}
	return b.withWorkers(r, func() error {
		return b.Guard.Tasks(b.pool, tasks, nanos, func(worker, task int) error { return do(b.workers[worker], task) })
	})
}

// besidePreviews does work of a round that changes nothing which they read, so they may go on meanwhile.
func (b *Book) besidePreviews(work func() error) error {
	if !b.InRound() {
		return work()
	}
	return b.Guard.Beside(work)
}

// settleWorkers adds to a round's totals all that the workers have gathered so far. They must all be between tasks.
func (b *Book) settleWorkers(r *round) {
	b.sumAllIntervals()
	for _, w := range b.workers {
		if w.round != nil {
			r.totals.take(w)
			w.handIn()
		}
	}
}

// copyRound notes how far the real Book has come in its round, and copies some tenants' visitors.
func (x *excerpt) copyRound(b *Book, wanted *tags.Wanted) {
	r := b.underway
	x.rest = &underway{slice: r.Slice, party: r.party, billed: r.Billed, asOf: r.End, ahead: b.Ahead}
	x.rest.billed.MeterBytes = slices.Clone(r.MeterBytes)
	if r.totals == b.earlyTotals {
		x.rest.asOf, x.rest.ahead = b.AsOf, b.Ahead.Max(b.earlyMoves.Min(Progress{Through: r.End}))
	}
	for _, w := range b.workers {
		x.workers[0].setsGiven |= w.setsGiven
		for _, v := range w.waiting {
			if wanted.Has(v.Tenant) {
				twin := &visitor{Sandbox: v.Clone(), shard: &x.store.Shards[v.Key[0]], steps: slices.Clone(v.steps), arrivals: slices.Clone(v.arrivals), need: v.need}
				x.workers[0].waiting = append(x.workers[0].waiting, twin)
			}
		}
	}
}

// notePrepaid is given each prepaid sandbox that is copied. Calls may overlap.
func (x *excerpt) notePrepaid(sb state.Packed) {
	if x.rest != nil && x.rest.billed.Shards[sb.Key()[0]] {
		x.rest.prepaid.Add(rates.Of(sb.Tenant(), new(sb.Terms()), 1))
	}
}

// finishRound does what was left of the real Book's round.
func (x *excerpt) finishRound(wanted *tags.Wanted) error {
	rest := x.rest
	slice, err := rest.slice.Rest(wanted, rest.billed, x.sliceBytes)
	if err != nil {
		return err
	}
	r := x.newRehearsal(slice, rest.party)
	r.Shards = rest.billed.Shards
	err = x.work(r, stripes, 0, func(w *worker, stripe int) error {
		w.chargeRates(&rest.prepaid, stripe, wanted, r.End-r.Start)
		return nil
	})
	if err != nil {
		return err
	}
	x.AsOf, x.Ahead = rest.asOf, rest.ahead
	return x.billRound(r)
}

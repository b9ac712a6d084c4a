package billing

import (
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
)

// A preview copies some tenants' totals, sandboxes and unbilled steps into a small Book of its own, called an excerpt.
// The excerpt then bills up to the present, by the same code that closes windows. The real Book and its Folder
// wait only for the copying, and neither waits for the other.

// excerpt is a Book with a copy of some tenants.
type excerpt struct {
	*Book
	open       map[event.Time]*totals // by the start of their window
	unbilled   *fold.Queue            // when the copy was made
	wanted     *tags.Wanted
	sliceBytes int64     // the most that it copies of a slice's segments
	rest       *underway // nil if that was between rounds
}

// newExcerpt returns an empty excerpt, which takes at most a quarter of the Book's memory.
func (b *Book) newExcerpt(wanted *tags.Wanted, workers int) *excerpt {
	const leastBytes = 4 << 20 // with less, a few sandboxes would need a scratch file for each shard
	options := b.Options
	options.MaxBytes, options.TrailBytes, options.Workers = max(b.MaxBytes/4, leastBytes), 0, workers
	book := newBook(options, b.Names, 1)
	book.trails = b.trails // which it only reads
	return &excerpt{Book: book, wanted: wanted, sliceBytes: b.MaxBytes / 32, open: map[event.Time]*totals{}}
}

// copyTotals copies what some tenants have been charged in a window that has yet to be finished.
func (x *excerpt) copyTotals(from *totals, wanted *tags.Wanted) error {
	to := x.totalsOf(from.window)
	for i := range from.stripes {
		s := &from.stripes[i]
		for j := range wanted.In(s.tags) {
			if line := &s.lines[j]; wanted.Has(line.tenant) {
				to.add(line.tenant, &line.Usage)
			}
		}
	}
	return from.ledger.CopyTo(to.ledger, wanted)
}

func (x *excerpt) totalsOf(window event.Time) *totals {
	if x.open[window] == nil {
		x.open[window] = newTotals(x.room.NewLedger())
	}
	return x.open[window]
}

// bill bills one slice, and changes nothing that the real Book has.
func (x *excerpt) bill(of *fold.Excerpt) error {
	slice, err := of.Slice(x.sliceBytes)
	if err != nil {
		return err
	}
	return x.billRound(x.newRehearsal(slice, x.partyFor(slice)))
}

func (x *excerpt) newRehearsal(slice *fold.Slice, p party) *round {
	p.within = x.wanted
	r := x.newRound(slice, x.totalsOf(slice.Start.Window(x.Window)), p)
	r.rehearsal = true
	return r
}

// finishBefore gives the rows of the windows that start before a time.
func (x *excerpt) finishBefore(end event.Time, visit func(window event.Time, row *Line) error) error {
	for _, window := range slices.Sorted(maps.Keys(x.open)) {
		if window >= end {
			break
		}
		bill, err := x.finish(x.open[window], window, new(finishedBill))
		if err != nil {
			return err
		}
		delete(x.open, window)
		for i := range bill.Lines {
			if err := visit(window, &bill.Lines[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

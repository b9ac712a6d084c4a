package billing

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
)

// Preview bills open windows from the events folded so far, and changes nothing. It works a few
// shards at a time, so that a slice never waits long.
type Preview struct {
	book   *Book
	slices []*fold.Slice
	rounds []*round      // in step with slices, from the first Step on
	next   int           // shard
	ahead  fold.Progress // the Book's, at the first Step
}

// Draft is the bill of an open window so far.
type Draft struct {
	Start event.Time
	Lines []Line
}

// Preview begins to bill the slices that fold.Folder.Peek has copied. It may overlap with the Book's other methods.
func (b *Book) Preview(peeked []*fold.Slice) *Preview { return &Preview{book: b, slices: peeked} }

// Step does some of the work, and the last step returns the bills. It counts as a method of the
// Book, which must have taken the slices before the Preview's. If it takes another, or closes one early, between steps,
// the Preview ends with ok false.
func (p *Preview) Step() (drafts []Draft, done, ok bool, err error) {
	const shardsPerStep = 16
	b := p.book
	if len(p.slices) == 0 || b.AsOf > p.slices[0].Start {
		return nil, true, false, nil
	}
	if p.rounds == nil {
		p.begin()
	}
	if !p.ahead.Equal(b.Ahead) {
		return nil, true, false, nil
	}
	twins := make([]*state.Shard, shardsPerStep)
	_ = b.pool.Do(len(twins), int(b.Bytes())/ident.Shards*shardsPerStep, func(_, i int) error {
		twins[i] = b.store.Shards[p.next+i].Clone()
		return nil
	})
	for _, r := range p.rounds {
		if err := b.billShards(r, p.next, twins); err != nil {
			return nil, true, false, err
		}
	}
	if p.next += shardsPerStep; p.next < ident.Shards {
		return nil, false, true, nil
	}
	drafts, err = p.finish()
	return drafts, true, err == nil, err
}

func (p *Preview) begin() {
	p.ahead = p.book.Ahead
	to := p.book.totals.clone()
	for i, slice := range p.slices {
		if i > 0 && slice.Start%p.book.Length == 0 {
			to = newTotals(p.book.room.NewLedger())
		}
		r := p.book.newRound(slice, to, p.book.partyFor(slice))
		r.rehearsal, r.former = true, p.book.former(p.book.AsOf)
		if i > 0 {
			r.named = p.rounds[0].named
		}
		p.rounds = append(p.rounds, r)
	}
}

func (p *Preview) finish() (drafts []Draft, err error) {
	b, unnamed := p.book, p.book.store.Unnamed.Clone()
	for i, r := range p.rounds {
		if i > 0 {
			r.named = make([]bool, len(unnamed.Sandboxes))
		}
		if err := b.billUnnamed(r, unnamed); err != nil {
			return nil, err
		}
		if err := r.addMeters(b); err != nil {
			return nil, err
		}
		if i == len(p.rounds)-1 || p.rounds[i+1].totals != r.totals {
			bill, err := b.finish(r.totals, r.window)
			if err != nil {
				return nil, err
			}
			drafts = append(drafts, Draft{Start: r.window, Lines: bill.Lines})
		}
	}
	return drafts, nil
}

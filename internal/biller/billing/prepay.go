package billing

import (
	"cmp"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rates"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
)

// Most sandboxes only run on. Charging each of them in each slice would make a window's last slice as costly as
// its longest. So a running sandbox is prepaid: it is charged up to the window's end at once, and its sizes are added
// to its tenant's rates. Each later window is paid from the rates, in its first slice. When anything but a renew
// happens to the sandbox, or its lease runs out, the rest of the window is taken back and the rules bill it as usual.
//
// Checkpoints and previews take the unelapsed time back first, so prepayment shows nowhere outside the Book.

// ratesShare is the part of the memory beyond which no more sandboxes are prepaid.
const ratesShare = 12

// prepay charges a running sandbox, which has been billed for the slice, for the rest of the window.
func (w *worker) prepay(sb *state.Sandbox) {
	if !w.prepays || w.book.AllContested || w.rehearsal || w.shard.Unnamed || sb.Settled <= w.End || w.book.Truncated && !sb.Claimed {
		return
	}
	if sb.Prepaid = rates.Fits(&sb.Terms) && w.book.rates.Bytes() <= w.book.MaxBytes/ratesShare; sb.Prepaid {
		w.rateClerk.Add(&w.book.rates, rates.Of(sb.Tenant, &sb.Terms, 1))
		w.chargeTerms(sb, w.window+w.book.Length-w.End)
	}
}

// endPrepayment takes back what a sandbox has been charged from the slice's start on, if it is prepaid.
func (w *worker) endPrepayment(sb *state.Sandbox) {
	if sb.Prepaid {
		sb.Prepaid = false
		w.rateClerk.Add(&w.book.rates, rates.Of(sb.Tenant, &sb.Terms, -1))
		w.chargeTerms(sb, w.Start-(w.window+w.book.Length))
	}
}

// payThrough brings to a time what some totals have charged for a party's rates. The party has been billed up to billed.
func (b *Book) payThrough(t *totals, p party, billed, through event.Time) error {
	const nanosPerByte = 4
	micros := through - max(t.paidThrough, billed)
	t.paidThrough = through
	if micros == 0 || b.rates.Bytes() == 0 {
		return nil
	}
	unpaid := &cmp.Or(b.underway, new(round)).unpaid
	for stripe := range unpaid {
		unpaid[stripe] = true
	}
	return b.workOpenly(&round{window: t.window, totals: t, party: p}, stripes, nanosPerByte*int(b.rates.Bytes()), func(w *worker, stripe int) error {
		w.chargeRates(&b.rates, stripe, nil, micros)
		unpaid[stripe] = false
		return nil
	})
}

// chargeRates charges a stretch of time to those of a stripe's tenants that are wanted and in the round's party.
func (w *worker) chargeRates(table *rates.Table, stripe int, wanted *tags.Wanted, micros event.Time) {
	for rate := range table.InStripe(stripe, wanted) {
		if !w.bills(rate.Tenant) {
			continue
		}
		var usage Usage
		usage.Running.AddProduct(int64(rate.Sandboxes), int64(micros))
		for d, size := range rate.Size {
			usage.Sized[d].AddProduct(size, int64(micros))
		}
		w.line(rate.Tenant).add(&usage)
		w.addToLine(account{w.window, rate.Tenant}, rate.Sets, &usage)
	}
}

// unfinished returns the tenants whose window is the one in the Book's own totals.
func (b *Book) unfinished() party {
	return b.partyOf(b.Ahead, func(through event.Time) bool { return through <= b.AsOf })
}

// unpayCopy takes out of an excerpt what some tenants have prepaid in the real Book.
func (x *excerpt) unpayCopy(b *Book, wanted *tags.Wanted) error {
	unpay := func(t *totals, p party, billed event.Time, unpaid [stripes]bool) error {
		if t.paidThrough <= billed {
			return nil
		}
		return x.work(&round{window: t.window, totals: x.totalsOf(t.window), party: p}, stripes, 0, func(w *worker, stripe int) error {
			if !unpaid[stripe] {
				w.chargeRates(&b.rates, stripe, wanted, billed-t.paidThrough)
			}
			return nil
		})
	}
	others := b.unfinished()
	if r := b.underway; r != nil {
		if err := unpay(r.totals, r.party, r.Start, r.unpaid); err != nil || r.totals == b.totals {
			return err
		}
		others = others.without(r.party)
	}
	return unpay(b.totals, others, b.AsOf, [stripes]bool{})
}

// endAllPrepayments follows a round in which sandboxes went to scratch files, which do not record who is prepaid.
func (b *Book) endAllPrepayments(r *round) error {
	underway := b.underway
	b.underway = nil // which keeps previews out
	defer func() { b.underway = underway }()
	if err := b.payThrough(r.totals, r.party, r.End, r.End); err != nil {
		return err
	}
	if r.totals != b.totals {
		if err := b.payThrough(b.totals, b.unfinished().without(r.party), b.AsOf, b.AsOf); err != nil {
			return err
		}
	}
	b.rates.Clear()
	b.store.ClearPrepaid()
	return nil
}

package stripe

import (
	"context"
	"errors"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/quantity"
)

// uncovered returns the part of a credit that would take its invoice's total below 0. Stripe bills
// such a total as 0, so the customer would lose that part. If it is the whole credit, the error is a *hold.
func (r *Receiver) uncovered(ctx context.Context, e *outbox.Event) (rest quantity.Quantity, err error) {
	if e.Value.Sign() > 0 || e.Tried != 0 {
		return rest, nil
	}
	cover, err := r.cover(ctx, e)
	if err != nil {
		return rest, err
	}
	if cover.Sign() <= 0 {
		e.Carried = true
		return rest, holdf(heldCredit, time.Minute, "Stripe would bill the period's negative total as 0, so the credit waits for more usage")
	}
	if left := cover.Plus(e.Value); left.Sign() < 0 {
		return left, nil
	}
	return rest, nil
}

// cover returns the least that the invoice for an event's time can have of its meter.
func (r *Receiver) cover(ctx context.Context, e *outbox.Event) (cover quantity.Quantity, err error) {
	subscription, err := r.calendar.subscription(ctx, e, time.Unix(e.Time, 0))
	if err != nil {
		return cover, err
	}
	if subscription == nil {
		return cover, awaitSubscription(e)
	}
	period := periodOf(subscription, time.Unix(e.Time, 0))
	from, lossEnd := later(period.Start, subscription.Began), r.lossEnd()
	if minute := nextMinute(from); minute.Before(lossEnd) { // only Stripe knows what a lost state put on this invoice
		if wait := time.Until(lossEnd.Add(summaryLag)); wait > 0 {
			e.Carried = true
			return cover, holdf(heldCredit, wait+time.Second, "the credit waits until Stripe's total has all that a lost state sent")
		}
		summary, err := r.account.Summary(ctx, e.MeterID, e.Customer, minute, lossEnd)
		if err != nil {
			return cover, err
		}
		cover = quantity.OfSummary(summary)
	}
	events, err := r.outbox.Events(ctx, e.Lane, e.MeterID, later(from, lossEnd), period.End)
	for _, other := range events {
		if other.Sent || other.Tried != 0 && other.Value.Sign() < 0 {
			cover = cover.Plus(other.Value)
		}
	}
	return cover, err
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// splitOff takes the uncovered part out of a credit, and saves that part as an event of its own.
func (r *Receiver) splitOff(tx *outbox.Tx, e *outbox.Event, rest quantity.Quantity) error {
	if rest.Sign() == 0 {
		return nil
	}
	piece := *e
	piece.Identifier = r.identifier(e.Identifier, e.Value.String()) // a credit that fails to go can be split again
	// What is still held keeps the finding and its id, which a person may be about to settle.
	piece.Alias, e.Alias, e.Listed = e.Key(), piece.Identifier, ""
	piece.Value, piece.Carried = rest, true
	e.Value = e.Value.Plus(rest.Negated())
	return errors.Join(tx.Add(&piece), tx.FixMeter(e.EventName, e.WindowEnd))
}

package stripe

import (
	"context"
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
	subscription, err := r.calendar.subscription(ctx, e.Customer, e.MeterID)
	if err != nil {
		return rest, err
	}
	period := periodOf(subscription, time.Unix(e.Time, 0))
	events, err := r.outbox.Events(ctx, e.Lane, e.MeterID, period.Start, period.End)
	if err != nil {
		return rest, err
	}
	var cover quantity.Quantity // the least that the invoice can have
	for _, other := range events {
		if other.Sent || other.Tried != 0 && other.Value.Sign() < 0 {
			cover = cover.Plus(other.Value)
		}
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

// splitOff takes the uncovered part out of a credit, and saves that part as an event of its own.
func (r *Receiver) splitOff(tx *outbox.Tx, e *outbox.Event, rest quantity.Quantity) error {
	if rest.Sign() == 0 {
		return nil
	}
	later := *e
	later.Identifier = r.identifier(e.Identifier, e.Value.String()) // a credit that fails to go can be split again
	later.Value, later.Carried = rest, true
	e.Value = e.Value.Plus(rest.Negated())
	return tx.Add(later)
}

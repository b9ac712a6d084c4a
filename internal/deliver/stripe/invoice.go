package stripe

import (
	"context"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
)

const (
	manyCustomers = 25                 // about a second's worth of calls for one customer each
	oldestEvent   = 35*day - time.Hour // Stripe drops an event that is dated more than 35 days ago
	// An event is sent within decisionLife of being found safe to send, or not at all. With the
	// clock's allowed error, that is within margin, by which the event must precede its invoice.
	decisionLife = 3 * time.Minute
	margin       = 5 * time.Minute
)

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339) }

// surelyInTime reports whether an event's invoice is still open even if its period ended as early as it can have.
func (r *Receiver) surelyInTime(e *outbox.Event) bool {
	ended := r.calendar.renewals.earliestEnd(customerMeter{e.Customer, e.MeterID}, time.Unix(e.Time, 0))
	return time.Since(ended) < r.mapping.Grace-margin
}

// readCalendarAhead lists the renewed subscriptions, if many customers have events that may be late.
func (r *Receiver) readCalendarAhead(ctx context.Context, events []outbox.Event) error {
	customers, oldest := map[string]bool{}, time.Now().Unix()
	for i := range events {
		if e := &events[i]; !r.surelyInTime(e) && !r.calendar.knows(e.Customer, e.MeterID) {
			customers[e.Customer], oldest = true, min(oldest, e.Time)
		}
	}
	if len(customers) < manyCustomers {
		return nil
	}
	return r.calendar.readRenewals(ctx, time.Unix(oldest, 0), len(customers))
}

// lateness says why no invoice would have an event if it were sent now, or returns "".
func (r *Receiver) lateness(ctx context.Context, e *outbox.Event) (string, error) {
	at := time.Unix(e.Time, 0)
	if time.Since(at) > oldestEvent {
		return "Stripe takes no event that is over 35 days old", nil
	}
	if r.surelyInTime(e) {
		return "", nil
	}
	subscription, err := r.calendar.subscription(ctx, e.Customer, e.MeterID)
	if err != nil {
		return "", err
	}
	final := periodOf(subscription, at).End.Add(r.mapping.Grace)
	switch {
	case subscription.Ended:
		return "the customer's subscription has ended", nil
	case at.Before(subscription.Began):
		return fmt.Sprintf("the customer's subscription began only at %s", stamp(subscription.Began)), nil
	case time.Until(final) < margin:
		return fmt.Sprintf("its invoice is final from %s", stamp(final)), nil
	}
	return "", nil
}

// moveToOpenInvoice dates a late event now, or returns a *hold. Stripe's summaries must lack the event.
func (r *Receiver) moveToOpenInvoice(ctx context.Context, e *outbox.Event, late string) error {
	if triedWithin(*e, identifierLife) {
		return holdf(unconfirmed, 10*time.Minute, "a call got no answer, and now %s", late)
	}
	e.Tried = 0 // a day after the last call, the summaries prove that the call had no effect
	if !r.mapping.NextInvoice && !e.Carried {
		return holdf(tooLate, day, "%s", late)
	}
	if err := r.checkNeverMoved(ctx, e); err != nil {
		return err
	}
	subscription, err := r.calendar.subscription(ctx, e.Customer, e.MeterID)
	if err != nil {
		return err
	}
	if subscription.Ended {
		return holdf(tooLate, day, "the customer's subscription has ended")
	}
	r.options.Log.Info("an event is moved to the open invoice", "identifier", e.Identifier, "tenant", e.Tenant, "value", e.Value.String(), "reason", late)
	e.Time = time.Now().Unix()
	return nil
}

package stripe

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/account"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
)

const (
	oldestEvent = 35*day - time.Hour // Stripe drops an event that is dated more than 35 days ago
	// An event is sent within decisionLife of being found safe to send, or not at all. With the
	// clock's allowed error, that is within margin, by which the event must precede its invoice.
	decisionLife = 3 * time.Minute
	margin       = 5 * time.Minute
)

const unsubscribed = "the customer has no subscription with a price for this meter"

func awaitSubscription(e *outbox.Event) error {
	return holdf(noSubscription, min(max(time.Since(time.Unix(e.Time, 0)), time.Minute), time.Hour), unsubscribed)
}

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339) }

// lateness says why no invoice would have an event if it were sent now, or returns "".
// It returns a *hold for an untried event whose customer has no subscription to the meter, or if the key may not read the invoice.
func (r *Receiver) lateness(ctx context.Context, e *outbox.Event) (string, error) {
	at := time.Unix(e.Time, 0)
	if time.Since(at) > oldestEvent {
		return "Stripe takes no event that is over 35 days old", nil
	}
	subscription, err := r.calendar.subscription(ctx, e, at)
	switch {
	case err != nil:
		return "", err
	case subscription == nil && e.Tried != 0:
		return unsubscribed, nil
	case subscription == nil:
		return "", awaitSubscription(e)
	}
	final := r.finalAt(subscription, at)
	switch {
	case subscription.Ended:
		return "the customer's subscription has ended", nil
	case at.Before(subscription.Began):
		return fmt.Sprintf("the customer's subscription to this meter began only at %s", stamp(subscription.Began)), nil
	case subscription.Trial.Has(at) && e.Carried:
		return "this is for a time that was not free", nil
	case subscription.Trial.Has(at): // it is free, so it needs no invoice
	case time.Until(final) < margin:
		return fmt.Sprintf("its invoice is final from %s", stamp(final)), nil
	case at.Before(subscription.Anchor) && subscription.Anchor.Equal(subscription.Current.Start):
		// The time before may be a short first period, or a pause, or a period that a new anchor cut off. Only the invoice shows which.
		switch open, err := r.account.DraftPeriod(ctx, subscription.LatestInvoice); {
		case account.IsForbidden(err):
			return "", holdf(noPermission, time.Minute, "let the key read invoices before %s, or this will be too late for its invoice: %v", stamp(final.Add(-margin)), err)
		case err != nil || !open.Has(at):
			return fmt.Sprintf("the customer's periods begin anew at %s, and there is no draft invoice for the time before", stamp(subscription.Anchor)), err
		}
	}
	return "", nil
}

// finalAt returns when the quantities on the invoice for a time become final. If a price has
// changed within the period, Stripe may leave out what it is sent in the grace period.
func (r *Receiver) finalAt(s *account.Subscription, at time.Time) time.Time {
	period := periodOf(s, at)
	if s.Repriced.After(period.Start) && s.Repriced.Before(period.End) {
		return period.End
	}
	return period.End.Add(r.mapping.Grace)
}

var errFree = errors.New("the event is of a free trial, and needs no invoice")

// moveToOpenInvoice dates a late event now, or returns a *hold or errFree. Stripe's summaries must lack the event.
func (r *Receiver) moveToOpenInvoice(ctx context.Context, e *outbox.Event, late string) error {
	if triedWithin(*e, identifierLife) {
		return holdf(unconfirmed, 10*time.Minute, "a call got no answer, and now %s", late)
	}
	e.Tried = 0 // a day after the last call, the summaries prove that the call had no effect
	all, err := r.calendar.subscriptions(ctx, needOf(e))
	if err != nil {
		return err
	}
	at := time.Unix(e.Time, 0)
	switch _, mayBeFree := trialIn(all, e.MeterID, account.Period{Start: at, End: at.Add(time.Second)}); {
	case e.Carried:
	case isFree(all, e.MeterID, at):
		return errFree
	case mayBeFree:
		return holdf(tooLate, day, "%s, and the customer had a free trial that may cover this usage", late)
	case mayHideTrial(all, e.MeterID, at) && !r.mapping.AsListed[e.Key()]:
		return errEarlierTrial
	case !r.mapping.NextInvoice:
		return holdf(tooLate, day, "%s", late)
	}
	switch subscription, err := r.calendar.subscription(ctx, e, time.Now()); {
	case err != nil:
		return err
	case subscription == nil:
		return awaitSubscription(e)
	case subscription.Ended:
		return holdf(tooLate, day, "the customer's subscription has ended")
	case subscription.Began.After(time.Now()), time.Until(r.finalAt(subscription, time.Now())) < margin:
		return holdf(tooLate, time.Minute, "%s", late)
	case subscription.Trial.Has(time.Now()):
		return holdf(tooLate, time.Hour, "%s, and it waits until the customer's free trial has ended", late)
	}
	if err := r.checkNeverMoved(ctx, e); err != nil {
		return err
	}
	r.options.Log.Info("an event is moved to the open invoice", "identifier", e.Identifier, "tenant", e.Tenant, "value", e.Value.String(), "reason", late)
	e.Time = time.Now().Unix()
	return nil
}

// checkKey lists a key that may not read invoices, since an event that needs the right can wait only for the grace period.
func (r *Receiver) checkKey(ctx context.Context) error {
	if time.Since(r.keyChecked) < time.Hour {
		return nil
	}
	err := r.account.TryInvoices(ctx)
	r.keyChecked = time.Now()
	finding := state.Finding{Kind: noPermission, Key: "invoices"}
	switch {
	case err == nil:
		return r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.Unlist(finding.Kind, finding.Key) })
	case account.IsForbidden(err):
		finding.Detail = fmt.Sprintf("let the key read invoices, or the last usage of a short first period will be held: %v", err)
		return r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.List(finding) })
	}
	return ctx.Err() // any other failure says nothing about the key
}

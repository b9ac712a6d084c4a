package stripe

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/account"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/quantity"
)

// Stripe's summaries have events that no invoice has, by rules of which invoice.go knows only some.
// So each period's final invoices are compared with what was sent for that period.

// longestDraft is how long after its period's end an invoice may still be a draft. Stripe can add 72 hours to a grace period of 72.
const longestDraft = 7 * day

// planInvoiceChecks has the invoices for a day's events compared, once they are final.
func (r *Receiver) planInvoiceChecks(tx *outbox.Tx, day outbox.Check, sent []outbox.Event, subscriptions []account.Subscription) error {
	planned := map[outbox.Check]bool{}
	for _, e := range sent {
		at := time.Unix(e.Time, 0)
		for _, s := range subscriptions {
			if !covers(s, e) || s.Trial.Has(at) {
				continue
			}
			period := periodOf(&s, at)
			if period.Start.IsZero() || period.End.Equal(s.Anchor) && at.Before(s.Current.Start) { // only its invoice shows where it began
				period.Start = time.Unix(day.Start, 0)
			}
			if s.Ended && s.EndedAt.Before(period.End) {
				period.End = s.EndedAt
			}
			check := day
			check.Start, check.PeriodEnd = period.Start.Unix(), period.End.Unix()
			if planned[check] {
				continue
			}
			planned[check] = true
			if err := tx.PlanCheck(check, period.End.Add(r.mapping.Grace+summaryLag)); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkInvoices ends the check of a period, or lists what is wrong with its invoices.
func (r *Receiver) checkInvoices(ctx context.Context, check outbox.Check) error {
	period := account.Period{Start: time.Unix(check.Start, 0), End: time.Unix(check.PeriodEnd, 0)}
	problem, draft, err := r.invoiceProblem(ctx, check, &period)
	overdue := time.Since(time.Unix(check.PeriodEnd, 0)) > longestDraft
	switch {
	case (draft || account.IsServerError(err)) && !overdue:
		return r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.PlanCheck(check, time.Now().Add(time.Hour)) })
	case account.IsRejection(err), account.IsForbidden(err), account.IsServerError(err):
		problem = "the invoices cannot be compared with what was sent: " + err.Error()
	case err != nil:
		return err
	}
	finding := state.Finding{
		Kind: invoiceDiffers, Key: fmt.Sprintf("invoice/%s/%s/%d/%d", check.Customer, check.MeterID, check.Start, check.PeriodEnd),
		Window: event.TimeOf(period.Start), Tenant: check.Tenant, Detail: fmt.Sprintf("%s for %s: %s", check.EventName, check.Customer, problem),
	}
	return r.outbox.Update(ctx, func(tx *outbox.Tx) error {
		if problem == "" || r.mapping.Settled[finding.Key] {
			return tx.EndCheck(check, finding)
		}
		exact := check
		exact.Start, exact.PeriodEnd = period.Start.Unix(), period.End.Unix()
		if exact != check { // several checks may have guessed at one period, whose difference must have one id
			return errors.Join(tx.EndCheck(check, finding), tx.PlanCheck(exact, time.Now()))
		}
		return tx.RepeatCheck(check, finding, time.Now().Add(day))
	})
}

// invoiceProblem says how a period's invoices differ from what was sent, or returns "". It reports whether any of them is a draft,
// and gives the period the bounds that they show.
func (r *Receiver) invoiceProblem(ctx context.Context, check outbox.Check, period *account.Period) (problem string, draft bool, err error) {
	subscriptions, err := r.calendar.subscriptions(ctx, need{customer: check.Customer, after: check.PeriodEnd})
	if err != nil {
		return "", false, err
	}
	subscriptions = slices.DeleteFunc(slices.Clone(subscriptions), func(s account.Subscription) bool { return s.MeterID != check.MeterID })
	isFree := func(at time.Time) bool { return isFree(subscriptions, check.MeterID, at) }
	if end, ended := endOfOwners(subscriptions, *period); ended {
		period.End = earlier(period.End, end)
	}
	for _, s := range subscriptions {
		if s.Anchor.After(period.Start) && s.Anchor.Before(period.End) { // the periods began anew, and the next has its own check
			period.End = s.Anchor
		}
	}
	lines, err := r.account.Lines(ctx, check.Customer, check.MeterID, period.Start)
	if err != nil {
		return "", false, err
	}
	lines = slices.DeleteFunc(lines, func(l account.Line) bool {
		isOfTrial := slices.ContainsFunc(subscriptions, func(s account.Subscription) bool { return s.Trial == l.Period })
		return !l.Period.Overlaps(*period) || isFree(l.Period.Start) || isOfTrial
	})
	var invoiced, step float64
	var invoices []string
	for _, line := range lines {
		invoiced, step, draft = invoiced+line.Quantity, max(step, line.Step), draft || line.Draft
		invoices = append(invoices, line.Invoice)
		period.End = later(period.End, line.Period.End)
		if line.Period.Start.Before(period.Start) {
			period.Start = line.Period.Start
		}
	}
	sent, err := r.sentIn(ctx, check, *period, isFree)
	if err != nil {
		return "", false, err
	}
	exact, _ := strconv.ParseFloat(sent.String(), 64)
	if sent.Matches(invoiced) || math.Abs(exact-invoiced*step) < step*float64(len(lines)) {
		return "", draft, nil
	}
	return fmt.Sprintf("%v was sent for the time from %s until %s, and the invoices %v have %s. That includes any mismatch of those days",
		sent, stamp(period.Start), stamp(period.End), slices.Compact(invoices), decimal(invoiced)), draft, nil
}

// endOfOwners looks at each subscription that may have a period as one of its own. If all have ended, it returns when the last did.
func endOfOwners(subscriptions []account.Subscription, p account.Period) (end time.Time, ended bool) {
	for _, s := range subscriptions {
		owns := s.Current.Start.Equal(p.Start) || s.Current.End.Equal(p.End) || s.Previous.End.Equal(p.End)
		switch {
		case owns && !s.Ended:
			return end, false
		case owns && s.EndedAt.After(p.Start) && s.Pays(s.MeterID, s.EndedAt.Add(-time.Second)):
			end, ended = later(end, s.EndedAt), true
		}
	}
	return end, ended
}

// sentIn adds up what was sent for a period. Only Stripe's summary knows of the time before the state's own records.
func (r *Receiver) sentIn(ctx context.Context, check outbox.Check, period account.Period, isFree func(time.Time) bool) (sent quantity.Quantity, err error) {
	known, err := r.outbox.Beginning(ctx, period.End)
	if err != nil {
		return sent, err
	}
	known = later(known, r.lossEnd())
	if from := nextMinute(period.Start); from.Before(known) && from.Before(period.End) {
		summary, err := r.account.Summary(ctx, check.MeterID, check.Customer, from, earlier(known, nextMinute(period.End)))
		if err != nil {
			return sent, err
		}
		sent = quantity.OfSummary(summary)
	}
	events, err := r.outbox.Events(ctx, check.Lane, check.MeterID, later(period.Start, known), period.End)
	return sent.Plus(outbox.SentTotal(slices.DeleteFunc(events, func(e outbox.Event) bool { return isFree(time.Unix(e.Time, 0)) }))), err
}

package stripe

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/account"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/mapping"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
)

const (
	checksAtOnce = 50      // two seconds' worth of summaries, for which a new page may wait
	reportLife   = 2 * day // by then, the check of each day has named the customers concerned
)

func decimal(summary float64) string { return strconv.FormatFloat(summary, 'f', -1, 64) }

// checkTime returns when Stripe's summary should have the whole day of an event that was just sent.
// Stripe allots an account only so many reads, so each lane is checked once a day.
func checkTime(e *outbox.Event) time.Time {
	dayEnd := time.Unix(e.Time, 0).Truncate(day).Add(day)
	return time.Unix(max(dayEnd.Unix(), time.Now().Unix()), 0).Add(summaryLag)
}

// checkSent compares some days of sent events with Stripe's summaries, and some periods with its invoices.
func (r *Receiver) checkSent(ctx context.Context) error {
	checks, err := r.outbox.DueChecks(ctx, time.Now(), checksAtOnce)
	if err != nil {
		return err
	}
	return inParallel(r.account.Concurrency(), checks, func(check outbox.Check) error {
		if check.PeriodEnd != 0 {
			return r.checkInvoices(ctx, check)
		}
		return r.checkDay(ctx, check)
	})
}

// inParallel calls do for each item, and returns the first error.
func inParallel[T any](limit int, items []T, do func(T) error) error {
	var group errgroup.Group
	group.SetLimit(limit)
	for _, item := range items {
		group.Go(func() error { return do(item) })
	}
	return group.Wait()
}

// mismatchPrefix precedes the date in the id of a mismatch.
func mismatchPrefix(customer, meterID string) string { return customer + "/" + meterID + "/" }

// checkDay ends a check, or lists what is wrong with its day.
func (r *Receiver) checkDay(ctx context.Context, check outbox.Check) error {
	midnight := time.Unix(check.Start, 0).UTC()
	date := midnight.Format(time.DateOnly)
	checked := account.Period{Start: later(midnight, r.lossEnd()), End: midnight.Add(day)} // recover.go compares what precedes a loss
	events, err := r.outbox.Events(ctx, check.Lane, check.MeterID, checked.Start, checked.End)
	if err != nil {
		return err
	}
	events = slices.DeleteFunc(events, func(e outbox.Event) bool { return !e.Sent })
	var subscriptions []account.Subscription
	problem, allDropped := "", false
	if len(events) > 0 {
		subscriptions, err = r.calendar.subscriptions(ctx, needOf(&events[len(events)-1]))
	}
	if len(events) > 0 && err == nil {
		problem, allDropped, err = r.dayProblem(ctx, check, checked, events, subscriptions)
	}
	switch {
	case account.IsRejection(err), account.IsForbidden(err):
		problem, allDropped = err.Error(), account.IsUnknownCustomer(err)
	case account.IsServerError(err) && time.Since(checked.End) < day: // it must not hold up other customers
		return r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.PlanCheck(check, time.Now().Add(10*time.Minute)) })
	case account.IsServerError(err):
		problem = err.Error()
	case err != nil:
		return err
	}
	finding := state.Finding{
		Kind: mismatch, Key: mismatchPrefix(check.Customer, check.MeterID) + date,
		Window: event.TimeOf(midnight), Tenant: check.Tenant,
		Detail: fmt.Sprintf("%v of %s was sent for %s on %s; %s", outbox.SentTotal(events), check.EventName, check.Customer, date, problem),
	}
	return r.outbox.Update(ctx, func(tx *outbox.Tx) error {
		switch {
		case problem == "", r.mapping.Settled[finding.Key]:
			if err := r.planInvoiceChecks(tx, check, events, subscriptions); err != nil {
				return err
			}
		case allDropped && r.allRemapped(events):
			if err := r.requeue(tx, events); err != nil {
				return err
			}
		default:
			return tx.RepeatCheck(check, finding, time.Now().Add(6*time.Hour))
		}
		return tx.EndCheck(check, finding)
	})
}

// dayProblem says why Stripe will not invoice exactly a day's sent events, or returns "".
func (r *Receiver) dayProblem(
	ctx context.Context, check outbox.Check, checked account.Period, sent []outbox.Event, subscriptions []account.Subscription,
) (problem string, allDropped bool, err error) {
	summary, err := r.account.Summary(ctx, check.MeterID, check.Customer, checked.Start, checked.End)
	if err != nil {
		return "", false, err
	}
	if !outbox.SentTotal(sent).Matches(summary) {
		return "Stripe's summary has " + decimal(summary), summary == 0, nil
	}
	outside := slices.DeleteFunc(slices.Clone(sent), func(e outbox.Event) bool {
		return slices.ContainsFunc(subscriptions, func(s account.Subscription) bool { return covers(s, e) })
	})
	if len(outside) > 0 {
		problem = fmt.Sprintf("no subscription covers %v of that", outbox.SentTotal(outside))
	}
	return problem, false, nil
}

// covers reports whether a subscription was running from a sent event's time until the event was sent.
func covers(s account.Subscription, e outbox.Event) bool {
	endedFirst := s.Ended && s.EndedAt.Unix() <= max(e.Time, e.Tried)
	return s.MeterID == e.MeterID && s.Began.Unix() <= e.Time && !endedFirst
}

// allRemapped reports whether the mapping now gives each event another customer, as after a
// mistyped id is corrected, and Stripe has had a day to count the events.
func (r *Receiver) allRemapped(events []outbox.Event) bool {
	return !slices.ContainsFunc(events, func(e outbox.Event) bool {
		customer := r.mapping.Customers[e.Tenant]
		return customer == "" || customer == e.Customer || triedWithin(e, identifierLife)
	})
}

// requeue replaces events that Stripe dropped. Stripe may remember their identifiers for longer than it promises.
func (r *Receiver) requeue(tx *outbox.Tx, events []outbox.Event) error {
	for _, e := range events {
		if err := tx.Remove(&e); err != nil {
			return err
		}
		e.Identifier = r.identifier(e.Identifier, e.Customer)
		if err := tx.Add(&e); err != nil {
			return err
		}
	}
	return nil
}

// readReports lists the errors that Stripe has reported after accepting events. It asks every minute
// for a while after sending, and otherwise every hour.
func (r *Receiver) readReports(ctx context.Context) error {
	interval := time.Hour
	if time.Since(time.Unix(r.lastSent.Load(), 0)) < 5*time.Minute {
		interval = time.Minute
	}
	if time.Since(r.reportsRead) < interval {
		return nil
	}
	reports, err := r.account.Reports(ctx, time.Now().Add(-reportLife))
	details := r.describe(reports)
	switch {
	case account.IsForbidden(err), account.IsRejection(err): // sending can go on without the reports
		details["unreadable"] = err.Error()
	case err != nil:
		return err
	}
	r.reportsRead = time.Now()
	return r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.Relist(errorReport, details) })
}

// describe sums up, by Stripe's error code, the reports that may concern this delivery.
func (r *Receiver) describe(reports []account.Report) map[string]string {
	mapped := map[string]bool{}
	for name, meter := range r.meters {
		mapped[meter.ID] = slices.ContainsFunc(r.mapping.Meters, func(m mapping.Meter) bool { return m.EventName == name })
	}
	isOurs := func(s account.Sample) bool { return strings.HasPrefix(s.Request, r.mapping.Prefix+"-") }
	counts, details := map[string]int64{}, map[string]string{}
	for _, report := range slices.Backward(reports) {
		example := ""
		if i := slices.IndexFunc(report.Samples, isOurs); i >= 0 {
			example = fmt.Sprintf(", such as %s: %s", report.Samples[i].Request, report.Samples[i].Message)
		} else if !mapped[report.MeterID] {
			continue
		}
		counts[report.Code] += report.Count
		details[report.Code] = fmt.Sprintf("in the last two days Stripe has accepted and then dropped %d events%s", counts[report.Code], example)
	}
	return details
}

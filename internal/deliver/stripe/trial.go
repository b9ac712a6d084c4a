package stripe

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/state"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/account"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/mapping"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
)

// A window that overlaps a free trial is free, whichever row has its usage.

// trialWindowLife is how long the window in which a trial begins or ends stays listed.
const trialWindowLife = 7 * day

// trialCase says how a free trial bears on an amount.
type trialCase int

const (
	noTrial      trialCase = iota
	inTrial                // it is for the row's own window, which is free: its event is dated in the trial
	adjustsTrial           // it adjusts a free window, and makes no event
	paidInTrial            // it adjusts a paid window, in a row whose own is free: its event waits for the trial's end
)

// subscriptionsRead is a customer's subscriptions, or the reason why Stripe would not give them.
type subscriptionsRead struct {
	all []account.Subscription
	err error
}

// readTrials gives each row that has billed usage its customer's subscriptions.
func (r *Receiver) readTrials(ctx context.Context, conversions []conversion) error {
	if r.options.DryRun != nil {
		return nil
	}
	byCustomer := map[string][]*conversion{}
	var needs []need
	for i := range conversions {
		c := &conversions[i]
		billed := func(a amount) bool {
			meters, _ := r.metersFor(a)
			return len(meters) > 0
		}
		if c.customer != "" && slices.ContainsFunc(c.amounts, billed) {
			byCustomer[c.customer] = append(byCustomer[c.customer], c)
			needs = append(needs, need{customer: c.customer, after: c.record.WindowEnd})
		}
	}
	if err := r.calendar.readAhead(ctx, needs); err != nil {
		return err
	}
	var failures atomic.Int32
	return inParallel(r.account.Concurrency(), slices.Collect(maps.Values(byCustomer)), func(ofCustomer []*conversion) error {
		var read subscriptionsRead
		for _, c := range ofCustomer {
			if read.err == nil && failures.Load() >= outageLanes {
				read.err = errors.New("the subscriptions cannot be read while Stripe is failing")
			}
			if read.err == nil {
				read.all, read.err = r.calendar.subscriptions(ctx, need{customer: c.customer, after: c.record.WindowEnd})
				if account.IsServerError(read.err) {
					failures.Add(1)
				} else if read.err != nil && !account.IsRejection(read.err) {
					return read.err
				}
			}
			c.reading = read
		}
		return nil
	})
}

// trialCaseOf refuses the row, and reports false, for an adjustment of which it cannot be known yet whether it is free.
func (r *Receiver) trialCaseOf(c *conversion, a amount, meter *mapping.Meter) (trial trialCase, known bool) {
	meterID, own := r.meters[meter.EventName].ID, account.Period{Start: c.row.Start.Std(), End: c.row.End.Std()}
	_, ownFree := trialIn(c.reading.all, meterID, own)
	_, free := trialIn(c.reading.all, meterID, account.Period{Start: a.start, End: a.start.Add(own.End.Sub(own.Start))})
	subscribed := slices.ContainsFunc(c.reading.all, func(s account.Subscription) bool { return s.MeterID == meterID })
	switch {
	case free && !a.adjusts():
		return inTrial, true
	case !a.adjusts(), r.options.DryRun != nil:
	case c.reading.err != nil:
		c.refuse(rejected, c.reading.err.Error())
		return noTrial, false
	case !subscribed:
		c.refuse(noSubscription, fmt.Sprintf("an adjustment of %s for %s: %s", meter.EventName, c.customer, unsubscribed))
		return noTrial, false
	case free:
		return adjustsTrial, true
	case ownFree:
		return paidInTrial, true
	}
	return noTrial, true
}

// trialIn returns a free trial that overlaps a period, even that of a subscription which has since ended or paused.
// A subscription that lacks the meter may be for another product, so its trial counts only if none with the meter ran at that time.
func trialIn(all []account.Subscription, meterID string, p account.Period) (trial account.Period, found bool) {
	subscribed := slices.ContainsFunc(all, func(s account.Subscription) bool { return s.Covers(meterID, p.End.Add(-time.Second)) })
	for _, s := range all {
		if s.Trial.Overlaps(p) && (s.MeterID == meterID || !subscribed) {
			return s.Trial, true
		}
	}
	return trial, false
}

// mayHideTrial reports whether a time precedes a subscription's latest trial, and so may be in one that Stripe no longer shows.
func mayHideTrial(all []account.Subscription, meterID string, at time.Time) bool {
	return slices.ContainsFunc(all, func(s account.Subscription) bool { return s.MeterID == meterID && s.BeforeTrial.Has(at) })
}

// errEarlierTrial holds an event of such a time that would go on a later invoice.
var errEarlierTrial = holdf(earlierTrial, day, "this is for a time before the subscription's latest free trial, and Stripe shows no earlier one. "+
	"If that time was free, settle this. If it was not, and the value is right, put its id under `send_as_listed`")

// dateInTrial keeps the whole of an event free if a trial begins or ends within its window, and lists that window.
func (r *Receiver) dateInTrial(ctx context.Context, e *outbox.Event) error {
	window := account.Period{Start: e.WindowStart.Std(), End: time.Unix(e.WindowEnd, 0)}
	if e.Tried != 0 || e.Carried || !window.Has(time.Unix(e.Time, 0)) || time.Since(window.End) > oldestEvent {
		return nil
	}
	all, err := r.calendar.subscriptions(ctx, needOf(e))
	trial, found := trialIn(all, e.MeterID, window)
	if err != nil || !found || trial.Has(window.Start) && !trial.End.Before(window.End) {
		return err
	}
	e.Time = min(e.Time, trial.End.Unix()-1)
	finding := state.Finding{
		Kind: trialWindow, Key: e.Tenant + "/" + stamp(window.Start), Window: e.WindowStart, Tenant: e.Tenant,
		Detail: fmt.Sprintf("the free trial of %s begins or ends within this window, so all of the window is free; there is nothing to settle", e.Customer),
	}
	return r.outbox.Update(ctx, func(tx *outbox.Tx) error { return tx.List(finding) })
}

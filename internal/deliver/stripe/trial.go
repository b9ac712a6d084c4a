package stripe

import (
	"cmp"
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

// A window that overlaps a free trial is free, whichever row has its usage. But a meter counts by customer,
// so a trial makes nothing free while another subscription pays for the meter.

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

// trialCaseOf refuses the row, and reports false, for an amount of which it cannot be known yet whether it is free.
func (r *Receiver) trialCaseOf(c *conversion, a amount, meter *mapping.Meter) (trial trialCase, known bool) {
	meterID, own := r.meters[meter.EventName].ID, account.Period{Start: c.row.Start.Std(), End: c.row.End.Std()}
	_, ownFree := trialIn(c.reading.all, meterID, own)
	_, free := trialIn(c.reading.all, meterID, account.Period{Start: a.start, End: a.start.Add(own.End.Sub(own.Start))})
	subscribed := slices.ContainsFunc(c.reading.all, func(s account.Subscription) bool { return s.MeterID == meterID })
	switch {
	case free && !a.adjusts() && subscribed:
		return inTrial, true
	case !free && !a.adjusts(), r.options.DryRun != nil:
	case c.reading.err != nil:
		c.refuse(rejected, c.reading.err.Error())
		return noTrial, false
	case !subscribed:
		c.refuse(noSubscription, fmt.Sprintf("%s for %s: %s", meter.EventName, c.customer, unsubscribed))
		return noTrial, false
	case free:
		return adjustsTrial, true
	case ownFree:
		return paidInTrial, true
	}
	return noTrial, true
}

// anyOf reports whether a method of account.Subscription is true of any of a customer's.
func anyOf(all []account.Subscription, is func(account.Subscription, string, time.Time) bool, meterID string, at time.Time) bool {
	return slices.ContainsFunc(all, func(s account.Subscription) bool { return is(s, meterID, at) })
}

// isFree reports whether an event of some time is in a trial of its meter, and on no invoice that is paid.
func isFree(all []account.Subscription, meterID string, at time.Time) bool {
	onTrial := slices.ContainsFunc(all, func(s account.Subscription) bool { return s.MeterID == meterID && s.Trial.Has(at) })
	return onTrial && !anyOf(all, account.Subscription.Pays, meterID, at)
}

// trialIn returns a trial that makes a window free, even that of a subscription which has since ended or paused. The window's events
// are dated in the last second that it shares with the trial. A subscription that lacks the meter may be for another product,
// so its trial counts only if none with the meter ran at the window's end.
func trialIn(all []account.Subscription, meterID string, window account.Period) (trial account.Period, found bool) {
	subscribed := anyOf(all, account.Subscription.Ran, meterID, window.End.Add(-time.Second))
	for _, s := range all {
		dated := earlier(window.End, s.Trial.End).Add(-time.Second)
		if s.Trial.Overlaps(window) && (s.MeterID == meterID && isFree(all, meterID, dated) || s.MeterID != meterID && !subscribed) {
			return s.Trial, true
		}
	}
	return trial, false
}

// mayHideTrial reports whether a time that trialIn takes for paid may have been free. Stripe shows only a subscription's
// latest trial, and only its present prices.
func mayHideTrial(all []account.Subscription, meterID string, at time.Time) bool {
	doubtful := func(s account.Subscription) bool {
		return cmp.Or(s.MeterID, s.IdleMeterID) == meterID && (s.BeforeTrial.Has(at) || s.Trial.Has(at))
	}
	return slices.ContainsFunc(all, doubtful) && !anyOf(all, account.Subscription.SurelyPays, meterID, at)
}

// mayBeFreeIn reports whether a trial may have made a meter's usage free at any time in a period.
func mayBeFreeIn(all []account.Subscription, meterID string, p account.Period) bool {
	return slices.ContainsFunc(all, func(s account.Subscription) bool {
		first, last := later(p.Start, s.Trial.Start), earlier(p.End, s.Trial.End).Add(-time.Second)
		paysThroughout := func(other account.Subscription) bool {
			return other.SurelyPays(meterID, first) && other.SurelyPays(meterID, last)
		}
		return (s.Idle || s.MeterID == meterID) && s.Trial.Overlaps(p) && !slices.ContainsFunc(all, paysThroughout)
	})
}

// errEarlierTrial holds an event of a time that mayHideTrial doubts, if it would go on a later invoice.
var errEarlierTrial = holdf(earlierTrial, day, "Stripe does not show whether this time was free: it precedes the subscription's latest free trial, "+
	"or is in a trial beside a subscription whose price has changed since. "+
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

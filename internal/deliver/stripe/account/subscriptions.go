package account

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/stripe/stripe-go/v85"
)

// Period is the time that one invoice covers. It excludes its end.
type Period struct{ Start, End time.Time }

// Has reports whether a time is in the period.
func (p Period) Has(at time.Time) bool { return !at.Before(p.Start) && at.Before(p.End) }

// Overlaps reports whether two periods share any time.
func (p Period) Overlaps(other Period) bool {
	return p.Start.Before(other.End) && p.End.After(other.Start)
}

// Subscription says when a customer is invoiced for one meter. It stands for one item of a subscription of Stripe's.
// A subscription that makes no invoices, or has no metered item, is Idle and has only its Trial and IdleMeterID.
type Subscription struct {
	Idle              bool
	MeterID           string
	IdleMeterID       string    // of one of an Idle subscription's prices
	Started           time.Time // the subscription's start. Stripe does not show whether it had the meter from then until Began.
	Began             time.Time // of the item's present price; earlier usage that is sent now is on no invoice
	Repriced          time.Time // when any metered price of the subscription last began, if that was after the subscription did
	Ended             bool
	EndedAt           time.Time // if Ended
	Previous, Current Period
	Anchor            time.Time // from which periods are counted; resuming after a pause sets it anew
	Trial             Period    // whose usage is free
	BeforeTrial       Period    // the time for which it ran before that; Stripe does not show whether this had a trial too
	LatestInvoice     string    // an id, or ""
}

// Ran reports whether the subscription was running at a time, and now has a price for a meter.
func (s Subscription) Ran(meterID string, at time.Time) bool {
	return !s.Idle && s.MeterID == meterID && !at.Before(s.Started) && (!s.Ended || at.Before(s.EndedAt))
}

// Pays reports whether the subscription ran at a time, and was not in its trial.
func (s Subscription) Pays(meterID string, at time.Time) bool {
	return s.Ran(meterID, at) && !s.Trial.Has(at)
}

// SurelyPays is Pays for a time at which the subscription had its present price, and can have had no other trial.
func (s Subscription) SurelyPays(meterID string, at time.Time) bool {
	return s.Pays(meterID, at) && !at.Before(s.Began) && !s.BeforeTrial.Has(at)
}

// Subscriptions returns one customer's subscriptions to meters, under the customer's id.
func (a *Account) Subscriptions(ctx context.Context, customer string) (map[string][]Subscription, error) {
	all, _, _, err := a.listSubscriptions(ctx, &stripe.SubscriptionListParams{Customer: &customer}, math.MaxInt32)
	return all, err
}

// AllSubscriptions returns every customer's subscriptions to meters, and the number of pages that they fill. It gives up after so many pages.
func (a *Account) AllSubscriptions(ctx context.Context, most int) (byCustomer map[string][]Subscription, pages int, complete bool, err error) {
	return a.listSubscriptions(ctx, &stripe.SubscriptionListParams{}, most)
}

func (a *Account) listSubscriptions(ctx context.Context, params *stripe.SubscriptionListParams, most int) (all map[string][]Subscription, pages int, complete bool, err error) {
	params.Status, params.Limit = new("all"), new(pageSize)
	all = map[string][]Subscription{}
	count := int64(0)
	for s, err := range a.client.V1Subscriptions.List(ctx, params).All(ctx) {
		if err == nil {
			err = a.completeItems(ctx, s)
		}
		if err != nil {
			return nil, pages, false, a.explain("listing subscriptions", err)
		}
		if pages = int(count/pageSize) + 1; pages > most {
			return nil, most, false, nil
		}
		if count++; s.Customer != nil {
			all[s.Customer.ID] = append(all[s.Customer.ID], a.byMeter(s)...)
		}
	}
	return all, pages, true, nil
}

// completeItems reads all of a subscription's items, if Stripe gave only the first.
func (a *Account) completeItems(ctx context.Context, s *stripe.Subscription) error {
	if s.Items == nil || !s.Items.HasMore {
		return nil
	}
	params := &stripe.SubscriptionItemListParams{Subscription: &s.ID}
	params.Limit, s.Items.Data = new(pageSize), nil
	for item, err := range a.client.V1SubscriptionItems.List(ctx, params).All(ctx) {
		if err != nil {
			return err
		}
		s.Items.Data = append(s.Items.Data, item)
	}
	return nil
}

// uninvoiced are the statuses in which a subscription makes no invoices. An incomplete one expires unless its first payment comes.
var uninvoiced = []stripe.SubscriptionStatus{
	stripe.SubscriptionStatusPaused, stripe.SubscriptionStatusIncomplete, stripe.SubscriptionStatusIncompleteExpired,
}

func (a *Account) byMeter(s *stripe.Subscription) (all []Subscription) {
	trial := Period{utc(s.TrialStart), utc(s.TrialEnd)}
	if s.EndedAt != 0 && s.EndedAt < s.TrialEnd {
		trial.End = utc(s.EndedAt)
	}
	var idle []Subscription
	if s.TrialEnd != 0 {
		idle = []Subscription{{Idle: true, Trial: trial}}
	}
	if s.Items == nil {
		return idle
	}
	var latestInvoice string
	if s.LatestInvoice != nil {
		latestInvoice = s.LatestInvoice.ID
	}
	var beforeTrial Period
	if s.TrialStart > s.Created+madeTogether {
		beforeTrial = Period{utc(s.Created), trial.Start}
	}
	var repriced time.Time
	for _, item := range s.Items.Data {
		if item.Price == nil || item.Price.Recurring == nil || item.Price.Recurring.Meter == "" {
			continue
		}
		if slices.Contains(uninvoiced, s.Status) {
			if idle != nil {
				all = append(all, Subscription{Idle: true, IdleMeterID: item.Price.Recurring.Meter, Trial: trial})
			}
			continue
		}
		a.prices.Store(item.Price.ID, item.Price)
		if priced := began(s, item); priced.Unix() > s.StartDate && priced.After(repriced) {
			repriced = priced
		}
		start := utc(item.CurrentPeriodStart)
		all = append(all, Subscription{
			MeterID: item.Price.Recurring.Meter, Started: utc(s.StartDate),
			Began: began(s, item), Ended: s.EndedAt != 0, EndedAt: utc(s.EndedAt),
			Previous: Period{periodBefore(start, utc(s.BillingCycleAnchor), item.Price.Recurring), start},
			Anchor:   utc(s.BillingCycleAnchor),
			Current:  Period{start, utc(item.CurrentPeriodEnd)},
			Trial:    trial, BeforeTrial: beforeTrial, LatestInvoice: latestInvoice,
		})
	}
	if all == nil {
		return idle
	}
	for i := range all {
		all[i].Repriced = repriced
	}
	return all
}

// madeTogether is how many seconds may lie between the times of things that one call made.
const madeTogether = 5

// began returns the time from which an item's usage is invoiced. An item that was added later has only the usage from then on.
// One that was made with its subscription goes by the subscription's start, which may be backdated.
func began(s *stripe.Subscription, item *stripe.SubscriptionItem) time.Time {
	added := max(item.Created, item.Price.Created) // an item keeps its time when it gets a new price
	if added <= s.Created+madeTogether {
		return utc(s.StartDate)
	}
	return utc(max(s.StartDate, added))
}

func utc(seconds int64) time.Time { return time.Unix(seconds, 0).UTC() }

// periodBefore returns the start of the period that ends at end.
func periodBefore(end, anchor time.Time, every *stripe.PriceRecurring) time.Time {
	count := int(every.IntervalCount)
	switch every.Interval {
	case stripe.PriceRecurringIntervalDay:
		return end.AddDate(0, 0, -count)
	case stripe.PriceRecurringIntervalWeek:
		return end.AddDate(0, 0, -7*count)
	case stripe.PriceRecurringIntervalYear:
		count *= 12
	}
	// A period starts on the anchor's day of the month, or on the last day of a shorter month.
	first := end.AddDate(0, 0, 1-end.Day()).AddDate(0, -count, 0)
	lastDay := first.AddDate(0, 1, -1).Day()
	return first.AddDate(0, 0, min(anchor.Day(), lastDay)-1)
}

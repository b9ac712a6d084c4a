package account

import (
	"context"
	"math"
	"time"

	"github.com/stripe/stripe-go/v85"
)

// Period is the time that one invoice covers. It excludes its end.
type Period struct{ Start, End time.Time }

// Subscription says when a customer is invoiced for one meter.
type Subscription struct {
	Customer, MeterID string
	Began             time.Time
	Ended             bool
	EndedAt           time.Time // if Ended
	Previous, Current Period
}

// Subscriptions returns a customer's subscriptions to meters.
func (a *Account) Subscriptions(ctx context.Context, customer string) ([]Subscription, error) {
	all, _, err := a.listSubscriptions(ctx, &stripe.SubscriptionListParams{Customer: &customer}, math.MaxInt32)
	return all, err
}

// Renewed returns every customer's subscriptions whose current period began after a time. It gives up after so many calls.
func (a *Account) Renewed(ctx context.Context, after time.Time, calls int) (renewed []Subscription, complete bool, err error) {
	params := &stripe.SubscriptionListParams{CurrentPeriodStartRange: &stripe.RangeQueryParams{GreaterThan: after.Unix()}}
	return a.listSubscriptions(ctx, params, calls)
}

func (a *Account) listSubscriptions(ctx context.Context, params *stripe.SubscriptionListParams, calls int) (all []Subscription, complete bool, err error) {
	params.Status, params.Limit = new("all"), new(pageSize)
	left := int64(calls) * pageSize
	for s, err := range a.client.V1Subscriptions.List(ctx, params).All(ctx) {
		if err != nil {
			return nil, false, a.explain("listing subscriptions", err)
		}
		all = append(all, byMeter(s)...)
		if left--; left == 0 {
			return all, false, nil
		}
	}
	return all, true, nil
}

func byMeter(s *stripe.Subscription) (all []Subscription) {
	if s.Items == nil || s.Customer == nil {
		return nil
	}
	for _, item := range s.Items.Data {
		if item.Price == nil || item.Price.Recurring == nil || item.Price.Recurring.Meter == "" {
			continue
		}
		start := utc(item.CurrentPeriodStart)
		all = append(all, Subscription{
			Customer: s.Customer.ID, MeterID: item.Price.Recurring.Meter,
			Began: utc(s.StartDate), Ended: s.EndedAt != 0, EndedAt: utc(s.EndedAt),
			Previous: Period{periodBefore(start, utc(s.BillingCycleAnchor), item.Price.Recurring), start},
			Current:  Period{start, utc(item.CurrentPeriodEnd)},
		})
	}
	return all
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

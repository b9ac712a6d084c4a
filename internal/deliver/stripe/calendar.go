package stripe

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/account"
)

const calendarLife = time.Hour // how long subscriptions that were read are relied on

// calendar knows the periods of the customers' invoices. Its methods may be called from several goroutines.
type calendar struct {
	account  *account.Account
	renewals renewals

	mu         sync.Mutex
	byCustomer map[string][]account.Subscription
	expires    time.Time
}

func (c *calendar) known(customer string) ([]account.Subscription, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Now().After(c.expires) {
		c.byCustomer, c.expires = map[string][]account.Subscription{}, time.Now().Add(calendarLife)
	}
	subscriptions, read := c.byCustomer[customer]
	return subscriptions, read
}

// customerMeter is a customer and a meter's id.
type customerMeter [2]string

// renewals is a listing of all the subscriptions that began a period in a range of times.
type renewals struct {
	from, to time.Time
	renewed  map[customerMeter]account.Subscription
}

// readRenewals lists the subscriptions that have begun a period since a time, in at most so many calls.
// A backlog of a few hours spans the end of few customers' periods, so this spares a call for each customer.
// No other method may be running.
func (c *calendar) readRenewals(ctx context.Context, since time.Time, calls int) error {
	listing := renewals{from: since, to: time.Now(), renewed: map[customerMeter]account.Subscription{}}
	renewed, complete, err := c.account.Renewed(ctx, since, calls)
	if err != nil && !account.IsRejection(err) {
		return err
	}
	for _, s := range renewed {
		listing.renewed[customerMeter{s.Customer, s.MeterID}] = s
	}
	if complete {
		c.renewals = listing
	}
	return nil
}

// earliestEnd returns the earliest time at which the period that has `at` in it can end, as far as the listing shows.
func (r renewals) earliestEnd(of customerMeter, at time.Time) time.Time {
	if _, renewed := r.renewed[of]; renewed || at.Before(r.from) || at.After(r.to) {
		return at
	}
	return r.to
}

// running returns a subscription that the listing has, unless it has ended or the listing is old.
func (r renewals) running(of customerMeter) (account.Subscription, bool) {
	s, listed := r.renewed[of]
	return s, listed && !s.Ended && time.Since(r.to) < calendarLife
}

// knows reports whether `subscription` would need no call.
func (c *calendar) knows(customer, meterID string) bool {
	_, listed := c.renewals.running(customerMeter{customer, meterID})
	_, read := c.known(customer)
	return listed || read
}

// subscriptions returns all of a customer's subscriptions to meters.
func (c *calendar) subscriptions(ctx context.Context, customer string) ([]account.Subscription, error) {
	if all, known := c.known(customer); known {
		return all, nil
	}
	all, err := c.account.Subscriptions(ctx, customer)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byCustomer[customer] = all
	return all, nil
}

// subscription returns a customer's subscription to a meter, and prefers one that has not ended.
// A customer with none is taken to be invoiced by calendar months in UTC.
func (c *calendar) subscription(ctx context.Context, customer, meterID string) (account.Subscription, error) {
	if s, listed := c.renewals.running(customerMeter{customer, meterID}); listed {
		return s, nil
	}
	all, err := c.subscriptions(ctx, customer)
	if err != nil {
		return account.Subscription{}, err
	}
	for _, ended := range []bool{false, true} {
		if i := slices.IndexFunc(all, func(s account.Subscription) bool { return s.MeterID == meterID && s.Ended == ended }); i >= 0 {
			return all[i], nil
		}
	}
	now := time.Now().UTC()
	month := time.Date(now.Year(), now.Month(), 1, 0, 0, 0, 0, time.UTC)
	return account.Subscription{
		Previous: account.Period{Start: month.AddDate(0, -1, 0), End: month},
		Current:  account.Period{Start: month, End: month.AddDate(0, 1, 0)},
	}, nil
}

// periodOf returns the period of the invoice for a time. Times before the previous period, or after the current one, each count as one period.
func periodOf(s account.Subscription, at time.Time) account.Period {
	switch {
	case !at.Before(s.Current.End):
		return account.Period{Start: s.Current.End, End: at.AddDate(1, 0, 0)}
	case !at.Before(s.Current.Start):
		return s.Current
	case !at.Before(s.Previous.Start):
		return s.Previous
	}
	return account.Period{End: s.Previous.Start}
}

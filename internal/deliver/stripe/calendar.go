package stripe

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/account"
)

const (
	calendarLife = time.Hour // how long subscriptions that were read are relied on
	manyUnknown  = 100       // with more customers to read, one listing of all subscriptions is tried
)

// calendar knows the periods of the customers' invoices. Its methods may be called from several goroutines.
type calendar struct {
	account *account.Account

	mu         sync.Mutex
	byCustomer map[string][]account.Subscription
	complete   bool // byCustomer has every customer with a subscription
	expires    time.Time
}

func (c *calendar) known(customer string) ([]account.Subscription, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Now().After(c.expires) {
		c.byCustomer, c.complete, c.expires = map[string][]account.Subscription{}, false, time.Now().Add(calendarLife)
	}
	subscriptions, read := c.byCustomer[customer]
	return subscriptions, read || c.complete
}

// readAhead lists every subscription, a hundred to a call, if many of the customers are not known.
func (c *calendar) readAhead(ctx context.Context, customers map[string]bool) error {
	unknown := 0
	for customer := range customers {
		if _, known := c.known(customer); !known {
			unknown++
		}
	}
	if unknown <= manyUnknown {
		return nil
	}
	all, err := c.account.Subscriptions(ctx, "")
	if err != nil && !account.IsRejection(err) {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byCustomer, c.complete, c.expires = map[string][]account.Subscription{}, err == nil, time.Now().Add(calendarLife)
	for _, s := range all {
		c.byCustomer[s.Customer] = append(c.byCustomer[s.Customer], s)
	}
	return nil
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

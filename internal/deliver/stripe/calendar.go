package stripe

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/account"
	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
)

const (
	readingLife        = time.Minute // for which subscriptions are relied on, unless reading them took long
	longestReadingLife = time.Hour
)

// calendar knows the periods of the customers' invoices. Its methods may be called from several goroutines.
type calendar struct {
	account *account.Account

	mu         sync.Mutex
	began      time.Time // the present batch of events
	everyone   reading
	byCustomer map[string]reading
	calls      int // that a listing of everyone is expected to take
}

// reading is subscriptions, by customer, as Stripe had them at some time.
type reading struct {
	subscriptions map[string][]account.Subscription
	at, expires   time.Time
}

// serves reports whether a reading is recent enough for an event. One from before the end of
// the event's window would miss a subscription that ended or changed within the window.
func (c *calendar) serves(r reading, e *outbox.Event) bool {
	needsNoNews := e.Sent || e.Listed == heldCredit // the usage that covers a credit brings a new reading
	current := r.at.Unix() >= e.WindowEnd && (needsNoNews || r.expires.After(c.began))
	return (current || !r.at.Before(c.began)) && time.Since(r.at) < longestReadingLife
}

func (c *calendar) known(e *outbox.Event) ([]account.Subscription, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	latest, own := c.byCustomer[e.Customer]
	if !own {
		latest = c.everyone
	}
	return latest.subscriptions[e.Customer], c.serves(latest, e)
}

// readAhead begins a batch. It lists everyone's subscriptions, if that takes fewer calls than asking for
// each customer's. No other method may be running.
func (c *calendar) readAhead(ctx context.Context, events []outbox.Event) error {
	c.began = time.Now()
	wanted := map[string]bool{}
	for i := range events {
		if _, known := c.known(&events[i]); !known {
			wanted[events[i].Customer] = true
		}
	}
	if len(wanted) <= max(c.calls, 1) {
		return nil
	}
	all, calls, complete, err := c.account.AllSubscriptions(ctx, len(wanted))
	if err != nil && !account.IsRejection(err) && !account.IsServerError(err) { // either may be the fault of one customer
		return err
	}
	if !complete {
		c.calls = max(c.calls, 2*calls)
		return nil
	}
	c.calls, c.byCustomer = calls, map[string]reading{}
	c.everyone = reading{all, c.began, time.Now().Add(readingLife + 10*time.Since(c.began))}
	return nil
}

// subscriptions returns all the subscriptions to meters that an event's customer has.
func (c *calendar) subscriptions(ctx context.Context, e *outbox.Event) ([]account.Subscription, error) {
	if all, known := c.known(e); known {
		return all, nil
	}
	at := time.Now()
	own, err := c.account.Subscriptions(ctx, e.Customer)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byCustomer[e.Customer] = reading{own, at, time.Now().Add(readingLife)}
	return own[e.Customer], nil
}

// subscription returns the subscription to an event's meter, or nil. Of several, it prefers one that is running, and then the oldest.
func (c *calendar) subscription(ctx context.Context, e *outbox.Event) (best *account.Subscription, err error) {
	all, err := c.subscriptions(ctx, e)
	for i, s := range all {
		if !s.Idle && s.MeterID == e.MeterID && (best == nil || best.Ended || !s.Ended && s.Began.Before(best.Began)) {
			best = &all[i]
		}
	}
	return best, err
}

// inTrial reports whether an event is dated in a free trial, even that of a subscription which has since ended or paused.
// An idle subscription may be for another product, so its trial counts only if no subscription to the meter ran at that time.
func (c *calendar) inTrial(ctx context.Context, e *outbox.Event) (bool, error) {
	all, err := c.subscriptions(ctx, e)
	second := account.Period{Start: time.Unix(e.Time, 0), End: time.Unix(e.Time+1, 0)}
	subscribed := slices.ContainsFunc(all, func(s account.Subscription) bool { return s.Covers(e.MeterID, second.Start) })
	return slices.ContainsFunc(all, func(s account.Subscription) bool {
		return s.FreeDuring(e.MeterID, second) && (!s.Idle || !subscribed)
	}), err
}

// periodOf returns the period of the invoice for a time. Times before the previous period, or after the current one, each count as one period.
func periodOf(s *account.Subscription, at time.Time) account.Period {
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

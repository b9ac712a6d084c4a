package stripe

import (
	"context"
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

// need is a customer whose subscriptions are wanted.
type need struct {
	customer string
	after    int64 // the end of a window: an earlier reading would miss a subscription that ended or changed within it
	news     bool  // a reading must also be from the last minute or so
}

func needOf(e *outbox.Event) need {
	return need{e.Customer, e.WindowEnd, !e.Sent && e.Listed != heldCredit} // the usage that covers a credit brings a new reading
}

// serves reports whether a reading is recent enough.
func (c *calendar) serves(r reading, n need) bool {
	current := r.at.Unix() >= n.after && (!n.news || r.expires.After(c.began))
	return (current || !r.at.Before(c.began)) && time.Since(r.at) < longestReadingLife
}

func (c *calendar) known(n need) ([]account.Subscription, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	latest, own := c.byCustomer[n.customer]
	if !own {
		latest = c.everyone
	}
	all := latest.subscriptions[n.customer]
	// A listing of everyone leaves out the customers who are on a test clock, which only a sandbox has.
	return all, c.serves(latest, n) && (own || all != nil || !c.account.IsSandbox())
}

// readAhead begins a batch. It lists everyone's subscriptions, if that takes fewer calls than asking for
// each customer's. No other method may be running.
func (c *calendar) readAhead(ctx context.Context, needs []need) error {
	c.began = time.Now()
	wanted := map[string]bool{}
	for _, n := range needs {
		if _, known := c.known(n); !known && !c.serves(c.everyone, n) {
			wanted[n.customer] = true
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

// subscriptions returns all the subscriptions to meters that a customer has.
func (c *calendar) subscriptions(ctx context.Context, n need) ([]account.Subscription, error) {
	if all, known := c.known(n); known {
		return all, nil
	}
	at := time.Now()
	own, err := c.account.Subscriptions(ctx, n.customer)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byCustomer[n.customer] = reading{own, at, time.Now().Add(readingLife)}
	return own[n.customer], nil
}

// subscription returns the subscription to an event's meter whose invoice is for some time, or nil.
// Of several, it prefers one that pays for that time, then one that is running, and then the oldest.
func (c *calendar) subscription(ctx context.Context, e *outbox.Event, at time.Time) (best *account.Subscription, err error) {
	all, err := c.subscriptions(ctx, needOf(e))
	isBetter := func(s *account.Subscription) bool {
		switch pays := s.SurelyPays(e.MeterID, at); {
		case pays != best.SurelyPays(e.MeterID, at):
			return pays
		case best.Ended:
			return true
		}
		return !s.Ended && s.Began.Before(best.Began)
	}
	for i := range all {
		if s := &all[i]; !s.Idle && s.MeterID == e.MeterID && (best == nil || isBetter(s)) {
			best = s
		}
	}
	return best, err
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

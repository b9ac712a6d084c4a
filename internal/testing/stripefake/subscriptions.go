package stripefake

import (
	"cmp"
	"net/http"
	"slices"
	"time"
)

// Customer has one monthly subscription to every meter.
type Customer struct {
	ID    string
	Began time.Time // on one of a month's first 28 days; each period starts a whole number of months later
	Ended time.Time // zero while the subscription runs
	// Added has, by event name, when a meter's price was added to the running subscription. Earlier usage is on no invoice.
	Added map[string]time.Time
	// Swapped is like Added, for a price that was put on an item which the subscription already had.
	Swapped       map[string]time.Time
	OldPrices     bool          // those prices were made long before they were put on their items
	Status        string        // if it is incomplete or incomplete_expired, in which the subscription makes no invoices
	TestClock     bool          // only a listing for this customer has the subscription
	Unsubscribed  bool          // the customer's subscription has no metered price
	PausedFor     time.Duration // until Began, the subscription existed and made no invoices
	ShortFirst    time.Duration // until Began, the subscription had a first period of this length
	TrialFor      time.Duration // until Began, usage was free
	BeforeTrial   time.Duration // the subscription ran for this long before that trial, perhaps with another
	Paused        bool          // the subscription makes no invoices now
	Earlier       *Customer     // describes another subscription of the customer's, which is only listed
	Invoiced      bool          // for such a one: its invoices are listed too
	NoLastInvoice bool          // none is listed for the period in which it ended
	Unreadable    bool          // each read that concerns the customer gets a server error
}

// AddCustomer creates a customer, or replaces the one with the same id.
func (f *Fake) AddCustomer(c Customer) {
	c.Began = c.Began.UTC()
	f.locked(func() {
		if f.customers[c.ID] == nil {
			f.customers[c.ID] = &c
			f.inOrder = append(f.inOrder, &c)
		}
		*f.customers[c.ID] = c
	})
}

// period returns the start of the customer's period that has a time in it.
func (c *Customer) period(at time.Time) time.Time {
	at = at.UTC()
	start := c.Began.AddDate(at.Year()-c.Began.Year(), int(at.Month()-c.Began.Month()), 0)
	if start.After(at) {
		return start.AddDate(0, -1, 0)
	}
	return start
}

func (c *Customer) hasEnded() bool { return !c.Ended.IsZero() && c.Ended.Before(time.Now()) }

func (c *Customer) currentPeriod() time.Time {
	if c.hasEnded() {
		return c.period(c.Ended)
	}
	return c.period(time.Now())
}

func (f *Fake) listSubscriptions(r *http.Request) reply {
	f.counts.SubscriptionLists++
	customers := f.inOrder
	if id := r.Form.Get("customer"); id != "" {
		if f.customers[id] == nil {
			return noSuchCustomer(id)
		}
		customers = []*Customer{f.customers[id]}
	}
	if slices.ContainsFunc(customers, func(c *Customer) bool { return c.Unreadable }) {
		return serverError
	}
	var subscriptions []*Customer
	for _, c := range customers {
		for ; c != nil; c = c.Earlier {
			if !c.TestClock || r.Form.Has("customer") {
				subscriptions = append(subscriptions, c)
			}
		}
	}
	return page(r, subscriptions, f.subscriptionID, f.describeSubscription)
}

func (f *Fake) subscriptionID(c *Customer) string {
	prefix := "sub_"
	for later := f.customers[c.ID]; later != nil && later != c; later = later.Earlier {
		prefix += "earlier_"
	}
	return prefix + c.ID
}

func (f *Fake) describeSubscription(c *Customer) object {
	created := c.Began.Add(-c.PausedFor - c.ShortFirst - c.TrialFor - c.BeforeTrial).Unix()
	subscription := object{"object": "subscription", "customer": c.ID, "created": created, "start_date": created, "billing_cycle_anchor": c.Began.Unix()}
	subscription["status"] = cmp.Or(c.Status, "active")
	if c.Paused || c.PausedFor > 0 && c.Began.After(time.Now()) {
		subscription["status"] = "paused"
	}
	if c.TrialFor > 0 {
		subscription["trial_start"], subscription["trial_end"] = created+int64(c.BeforeTrial.Seconds()), c.Began.Unix()
	}
	subscription["latest_invoice"] = "in_" + c.ID
	start := c.currentPeriod()
	if c.hasEnded() {
		subscription["ended_at"] = c.Ended.Unix()
	}
	var items []object
	for _, m := range f.meters {
		if c.Unsubscribed {
			break
		}
		price := m.price()
		if swapped, ok := c.Swapped[m.EventName]; ok && !c.OldPrices {
			price["created"] = swapped.Unix()
		}
		items = append(items, object{
			"created":              max(created, c.Added[m.EventName].Unix()),
			"current_period_start": start.Unix(), "current_period_end": start.AddDate(0, 1, 0).Unix(),
			"price": price,
		})
	}
	subscription["items"] = object{"object": "list", "data": items}
	return subscription
}

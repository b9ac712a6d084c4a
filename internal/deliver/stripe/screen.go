package stripe

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/outbox"
)

// An event can wait for days. Meanwhile its tenant may get another customer or become free, and a person may settle it.

// screen returns the events that are still to be sent, with the present customers and meters of those that Stripe cannot have.
func (r *Receiver) screen(tx *outbox.Tx, events []outbox.Event) (left []outbox.Event, err error) {
	lossEnd := r.lossEnd()
	for _, e := range events {
		earlier := e.Customer
		if e.Tried == 0 {
			r.readdress(&e)
		}
		// A summary cannot show an event that shares its minute with a lost state's.
		inLostMinute := e.Time < lossEnd.Unix() && time.Since(lossEnd) > summaryLag && !triedWithin(e, summaryLag)
		settled := r.mapping.Settled[e.Key()]
		inDoubt := e.WindowEnd <= r.lostBefore.Load() || inLostMinute
		// One that Stripe may have stays until a summary shows that, since later totals are compared with what was sent.
		dropped := settled && (inDoubt || e.Tried == 0 || !triedWithin(e, oldestEvent))
		if dropped {
			r.options.Log.Info("a settled event is dropped", "id", e.Key(), "tenant", e.Tenant, "event_name", e.EventName, "value", e.Value.String())
		}
		if settled && strings.HasSuffix(e.Key(), queuedSuffix) {
			if err := tx.Remember(countedPrefix + e.Key()); err != nil {
				return nil, err
			}
		}
		switch {
		case inDoubt:
			err = errors.Join(tx.AddToDoubt(e.Lane, e.Tenant, e.Value, settled), tx.FixMeter(e.EventName, e.WindowEnd), tx.Remove(&e))
		case dropped:
			err = errors.Join(tx.FixMeter(e.EventName, e.WindowEnd), tx.Remove(&e))
		case e.Tried == 0 && r.isFreeUsage(&e):
			err = tx.Remove(&e)
		case e.Tried == 0 && e.WindowStart.Std().Before(r.mapping.From):
			err = r.setAside(tx, &e)
		case e.Customer != earlier:
			left, err = append(left, e), tx.Save(&e)
		default:
			left = append(left, e)
		}
		if err != nil {
			return nil, err
		}
	}
	return left, nil
}

func (r *Receiver) readdress(e *outbox.Event) {
	e.MeterID = r.meters[e.EventName].ID
	if meter := r.mapping.Meter(e.WindowStart.Std(), e.EventName); meter != nil {
		maps.DeleteFunc(e.Dimensions, func(name, _ string) bool { return !slices.Contains(meter.Dimensions, name) })
		if e.Carried && e.Origin == nil { // it is of no one line
			e.Dimensions = meter.Payload(e.Dimensions)
		}
	}
	if customer := r.mapping.Customers[e.Tenant]; customer != "" {
		e.Customer = customer
	}
}

// isFreeUsage reports whether an event is no credit, and its tenant is `unbilled`.
func (r *Receiver) isFreeUsage(e *outbox.Event) bool {
	customer, known := r.mapping.Customers[e.Tenant]
	return known && customer == "" && e.Value.Sign() > 0
}

// checkCustomer returns a *hold for an untried event whose tenant has no customer.
func (r *Receiver) checkCustomer(e *outbox.Event) error {
	switch customer, known := r.mapping.Customers[e.Tenant]; {
	case e.Tried != 0, customer != "":
		return nil
	case known:
		return holdf(heldCredit, day, "the tenant is now unbilled, and the credit may correct usage that was charged")
	}
	return holdf(noCustomer, day, unmappedTenant)
}

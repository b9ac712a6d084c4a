package stripefake

import (
	"fmt"
	"maps"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"time"
)

func (m Meter) price() object {
	return object{"id": "price_" + m.EventName, "object": "price", "recurring": object{"interval": "month", "interval_count": 1, "meter": m.id()}}
}

func (f *Fake) describePrice(r *http.Request) reply {
	return reply{http.StatusOK, Meter{EventName: strings.TrimPrefix(r.PathValue("id"), "price_")}.price()}
}

// describeInvoice answers with the invoice that was made when a customer's current period began.
func (f *Fake) describeInvoice(r *http.Request) reply {
	c := f.customers[strings.TrimPrefix(r.PathValue("id"), "in_")]
	if c == nil {
		return failure(http.StatusNotFound, "resource_missing", "No such invoice.")
	}
	end := c.currentPeriod()
	invoice := object{"object": "invoice", "status": "paid", "billing_reason": "subscription_update", "period_start": end.Unix(), "period_end": end.Unix()}
	if end.After(c.Began) || c.ShortFirst > 0 {
		invoice["billing_reason"], invoice["period_start"] = "subscription_cycle", max(end.AddDate(0, -1, 0).Unix(), c.Began.Add(-c.ShortFirst).Unix())
		if time.Since(end) < f.Grace {
			invoice["status"] = "draft"
		}
	}
	return reply{http.StatusOK, invoice}
}

// listInvoices answers with an invoice for each of a customer's periods that has ended. Each has a line for every meter.
func (f *Fake) listInvoices(r *http.Request) reply {
	type bill struct {
		*Customer
		start time.Time
	}
	var all []bill
	latest := f.customers[r.Form.Get("customer")]
	for c := latest; c != nil; c = c.Earlier {
		if c.Unsubscribed || c.Status != "" || c != latest && !c.Invoiced {
			continue
		}
		first := later(c.Began.Add(-c.ShortFirst), unixField(r.Form, "created[gte]").Add(-time.Second))
		for start := c.period(first); start.Before(c.periodEnd(start)) && c.periodEnd(start).Before(time.Now()); start = start.AddDate(0, 1, 0) {
			if !c.NoLastInvoice || !c.periodEnd(start).Equal(c.Ended) {
				all = append(all, bill{c, start})
			}
		}
	}
	slices.Reverse(all)
	id := func(b bill) string { return fmt.Sprint("in_", b.ID, "_", b.start.Unix()) }
	return page(r, all, id, func(b bill) object {
		c, start := b.Customer, b.start
		period := object{"start": later(start, c.Began.Add(-c.ShortFirst)).Unix(), "end": c.periodEnd(start).Unix()}
		var lines []object
		for _, m := range f.meters {
			quantity := new(big.Rat)
			if total := f.byPeriod(c, m.EventName)[start]; total != nil {
				quantity = total
			}
			lines = append(lines, object{
				"period": period, "pricing": object{"price_details": object{"price": m.price()["id"]}},
				"quantity": new(big.Int).Quo(quantity.Num(), quantity.Denom()), "quantity_decimal": quantity.FloatString(12),
			})
		}
		invoice := object{"object": "invoice", "status": "paid", "lines": object{"object": "list", "data": lines}}
		if time.Since(c.periodEnd(start)) < f.Grace {
			invoice["status"] = "draft"
		}
		return invoice
	})
}

func (c *Customer) periodEnd(start time.Time) time.Time {
	if end := start.AddDate(0, 1, 0); c.Ended.IsZero() || end.Before(c.Ended) {
		return end
	}
	return c.Ended
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// byPeriod returns a meter's quantities above 0, by the start of their periods. No invoice has an event that came after
// its own was final, or in the grace period if the meter's price began within the period. A negative total is billed as 0.
func (f *Fake) byPeriod(c *Customer, eventName string) map[time.Time]*big.Rat {
	totals := map[time.Time]*big.Rat{}
	priced := later(c.Added[eventName], c.Swapped[eventName]).Truncate(time.Second)
	for _, e := range f.events[lane{c.ID, eventName}] {
		start := c.period(e.Time)
		final := start.AddDate(0, 1, 0)
		if !priced.After(start) {
			final = final.Add(f.Grace)
		}
		afterEnd := !c.Ended.IsZero() && e.Received.After(c.Ended)
		unpriced := c.Unsubscribed || c.Status != "" || e.Time.Before(c.Began.Add(-c.ShortFirst)) || e.Time.Before(priced)
		if afterEnd || unpriced || e.Received.After(final) {
			continue
		}
		if totals[start] == nil {
			totals[start] = new(big.Rat)
		}
		totals[start].Add(totals[start], e.Value)
	}
	maps.DeleteFunc(totals, func(_ time.Time, total *big.Rat) bool { return total.Sign() <= 0 })
	return totals
}

// Invoiced returns the quantity on all of a customer's invoices for a meter, the open invoice included.
func (f *Fake) Invoiced(customer, eventName string) *big.Rat {
	f.mu.Lock()
	defer f.mu.Unlock()
	invoiced := new(big.Rat)
	for _, total := range f.byPeriod(f.customers[customer], eventName) {
		invoiced.Add(invoiced, total)
	}
	return invoiced
}

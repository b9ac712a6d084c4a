package stripefake

import (
	"cmp"
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// page answers with the part of a list that `limit` and `starting_after` ask for.
func page[T any](r *http.Request, items []T, id func(T) string, describe func(T) object) reply {
	if after := r.Form.Get("starting_after"); after != "" {
		items = items[slices.IndexFunc(items, func(item T) bool { return id(item) == after })+1:]
	}
	limit, _ := strconv.Atoi(r.Form.Get("limit"))
	limit = min(cmp.Or(limit, 10), 100, len(items))
	data := []object{}
	for _, item := range items[:limit] {
		described := describe(item)
		described["id"] = id(item)
		data = append(data, described)
	}
	return reply{http.StatusOK, object{"object": "list", "data": data, "has_more": limit < len(items)}}
}

func (f *Fake) listMeters(r *http.Request) reply {
	return page(r, f.meters, Meter.id, func(m Meter) object {
		return object{
			"object": "billing.meter", "event_name": m.EventName, "status": "active",
			"customer_mapping":    object{"type": "by_id", "event_payload_key": m.CustomerKey},
			"value_settings":      object{"event_payload_key": m.ValueKey},
			"default_aggregation": object{"formula": m.Formula},
		}
	})
}

func noSuchCustomer(id string) reply {
	missing := failure(http.StatusBadRequest, "resource_missing", "No such customer: '%s'", id)
	missing.body["error"].(object)["param"] = "customer"
	return missing
}

func (f *Fake) summarize(r *http.Request) reply {
	f.counts.Summaries++
	customer, from, to := r.Form.Get("customer"), unixField(r.Form, "start_time"), unixField(r.Form, "end_time")
	if f.customers[customer] == nil {
		return noSuchCustomer(customer)
	}
	if f.customers[customer].Unreadable {
		return serverError
	}
	if from.Unix()%60 != 0 || to.Unix()%60 != 0 || !from.Before(to) {
		return failure(http.StatusBadRequest, "", "The times must be in order, and aligned with minute boundaries.")
	}
	total := new(big.Rat)
	for _, e := range f.events[lane{customer, strings.TrimPrefix(r.PathValue("id"), "mtr_")}] {
		if !e.Time.Before(from) && e.Time.Before(to) && time.Since(e.Received) >= f.Lag {
			total.Add(total, e.Value)
		}
	}
	value, _ := total.Float64()
	summary := object{"id": "mtrusg_1", "object": "billing.meter_event_summary", "aggregated_value": value}
	return reply{http.StatusOK, object{"object": "list", "data": []object{summary}}}
}

// listReports gives one report, with one sample, for each run of events that were dropped in the same way.
func (f *Fake) listReports(*http.Request) reply {
	data := []object{}
	var reason object
	var last dropped
	for i, drop := range slices.Backward(f.dropped) {
		if time.Since(drop.Received) < f.Lag {
			continue
		}
		if drop.code == last.code && drop.meterID == last.meterID && last.Received.Sub(drop.Received) < 10*time.Second {
			reason["error_count"] = reason["error_count"].(int) + 1
			continue
		}
		sample := object{"error_message": "The event is invalid.", "request": object{"identifier": drop.Identifier}}
		reason, last = object{"code": drop.code, "error_count": 1, "sample_errors": []object{sample}}, drop
		kind := "v1.billing.meter.error_report_triggered"
		if drop.meterID == "" {
			kind = "v1.billing.meter.no_meter_found"
		}
		data = append(data, object{
			"id": fmt.Sprint("evt_", i), "object": "v2.core.event", "type": kind, "created": drop.Received.Add(f.Lag),
			"related_object": object{"id": drop.meterID}, "data": object{"reason": object{"error_types": []object{reason}}},
		})
	}
	return reply{http.StatusOK, object{"data": data}}
}

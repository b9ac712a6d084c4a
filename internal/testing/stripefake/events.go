package stripefake

import (
	"fmt"
	"math/big"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Meter is an active meter.
type Meter struct{ EventName, Formula, CustomerKey, ValueKey string }

func (m Meter) id() string { return "mtr_" + m.EventName }

// Event is a meter event that the account has counted.
type Event struct {
	Identifier     string
	Value          *big.Rat
	Dimensions     map[string]string
	Time, Received time.Time
}

// dropped is a meter event that was accepted and not counted.
type dropped struct {
	Event
	code, meterID string
}

var decimal = regexp.MustCompile(`^-?\d+(\.\d+)?$`)

// AddMeter creates a meter.
func (f *Fake) AddMeter(m Meter) { f.locked(func() { f.meters = append(f.meters, m) }) }

// Events returns the events that are counted for a customer's meter, in the order of their arrival.
func (f *Fake) Events(customer, eventName string) (events []Event) {
	f.locked(func() { events = slices.Clone(f.events[lane{customer, eventName}]) })
	return events
}

func unixField(form url.Values, name string) time.Time {
	seconds, _ := strconv.ParseInt(form.Get(name), 10, 64)
	return time.Unix(seconds, 0)
}

// call is a request to create a meter event.
type call struct {
	lane
	Event
	meter *Meter // nil if none has the event name
	value string
	form  url.Values
}

func (f *Fake) parseCall(form url.Values) call {
	c := call{form: form, Event: Event{Identifier: form.Get("identifier"), Time: unixField(form, "timestamp"), Dimensions: map[string]string{}}}
	c.eventName = form.Get("event_name")
	for field := range form {
		if name, ok := strings.CutPrefix(field, "payload["); ok {
			c.Dimensions[strings.TrimSuffix(name, "]")] = form.Get(field)
		}
	}
	if i := slices.IndexFunc(f.meters, func(m Meter) bool { return m.EventName == c.eventName }); i >= 0 {
		c.meter = &f.meters[i]
		c.customer, c.value = c.Dimensions[c.meter.CustomerKey], c.Dimensions[c.meter.ValueKey]
		delete(c.Dimensions, c.meter.CustomerKey)
		delete(c.Dimensions, c.meter.ValueKey)
	}
	return c
}

func (f *Fake) createEvent(r *http.Request) (result reply) {
	var c call
	var overlaps bool
	f.locked(func() {
		c = f.parseCall(r.Form)
		overlaps = f.busy[c.lane]
		f.busy[c.lane] = true
	})
	if overlaps {
		f.locked(func() { f.counts.Overlapping++ })
		return failure(http.StatusTooManyRequests, "lock_timeout", "Another call for this customer and meter is in progress.")
	}
	defer f.locked(func() { delete(f.busy, c.lane) })
	time.Sleep(f.Latency)
	fault := NoFault
	if f.Inject != nil {
		fault = f.Inject(c.Identifier)
	}
	if fault == LoseRequest {
		return reply{}
	}
	f.locked(func() { result = f.once(r.Header.Get("Idempotency-Key"), func() reply { return f.accept(c, fault) }) })
	if fault == LoseReply {
		return reply{}
	}
	return result
}

func (f *Fake) once(key string, answer func() reply) reply {
	if saved, ok := f.replies[key]; ok && key != "" {
		f.counts.Replayed++
		return saved
	}
	f.replies[key] = answer()
	return f.replies[key]
}

func (f *Fake) accept(c call, fault Fault) reply {
	switch {
	case fault == FailBefore:
		return serverError
	case fault == Reject, c.Identifier == "", len(c.Identifier) > 100:
		return failure(http.StatusBadRequest, "parameter_invalid", "The request is invalid.")
	case time.Since(f.accepted[c.Identifier]) < 24*time.Hour:
		f.counts.Duplicates++
		return failure(http.StatusBadRequest, "", "An event already exists with identifier %s.", c.Identifier)
	}
	c.Received = time.Now()
	f.record(c, fault)
	f.count(c, fault)
	if fault == FailAfter {
		return serverError
	}
	return reply{http.StatusOK, object{"object": "billing.meter_event", "identifier": c.Identifier, "event_name": c.eventName}}
}

// count does what Stripe does after its reply.
func (f *Fake) count(c call, fault Fault) {
	f.accepted[c.Identifier] = c.Received
	f.counts.Accepted++
	drop := dropped{Event: c.Event}
	switch {
	case c.meter == nil:
		drop.code = "no_meter"
	case f.customers[c.customer] == nil:
		drop.code = "meter_event_customer_not_found"
	case fault == DropLater, !decimal.MatchString(c.value):
		drop.code = "meter_event_invalid_value"
	case len(strings.TrimLeft(strings.ReplaceAll(c.value, ".", ""), "-0")) > 15:
		drop.code = "meter_event_value_too_many_digits"
	case time.Since(c.Time) > 35*24*time.Hour:
		drop.code = "timestamp_too_far_in_past"
	case time.Until(c.Time) > 5*time.Minute:
		drop.code = "timestamp_in_future"
	case !f.admit(c, 100, c.customer), !f.admit(c, 10_000, c.Received.Unix()/3600):
		drop.code = "meter_event_dimension_count_too_high"
	default:
		c.Value, _ = new(big.Rat).SetString(c.value)
		f.events[c.lane] = append(f.events[c.lane], c.Event)
		return
	}
	if c.meter != nil {
		drop.meterID = c.meter.id()
	}
	f.counts.Dropped++
	f.dropped = append(f.dropped, drop)
}

// admit counts a call's combination of dimensions against one of its meter's limits.
func (f *Fake) admit(c call, limit int, within any) bool {
	if len(c.Dimensions) == 0 {
		return true
	}
	scope, combination := fmt.Sprint(c.eventName, " ", within), fmt.Sprintf("%q", c.Dimensions)
	if f.dimensions[scope] == nil {
		f.dimensions[scope] = map[string]bool{}
	}
	if len(f.dimensions[scope]) < limit {
		f.dimensions[scope][combination] = true
	}
	return f.dimensions[scope][combination]
}

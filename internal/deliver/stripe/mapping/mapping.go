// Package mapping reads the YAML file that maps tenants to Stripe's customers, and the amounts and
// dimensions of bills to Stripe's meters. docs/reference/stripe.md describes the file.
package mapping

import (
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/internal/deliver/stripe/quantity"
)

// The names of a line's amounts. A size or a meter is named by its prefix and then its own name.
const (
	Running     = "running_us"
	VCPU        = "vcpu_milli_us"
	Memory      = "memory_mib_us"
	SizePrefix  = "sizes_us."
	ValuePrefix = "values."
)

// Mapping is a checked mapping file.
type Mapping struct {
	Customers map[string]string // Stripe's customer id, by tenant; empty for a tenant that is not billed
	Meters    []Meter
	Unbilled  []Selector      // free usage
	From      time.Time       // windows that start earlier are not sent
	Grace     time.Duration   // how long after its period's end Stripe finalizes an invoice
	Rate      int             // meter events a second, or 0 for Stripe's limit
	Prefix    string          // begins each identifier
	Settled   map[string]bool // the ids of listed entries that a person has dealt with
	// NextInvoice puts usage that missed its invoice on the open invoice, so that no person has to bill it. It is off because
	// a first run would bill history that was invoiced some other way. Turn it on once From is right. See journal/475-delivering-to-stripe.md.
	NextInvoice bool

	// The answers to `state_lost`. Each is the time of the stop that it answers.
	Recover         time.Time // go on, and compare the earlier totals with Stripe's
	SendDifferences time.Time // send what that comparison lists
	OtherDatabase   time.Time // no state was lost: the event in Stripe is another billing database's
}

// Selector picks one amount from the lines that have certain dimensions.
type Selector struct {
	Amount string
	Where  map[string][]string // the allowed values, by dimension; "" stands for a line without the dimension
}

// Meter sends the amounts that its Selector picks to one of Stripe's meters.
type Meter struct {
	Selector
	EventName  string
	Unit       quantity.Unit
	Dimensions []string // copied into each event's payload
	Line       int      // in the file
}

func isBuiltIn(amount string) bool { return amount == Running || amount == VCPU || amount == Memory }

func isWildcard(amount string) bool { return amount == SizePrefix+"*" || amount == ValuePrefix+"*" }

func (s Selector) picks(amount string, dimensions map[string]string) bool {
	byWildcard := isWildcard(s.Amount) && strings.HasPrefix(amount, strings.TrimSuffix(s.Amount, "*"))
	if s.Amount != amount && !byWildcard {
		return false
	}
	for name, allowed := range s.Where {
		if !slices.Contains(allowed, dimensions[name]) {
			return false
		}
	}
	return true
}

// covers reports whether s picks every line that other picks.
func (s Selector) covers(other Selector) bool {
	for name, allowed := range s.Where {
		theirs, limited := other.Where[name]
		if !limited || slices.ContainsFunc(theirs, func(value string) bool { return !slices.Contains(allowed, value) }) {
			return false
		}
	}
	return true
}

// overrules reports whether s, an entry of `unbilled`, makes free some of the usage that a meter picks.
// A meter for only some of the entry's lines is an exception to the entry, as is any meter to a wildcard.
func (s Selector) overrules(meter *Meter) bool {
	for name, allowed := range s.Where {
		theirs, limited := meter.Where[name]
		if limited && !slices.ContainsFunc(theirs, func(value string) bool { return slices.Contains(allowed, value) }) {
			return false
		}
	}
	return s.Amount == meter.Amount && (!s.covers(meter.Selector) || meter.covers(s))
}

// FreesPartOf reports whether `unbilled` takes any usage away from a meter.
func (m *Mapping) FreesPartOf(meter *Meter) bool {
	return slices.ContainsFunc(m.Unbilled, func(s Selector) bool { return s.overrules(meter) })
}

// MetersFor returns the meters that take one amount of a line. If there are none, mapped says
// whether that is intended: the amount is under `unbilled`, or it is one that every sandbox has and
// no meter names it. So a new GPU type or a mistyped name is never free by accident.
func (m *Mapping) MetersFor(amount string, dimensions map[string]string) (meters []*Meter, mapped bool) {
	named := false
	for i := range m.Meters {
		meter := &m.Meters[i]
		named = named || meter.Amount == amount
		frees := func(s Selector) bool { return s.picks(amount, dimensions) && s.overrules(meter) }
		if meter.picks(amount, dimensions) && !slices.ContainsFunc(m.Unbilled, frees) {
			meters = append(meters, meter)
		}
	}
	if len(meters) > 0 || isBuiltIn(amount) && !named {
		return meters, true
	}
	return nil, slices.ContainsFunc(m.Unbilled, func(s Selector) bool { return s.picks(amount, dimensions) })
}

// Meter returns the meter with an event name, or nil.
func (m *Mapping) Meter(eventName string) *Meter {
	i := slices.IndexFunc(m.Meters, func(meter Meter) bool { return meter.EventName == eventName })
	if i < 0 {
		return nil
	}
	return &m.Meters[i]
}

// Payload returns those of a line's dimensions that the meter's events carry. Stripe drops an event
// that lacks one of its meter's dimensions, so a missing dimension has the value "none".
func (m *Meter) Payload(dimensions map[string]string) map[string]string {
	payload := make(map[string]string, len(m.Dimensions))
	for _, name := range m.Dimensions {
		payload[name] = dimensions[name]
		if payload[name] == "" {
			payload[name] = "none"
		}
	}
	return payload
}

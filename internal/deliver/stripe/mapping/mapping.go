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
	Entries
	From     time.Time       // windows that start earlier are not sent
	Grace    time.Duration   // how long after its period's end Stripe finalizes an invoice
	Rate     int             // meter events a second, or 0 for Stripe's limit
	Prefix   string          // begins each identifier
	Settled  map[string]bool // the ids of listed entries that a person has dealt with
	AsListed map[string]bool // the ids of held events that a person has approved
	// NextInvoice puts usage that missed its invoice on the open invoice, so that no person has to bill it. It is off because
	// a first run would bill history that was invoiced some other way. Turn it on once From is right. See journal/475-delivering-to-stripe.md.
	NextInvoice bool

	// The answers to `state_lost`. Each is the time of the stop that it answers.
	Recover         time.Time // go on, and compare the earlier totals with Stripe's
	SendDifferences time.Time // send what that comparison lists
	OtherDatabase   time.Time // no state was lost: the event in Stripe is another billing database's
}

// Entries say how usage is billed. States keep them as JSON.
type Entries struct {
	Meters   []Meter
	Unbilled []Selector // free usage
}

// Selector picks one amount from the lines that have certain dimensions, in the windows that start in [From, Until).
type Selector struct {
	Amount string
	Where  map[string][]string // the allowed values, by dimension; "" stands for a line without the dimension

	From, Until time.Time // zero for no limit
}

// Meter sends the amounts that its Selector picks to one of Stripe's meters.
type Meter struct {
	Selector
	EventName  string
	Unit       quantity.Unit
	Dimensions []string // copied into each event's payload
	Line       int      `json:"-"` // in the file
}

func isBuiltIn(amount string) bool { return amount == Running || amount == VCPU || amount == Memory }

func isWildcard(amount string) bool { return amount == SizePrefix+"*" || amount == ValuePrefix+"*" }

func (s Selector) inForce(start time.Time) bool {
	return !start.Before(s.From) && (s.Until.IsZero() || start.Before(s.Until))
}

func (s Selector) names(amount string) bool {
	return s.Amount == amount || isWildcard(s.Amount) && strings.HasPrefix(amount, strings.TrimSuffix(s.Amount, "*"))
}

func (s Selector) picks(amount string, dimensions map[string]string) bool {
	if !s.names(amount) {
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

// MetersFor returns the meters that take one amount of a line, in the window with a certain start. If there are none, mapped says
// whether that is intended: the amount is under `unbilled`, or it is one that every sandbox has and
// no meter names it. So a new GPU type or a mistyped name is never free by accident.
func (m *Entries) MetersFor(start time.Time, amount string, dimensions map[string]string) (meters []*Meter, mapped bool) {
	frees := func(s Selector) bool { return s.inForce(start) && s.picks(amount, dimensions) }
	named := false
	for i := range m.Meters {
		meter := &m.Meters[i]
		if !meter.inForce(start) {
			continue
		}
		named = named || meter.Amount == amount
		overruled := func(s Selector) bool { return frees(s) && s.overrules(meter) }
		if meter.picks(amount, dimensions) && !slices.ContainsFunc(m.Unbilled, overruled) {
			meters = append(meters, meter)
		}
	}
	if len(meters) > 0 || isBuiltIn(amount) && !named {
		return meters, true
	}
	return nil, slices.ContainsFunc(m.Unbilled, frees)
}

// Meter returns the entry for an event name that is in force at a time, or nil.
func (m *Entries) Meter(at time.Time, eventName string) *Meter {
	i := slices.IndexFunc(m.Meters, func(meter Meter) bool { return meter.EventName == eventName && meter.inForce(at) })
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

package trackerid

import (
	"fmt"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// A sandbox can have several meters or resizes of one time. The first that a journal saves has the plain id, which is made of the
// sandbox, step and time. The next with given amounts has the exact id, which covers those too. Any more have marked ids.

// usageStep returns the step of a meter or resize.
func usageStep(e *event.Event) string {
	if e.Type == event.Usage {
		return "meter"
	}
	return "resize"
}

// PlainID returns the plain id of a meter or resize.
func PlainID(e *event.Event) string { return TimedID(running.NameOf(e), e.FirstTime(), usageStep(e)) }

// ExactID returns the exact id of a meter or resize. The amounts are the result of Amounts, and then SetsKey of the daemon's own sets.
func ExactID(e *event.Event, amounts string) string {
	return TimedID(running.NameOf(e), e.FirstTime(), usageStep(e)+" "+amounts)
}

// SetsKey is a text that differs for any two pairs of sets. It is empty if both sets are nil.
func SetsKey(sizes []event.Value, dimensions []event.Label) string {
	var key []byte
	if sizes != nil {
		key = append(key, " sizes"...)
	}
	for _, v := range sizes {
		key = fmt.Appendf(key, " %d %s %d", len(v.Name), v.Name, v.Amount)
	}
	if dimensions != nil {
		key = append(key, " dimensions"...)
	}
	for _, l := range dimensions {
		key = fmt.Appendf(key, " %d %s %d %s", len(l.Name), l.Name, len(l.Text), l.Text)
	}
	return string(key)
}

// markedFrom is where a marked id begins to agree with the plain id of a meter.
const markedFrom = timedIDBytes - 8

// MarkedID is a TimedID for a reason that the event does not show, such as a daemon's own id. Its last 32 bits show that a tracker made it.
func MarkedID(name running.Name, at event.Time, reason string) string {
	return TimedID(name, at, reason)[:markedFrom] + TimedID(name, at, "meter")[markedFrom:]
}

// HasMarkedID reports whether a meter's id is from MarkedID, or is the plain one.
func HasMarkedID(e *event.Event) bool {
	return mayBeMeter(e) && e.ID[markedFrom:] == PlainID(e)[markedFrom:]
}

func mayBeMeter(e *event.Event) bool {
	return e.Type == event.Usage && len(e.ID) == timedIDBytes && e.Sandbox != ""
}

// HasPlainMeterID reports whether an event is a tracker's meter with the plain id.
func HasPlainMeterID(e *event.Event) bool { return mayBeMeter(e) && e.ID == PlainID(e) }

// MeterID returns the plain or exact id of a usage event if that id has the key, and otherwise "".
func MeterID(e *event.Event, key uint64) string {
	if e.Type != event.Usage || e.Sandbox == "" || e.ID != "" && len(e.ID) != timedIDBytes {
		return ""
	}
	if id := PlainID(e); retryid.Key(id) == key {
		return id
	}
	amounts := Amounts(e, false)
	for _, sets := range []string{"", SetsKey(nil, e.Dimensions)} {
		if id := ExactID(e, amounts+sets); retryid.Key(id) == key {
			return id
		}
	}
	return ""
}

// OtherMeterID returns the exact id of a meter that has the plain one, or the reverse, or "". A copy of a journal that got the
// meters of one time in another order has given each the other id.
func OtherMeterID(e *event.Event) string {
	if !mayBeMeter(e) {
		return ""
	}
	plain, exact := PlainID(e), ExactID(e, Amounts(e, false))
	return map[string]string{plain: exact, exact: plain}[e.ID]
}

// NthID takes an event as a tracker gives it, and returns the id to try if n ids are taken by other usage, or "" if there is none.
func NthID(e *event.Event, n uint8) string {
	if e.Type != event.Usage && e.Type != event.Renew {
		return ""
	}
	if exact := ExactID(e, e.Hints.Amounts); n == 1 && exact != e.ID {
		return exact
	}
	return MarkedID(running.NameOf(e), e.FirstTime(), fmt.Sprintf("%s reading %d %s", usageStep(e), e.Hints.Reading, e.Hints.Amounts))
}

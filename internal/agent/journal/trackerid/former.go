package trackerid

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// Up to release 0.5.0, every id covered its change's time. The first meter or resize of a time had the plain id, which is
// the TimedID of its step. The next had the exact id, which covers its amounts too. Any more had marked ids, and so had those
// that their daemon had named. Journals and cells still have such events.

// ExactID returns an exact id. The amounts are the result of Amounts, and then SetsKey of the daemon's own sets.
func ExactID(name running.Name, at event.Time, step, amounts string) string {
	return TimedID(name, at, step+" "+amounts)
}

// MarkedID is a TimedID for a reason that the event does not show. Its last 32 bits are those of a meter's plain id.
func MarkedID(name running.Name, at event.Time, reason string) string {
	return TimedID(name, at, reason)[:markFrom] + TimedID(name, at, "meter")[markFrom:]
}

func plainMeterID(e *event.Event) string { return TimedID(running.NameOf(e), e.FirstTime(), "meter") }

func exactMeterID(e *event.Event, sets string) string {
	return ExactID(running.NameOf(e), e.FirstTime(), "meter", Amounts(e, false)+sets)
}

func mayBeMeter(e *event.Event) bool {
	return e.Type == event.Usage && len(e.ID) == timedIDBytes && e.Sandbox != ""
}

// HasMarkedID reports whether a meter's id is from MarkedID, or is the plain one.
func HasMarkedID(e *event.Event) bool {
	return mayBeMeter(e) && e.ID[markFrom:] == plainMeterID(e)[markFrom:]
}

// HasPlainMeterID reports whether an event is a tracker's meter with the plain id. The tracker gave such a meter its dimensions.
func HasPlainMeterID(e *event.Event) bool { return mayBeMeter(e) && e.ID == plainMeterID(e) }

// MeterID returns the plain or exact id of a usage event if that id has the key, and otherwise "".
// The key is all that lands of a local id.
func MeterID(e *event.Event, key uint64) string {
	if e.Type != event.Usage || e.Sandbox == "" || e.ID != "" && len(e.ID) != timedIDBytes {
		return ""
	}
	for _, id := range []string{plainMeterID(e), exactMeterID(e, ""), exactMeterID(e, SetsKey(nil, e.Dimensions))} {
		if retryid.Key(id) == key {
			return id
		}
	}
	return ""
}

// IsTrackersMeter reports whether a key is that of the plain or exact id of a meter that had no dimensions of its own.
// Release 0.3 saved a tracker's meter as a renew.
func IsTrackersMeter(e *event.Event, key uint64) bool {
	return (e.Type == event.Usage || e.Type == event.Renew) && (key == retryid.Key(plainMeterID(e)) || key == retryid.Key(exactMeterID(e, "")))
}

// OtherMeterID returns the exact id of a meter that has the plain one, or the reverse, or "". A copy of a journal that got the
// meters of one time in another order has given each the other id.
func OtherMeterID(e *event.Event) string {
	if !mayBeMeter(e) {
		return ""
	}
	plain, exact := plainMeterID(e), exactMeterID(e, "")
	return map[string]string{plain: exact, exact: plain}[e.ID]
}

// Beside a plain or exact id, 0.5.0 kept a reading: the nanoseconds of the time, or FirstOfUptime plus a remainder of the uptime.
const (
	FirstOfUptime  = 1000
	UptimeResidues = 31741
)

// IsAnothers reports whether a former id was saved with the reading of another meter.
func IsAnothers(id event.FormerID, saved retryid.Asked) bool {
	first, kept := int(saved.Reading(id.At)), int(id.Reading)
	modulus, slack := UptimeResidues, int(id.Slack)
	if first == 0 || kept == 0 || (first < FirstOfUptime) != (kept < FirstOfUptime) {
		return false
	}
	if kept < FirstOfUptime {
		if modulus = FirstOfUptime; first%10 == 0 || kept%10 == 0 { // it may have been rounded to that
			slack = max(slack, 10)
		}
	}
	lost := ((first-kept)%modulus + modulus) % modulus
	return lost > slack && modulus-lost >= slack
}

package trackerid

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// A tracker makes each id from its change's time, and may give that change another time once it knows
// more about the clock. So between two of its tries, the times say nothing that the ids do not.

// TimedID is such an id, which any later process works out again. It has the form of a UUID, which is stored
// in 16 bytes. The Python client makes the same ids. The reason for a change is its step.
func TimedID(name running.Name, at event.Time, reason string) string {
	// This runs for each event that has sizes or dimensions, so it avoids fmt.
	text := strconv.AppendInt(make([]byte, 0, 128), int64(at), 10)
	text = append(append(text, ' '), reason...)
	text = strconv.AppendInt(append(text, ' '), int64(len(name.Tenant)), 10)
	text = append(append(text, ' '), name.Tenant...)
	sum := sha256.Sum256(append(text, name.Sandbox...))
	return string(event.UnpackID(text[:0], sum[:16]))
}

const timedIDBytes = 36

// StepsOf has the steps that a tracker saves as each type of event.
var StepsOf = map[event.Type][]string{
	event.Claim: {"start"}, event.Adopt: {"adopt"}, event.Wake: {"wake"}, event.Renew: {"resize", "meter"},
	event.Hibernate: {"hibernate"}, event.Reap: {"end"},
}

// Amounts stands for all that a change says which is billed. It follows the step in the id of a second change of one time.
func Amounts(e *event.Event, sizes bool) string {
	var text []byte
	if t := TermsOf(e); sizes {
		text = fmt.Appendf(text, "%d %d", t.VCPUMilli, t.MemoryMiB)
	}
	for _, v := range slices.SortedFunc(slices.Values(e.Values), func(a, b event.Value) int { return cmp.Compare(a.Name, b.Name) }) {
		if IsMeter(v) {
			text = fmt.Appendf(text, " %d %s %d", len(v.Name), v.Name, v.Amount)
		}
	}
	sum := sha256.Sum256(text)
	return fmt.Sprintf("%x", sum[:8])
}

// IsTrackersMeter tells that by the key of an event's id, which is all that lands of a local id.
// Release 0.3 saved a tracker's meter as a renew.
func IsTrackersMeter(e *event.Event, key uint64) bool {
	has := func(reason string) bool { return key == retryid.Key(TimedID(running.NameOf(e), e.FirstTime(), reason)) }
	return (e.Type == event.Usage || e.Type == event.Renew) && (has("meter") || has("meter "+Amounts(e, false)))
}

// HasTrackersSets reports whether a tracker may have filled in an event's sizes and dimensions. A tracker fills them in
// from the changes that it knows, so the next tracker may give the same change other sets. A meter whose daemon
// gave dimensions has the kind of id that covers the amounts, and those dimensions with them.
func HasTrackersSets(e *event.Event) bool {
	return len(e.ID) == timedIDBytes && e.ID == IDOfTrackersSets(e)
}

// IDOfTrackersSets returns the id that an event has if a tracker filled in its sets, or "" if no tracker can have.
func IDOfTrackersSets(e *event.Event) string {
	switch steps := StepsOf[e.Type]; {
	case e.Sizes == nil && e.Dimensions == nil || e.Sandbox == "":
		return ""
	case e.Type == event.Usage:
		return TimedID(running.NameOf(e), e.FirstTime(), "meter")
	case e.Tracked && len(steps) > 0:
		return TimedID(running.NameOf(e), e.FirstTime(), steps[0])
	}
	return ""
}

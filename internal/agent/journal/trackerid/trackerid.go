package trackerid

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// TimedID is the id of a change that its daemon has not named. The reason is the change's step.
// The id has the form of a UUID, which is stored in 16 bytes.
func TimedID(name running.Name, at event.Time, reason string) string {
	// This runs for each event that has sizes or dimensions, so it avoids fmt.
	text := strconv.AppendInt(make([]byte, 0, 128), int64(at), 10)
	text = append(append(text, ' '), reason...)
	text = strconv.AppendInt(append(text, ' '), int64(len(name.Tenant)), 10)
	text = append(append(text, ' '), name.Tenant...)
	sum := sha256.Sum256(append(text, name.Sandbox...))
	return string(event.UnpackID(text[:0], sum[:16]))
}

const (
	timedIDBytes = 36
	markFrom     = timedIDBytes - 8 // where the last 32 bits begin
)

// NamedID is the id of a change that its daemon has named. Its last 32 bits show that a tracker made it.
func NamedID(name running.Name, given string) string {
	return TimedID(name, 0, "id "+given)[:markFrom] + markOfNamed(name)
}

// WithoutMeters takes the NamedID of a stop, and returns the id of that stop with its meters left out. The two begin and end alike.
func WithoutMeters(id string) string {
	const from = len("01234567-0123-")
	return id[:from] + TimedID(running.Name{}, 0, id)[from:markFrom] + id[markFrom:]
}

func markOfNamed(name running.Name) string { return TimedID(name, 0, "named")[markFrom:] }

// HasNamedID reports whether an event's id is from NamedID.
func HasNamedID(e *event.Event) bool {
	return (e.Change != "" || e.Type == event.Usage) && len(e.ID) == timedIDBytes && e.ID[markFrom:] == markOfNamed(running.NameOf(e))
}

// StepsOf has the steps that a tracker saves as each type of event.
var StepsOf = map[event.Type][]string{
	event.Claim: {"start"}, event.Adopt: {"adopt"}, event.Wake: {"wake"}, event.Renew: {"resize", "meter"},
	event.Hibernate: {"hibernate"}, event.Reap: {"end"},
}

// Amounts stands for all that a change says which is billed.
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

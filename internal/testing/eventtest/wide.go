package eventtest

import (
	"fmt"

	"github.com/larchpoint/plimsoll/event"
)

// Wide returns legal events, numbered from first, that have 250 labels and share no shape. Each
// encodes to a few bytes, and takes 8 KB decoded.
func Wide(first, n int, t event.Time) []event.Event {
	labels := make([]event.Label, 250)
	for i := range labels {
		labels[i] = event.Label{Name: fmt.Sprintf("k%03d", i), Text: "v"}
	}
	events := make([]event.Event, n)
	for i := range events {
		events[i] = event.Event{Type: event.Renew, Tenant: "wide", Sandbox: fmt.Sprint("wide-", first+i), Time: t, Labels: labels}
	}
	return events
}

package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/decode"
)

// A form is a way to write an event as a line of JSON.
type form struct {
	name, contentType string
	appendLine        func(dst []byte, e *event.Event) []byte
}

var (
	native      = form{"events", "application/json", decode.AppendJSON}
	cloudEvents = form{"cloudevents", "application/cloudevents-batch+json", appendCloudEvent}
)

// appendCloudEvent gives an event with no id one at random, as CloudEvents requires.
func appendCloudEvent(dst []byte, e *event.Event) []byte {
	data := *e
	data.ID = ""
	dst = fmt.Appendf(dst, `{"specversion":"1.0","source":"/sandboxd","id":%q,"type":"plimsoll.usage.%s","data":`, cmp.Or(e.ID, fmt.Sprint(rand.Uint64())), e.Type)
	dst = decode.AppendJSON(dst, &data)
	return append(dst[:len(dst)-1], "}\n"...)
}

// A kind of data makes an event from a number that no other event of the run has.
type kind struct {
	name string
	make func(r *rand.Rand, n int) event.Event
}

var kinds = []kind{{"plain", plain}, {"ids", withIDs}, {"odd", odd}}

// plain is a busy host's renewals: 200 sandboxes at a time, which are slowly replaced.
func plain(r *rand.Rand, n int) event.Event {
	sandbox := n/100 + r.IntN(200)
	return event.Event{
		Type: event.Renew, Tenant: fmt.Sprint("tenant-", sandbox%50), Sandbox: fmt.Sprintf("sb-%08d", sandbox),
		Values: []event.Value{{Name: event.LeaseMS, Amount: 30000}, {Name: event.MemoryMiB, Amount: 4096}, {Name: event.VCPUMilli, Amount: 2000}},
	}
}

func uuid(r *rand.Rand, n int) string {
	return fmt.Sprintf("%08x-%04x-%04x-%04x-%012x", r.Uint32(), uint16(r.Uint32()), uint16(r.Uint32()), uint16(r.Uint32()), n)
}

func withIDs(r *rand.Rand, n int) event.Event {
	e := plain(r, n)
	e.ID, e.Labels = uuid(r, n), []event.Label{{Name: "template", Text: "py"}}
	return e
}

// odd has a new sandbox on every event, ids of five styles, tenants that are not ASCII, and names
// drawn from 2,000 meters and 2,000 label keys.
func odd(r *rand.Rand, n int) event.Event {
	e := plain(r, n)
	e.ID = []string{"", uuid(r, n), fmt.Sprint(n), fmt.Sprintf("%016X%010X", r.Uint64(), n), fmt.Sprintf("/sandboxd/région-3 req_%d", n)}[r.IntN(5)]
	e.Type, e.Sandbox = event.Claim+event.Type(r.IntN(6)), fmt.Sprintf("%016x", r.Uint64())
	e.Tenant = fmt.Sprint([]string{"株式会社", "Müller & Söhne ", `"Ромашка" `, "🌲"}[r.IntN(4)], r.IntN(500))
	e.Values[0].Amount = 1000
	for i := range 2 {
		e.Values = append(e.Values, event.Value{Name: fmt.Sprint("x_meter_", i, r.IntN(1000)), Amount: r.Int64N(1 << r.IntN(60))})
		e.Labels = append(e.Labels, event.Label{Name: fmt.Sprint("key/", i, r.IntN(1000)), Text: fmt.Sprint("valeur ", r.IntN(10000))})
	}
	return e
}

// Package eventtest generates awkward but valid events for property tests.
package eventtest

import (
	"maps"
	"slices"

	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/event"
)

// text gives strings that repeat, look like UUIDs, or have a length at which packing changes.
var text = rapid.OneOf(
	rapid.SampledFrom([]string{"a", "b", "größe", "0f8fad5b-d9cb-469f-a165-70867728950e", "0F8FAD5B-D9CB-469F-A165-70867728950E"}),
	rapid.StringMatching(`[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`),
	rapid.StringMatching(`[a-z]{15,17}`),
	rapid.StringN(1, 40, -1),
)

var (
	optional  = rapid.OneOf(rapid.Just(""), text)
	valueName = rapid.OneOf(rapid.SampledFrom([]string{event.LeaseMS, event.MemoryMiB, event.VCPUMilli}), optional)
	instant   = rapid.OneOf(rapid.Int64Range(1, int64(event.MaxTime)), rapid.Map(rapid.Int64Range(1, 9000), func(ms int64) int64 { return 1799000000e6 + ms*1000 }))
)

// Event generates a normalized event of level 1 that has a time, and may have been moved.
var Event = rapid.Custom(func(t *rapid.T) event.Event {
	e := event.Event{
		ID: optional.Draw(t, "id"), Type: event.Type(rapid.IntRange(1, 6).Draw(t, "type")),
		Tenant: text.Draw(t, "tenant"), Sandbox: text.Draw(t, "sandbox"), Time: event.Time(instant.Draw(t, "time")),
	}
	values := rapid.MapOfN(valueName, rapid.Int64(), 0, 4).Draw(t, "values")
	for _, name := range slices.Sorted(maps.Keys(values)) {
		e.Values = append(e.Values, event.Value{Name: name, Amount: values[name]})
	}
	labels := rapid.MapOfN(optional, optional, 0, 3).Draw(t, "labels")
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		e.Labels = append(e.Labels, event.Label{Name: name, Text: labels[name]})
	}
	if rapid.IntRange(0, 4).Draw(t, "moved") == 4 {
		e.ReportedTime, e.ClockFault = event.Time(instant.Draw(t, "reported")), rapid.Bool().Draw(t, "fault")
	}
	return e
})

var (
	termName = rapid.OneOf(rapid.SampledFrom([]string{"gpu", "region", "größe"}), rapid.StringN(1, 20, event.MaxTermBytes))
	termText = rapid.OneOf(rapid.Just(""), termName)
	boot     = rapid.OneOf(rapid.SampledFrom([]string{"", "0a1b2c3d", "~a1b2c3d"}), rapid.StringMatching(`[!-~]{8}`))
	change   = rapid.OneOf(rapid.Just("0123456789ab"), rapid.StringMatching(`[0-9a-f]{12}`))
)

// AnyEvent is Event, but most of its events need level 2. Their boots are filled in, as in stored events.
var AnyEvent = rapid.Custom(func(t *rapid.T) event.Event {
	e := Event.Draw(t, "level 1")
	e.Type = event.Type(rapid.IntRange(int(event.Claim), int(event.Note)).Draw(t, "type"))
	maybe := func(what string) bool { return rapid.Bool().Draw(t, what) }
	if (e.Type.IsTake() || e.Type == event.Renew) && maybe("has sizes") {
		sizes := rapid.MapOfN(termName, rapid.Int64Min(0), 0, event.MaxSizes).Draw(t, "sizes")
		e.Sizes = []event.Value{}
		for _, name := range slices.Sorted(maps.Keys(sizes)) {
			e.Sizes = append(e.Sizes, event.Value{Name: name, Amount: sizes[name]})
		}
	}
	if e.Type != event.Note && maybe("has dimensions") {
		dimensions := rapid.MapOfN(termName, termText, 0, event.MaxDimensions).Draw(t, "dimensions")
		e.Dimensions = []event.Label{}
		for _, name := range slices.Sorted(maps.Keys(dimensions)) {
			e.Dimensions = append(e.Dimensions, event.Label{Name: name, Text: dimensions[name]})
		}
	}
	switch e.Type {
	case event.Usage:
		e.Values = slices.DeleteFunc(e.Values, func(v event.Value) bool { return event.IsSize(v.Name) })
		if maybe("no sandbox") {
			e.Sandbox = ""
		}
	case event.Note:
		e.ID, e.Values, e.Tracked = "", nil, true
		e.Note = rapid.SampledFrom([]event.NoteKind{event.Heard, event.Sign, event.Missing}).Draw(t, "note")
	default:
		e.Tracked = maybe("tracked")
	}
	if e.Tracked {
		e.Boot = event.Boot(boot.Draw(t, "boot"))
	}
	e.Guessed = maybe("guessed")
	if e.Guessed && e.ReportedTime == e.Time { // a block stores an unmoved guess like this, so it is no separate event
		e.ReportedTime, e.ClockFault = event.Unset, false
	}
	if e.Note == event.Heard || e.Tracked && e.Type != event.Note && maybe("has change") {
		e.Change = change.Draw(t, "change")
	}
	if e.Tracked {
		e.Tracker = rapid.SampledFrom([]string{"", "", "", "k8s", "cgroup-2.x"}).Draw(t, "tracker")
	}
	if e.Type.IsLifecycle() && maybe("rebooted") && maybe("has down") {
		e.Down = event.Time(rapid.Int64Range(1, int64(event.MaxTime)).Draw(t, "down"))
	}
	return e.Clone()
})

// Batch generates from least to most events; a negative most is no limit. Half of its slices have only events of level 1.
// Those have a format of their own, which a slice of AnyEvent would almost never take.
func Batch(least, most int) *rapid.Generator[[]event.Event] {
	return rapid.OneOf(rapid.SliceOfN(Event, least, most), rapid.SliceOfN(AnyEvent, least, most))
}

// AsGiven returns a stored event as a caller could have appended it: without what the journal sets.
func AsGiven(e event.Event) event.Event {
	e = Unsigned(e)
	e.ReportedTime, e.ClockFault, e.Guessed, e.Boot, e.Down = event.Unset, false, false, "", event.Unset
	return e
}

// Unsigned returns e without the negative sizes that stored events may have and new ones may not.
func Unsigned(e event.Event) event.Event {
	e.Values = slices.Clone(e.Values)
	for i, v := range e.Values {
		if v.Amount < 0 && event.IsSize(v.Name) {
			e.Values[i].Amount = ^v.Amount
		}
	}
	return e
}

// Columns returns the events in column form.
func Columns(events []event.Event) *event.Columns {
	var b event.Builder
	for i := range events {
		b.Add(&events[i])
	}
	return &b.Columns
}

// Events returns a copy of each event in c. It is not nil even if c is empty.
func Events(c *event.Columns) []event.Event {
	events := []event.Event{}
	for _, e := range c.All() {
		events = append(events, e.Clone())
	}
	return events
}

package journal

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// An event can need three times: the one at which it lands, the one at which it is billed, and the
// first that it had, which its fingerprint covers. Two of them are nearly always equal.

// move gives an event another time, and keeps the first that it had.
func move(e *event.Event, to event.Time, clockFault bool) {
	if to == e.Time {
		return
	}
	if !e.Moved() {
		e.ReportedTime = e.Time
	}
	e.Time, e.ClockFault = to, e.ClockFault || clockFault
	if e.Time == e.ReportedTime {
		e.ReportedTime, e.ClockFault = event.Unset, false
	}
}

// lift moves an event up to a floor, if it is below, and leaves it to be billed where it was.
func lift(e *event.Event, floor event.Time) {
	if e.Time >= floor {
		return
	}
	billedAtTime := e.ClockFault || e.ReportedTime > e.Time
	if billedAtTime && labelFirstTime(e) {
		e.ReportedTime, e.ClockFault = event.Unset, false
	}
	move(e, floor, false)
}

// labelFirstTime copies a moved event's first time to a label. It reports whether the event had room.
func labelFirstTime(e *event.Event) bool {
	label := event.Label{Name: event.FirstTimeLabel, Text: e.ReportedTime.String()}
	at, taken := slices.BinarySearchFunc(e.Labels, label, func(a, b event.Label) int { return cmp.Compare(a.Name, b.Name) })
	if taken || len(e.Labels) == event.MaxLabels || e.Size()+len(label.Name)+len(label.Text) > event.MaxBytes {
		return false
	}
	e.Labels = slices.Insert(slices.Clone(e.Labels), at, label)
	return true
}

// unlift takes back what lift did to an event that it labelled.
func unlift(e *event.Event) {
	if given, first := event.CutFirstTime(e.Labels); first != event.Unset && e.Moved() {
		e.Labels, e.Time, e.ReportedTime, e.ClockFault = given, e.ReportedTime, first, true
	}
}

package retime

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// An event can need three times: the one at which it lands, the one at which it is billed, and the
// first that it had, which its fingerprint covers. Two of them are nearly always equal.

// firstTimeBytes is the size of the label that holds the third.
var firstTimeBytes = len(event.FirstTimeLabel) + len(event.MaxTime.String())

// Move gives an event another time, and keeps the first that it had.
func Move(e *event.Event, to event.Time, clockFault bool) {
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

// Lift moves an event up to a floor, if it is below, and keeps its fingerprint. If it is liftable, it is
// still billed where it was.
func Lift(e *event.Event, floor event.Time) {
	if e.Time >= floor {
		return
	}
	if billedAtTime(e) && labelFirstTime(e) {
		e.ReportedTime, e.ClockFault = event.Unset, false
	}
	Move(e, floor, false)
}

// LiftAnew is lift for an event that no sum covers yet. With no room for its first time, it does without that.
func LiftAnew(e *event.Event, floor event.Time) {
	if e.Time < floor && !Liftable(e) {
		e.ReportedTime, e.ClockFault = event.Unset, false
	}
	Lift(e, floor)
}

// TryLift leaves an event that is not liftable below the floor. If the store has passed it, a new epoch carries it.
func TryLift(e *event.Event, floor event.Time) {
	if Liftable(e) {
		Lift(e, floor)
	}
}

// Liftable reports whether Lift would leave the event billed where it is.
func Liftable(e *event.Event) bool { return !billedAtTime(e) || HasRoomForFirstTime(e) }

// Billed is where an event is billed.
func Billed(e *event.Event) event.Time {
	if e.Moved() && !billedAtTime(e) {
		return e.ReportedTime
	}
	return e.Time
}

// billedAtTime reports whether an event has been moved, and is billed where it is now.
func billedAtTime(e *event.Event) bool { return e.ClockFault || e.ReportedTime > e.Time }

// labelFirstTime copies a moved event's first time to a label. It reports whether the event had room.
func labelFirstTime(e *event.Event) bool {
	label := event.Label{Name: event.FirstTimeLabel, Text: e.ReportedTime.String()}
	at, taken := slices.BinarySearchFunc(e.Labels, label, func(a, b event.Label) int { return cmp.Compare(a.Name, b.Name) })
	if taken || !HasRoomForFirstTime(e) {
		return false
	}
	e.Labels = slices.Insert(slices.Clone(e.Labels), at, label)
	return true
}

// HasRoomForFirstTime reports whether the event can take the label that holds a third time.
func HasRoomForFirstTime(e *event.Event) bool {
	return len(e.Labels) < event.MaxLabels && e.Size()+firstTimeBytes <= event.MaxBytes
}

// Unlift takes back what lift did to an event that it labelled.
func Unlift(e *event.Event) {
	if given, first := event.CutFirstTime(e.Labels); first != event.Unset && e.Moved() {
		e.Labels, e.Time, e.ReportedTime, e.ClockFault = given, e.ReportedTime, first, true
	}
}

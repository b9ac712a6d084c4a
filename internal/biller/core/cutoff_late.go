package core

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// Passed is a host that a window was closed without.
type Passed struct {
	Cell string `json:"cell"`
	cell.Passed
}

// Late counts those of a cell's events that were folded at a later time than their own. A digest covers times, so it counts them twice.
type Late struct {
	Folded   event.Tally                `json:"folded"`    // at the times when they were due
	ByWindow map[event.Time]event.Tally `json:"by_window"` // at their own times, by the starts of those windows
}

// Own returns the events whose own times are in the window at start, given all that were folded in that window.
func (l Late) Own(start event.Time, folded event.Tally) event.Tally {
	own := without(folded, l.Folded)
	own.Add(l.ByWindow[start])
	return own
}

// Undo returns the tally that some folded events have at their own times.
func (l Late) Undo(folded event.Tally) event.Tally {
	all := without(folded, l.Folded)
	for _, t := range l.ByWindow {
		all.Add(t)
	}
	return all
}

func without(all, some event.Tally) event.Tally {
	return event.Tally{Events: all.Events - some.Events, Moved: all.Moved - some.Moved, Digest: all.Digest - some.Digest}
}

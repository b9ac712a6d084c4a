// Package placing gives each new event its final time.
//
// Package stamp dates one event by the host's clocks. A Placer then compares the event with the earlier events of its
// sandbox. It keeps the event in order when the clock is slow or has stepped back, and dates a stop with no time at the
// reboot that ended its sandbox.
//
// # Invariants
//
//  1. No event is given a time below the floor, or below the start of its tenant's grant.
//  2. After a small step back, an event moves up by no more than the step, and only to an event of its own sandbox.
//  3. A tracker's change moves up by no more than a second, and only to the change that it follows.
//  4. A Placer has no file. A start works out its state again from the saved events and the holds.
package placing

import (
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// moment is a time that may still have to be shifted with a spell.
type moment = running.Moment

// place is a position in the journal's whole history.
type place = retryid.Position

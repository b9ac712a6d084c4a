package cell

import "github.com/larchpoint/plimsoll/event"

// A cell's cutoff is the lowest bound of the producers that it has not passed, and it passes those that are away or
// far behind. The cutoff never falls, and is never below the watermark. It moves no event, and proves no time complete.
//
// An event is due at its time, or at the cutoff that stood when it landed if that is later. So once the cutoff has
// reached a window's end, no more events can be due in that window.

// CutoffLevel is the level from which a cell's cutoff can be ahead of its watermark.
const CutoffLevel = ThirdLevel

// Cut describes the window [Start, End) as it was when the cutoff reached End. Every event is counted in exactly one Cut.
type Cut struct {
	Start event.Time `json:"start"`
	End   event.Time `json:"end"`
	// Tally counts the events whose times are in the window and that are due in it.
	event.Tally
	// Late counts the events of earlier windows that are due in this one. Their digest is by their own times.
	Late event.Tally `json:"late,omitzero"`
	// CompleteThrough is the watermark, or End if that is earlier. Every event before it is due in this window or an earlier one.
	CompleteThrough event.Time `json:"complete_through"`
	// Passed lists, by host and epoch, the producers whose bounds were before End. Only they, and epochs that enrol after
	// the cut, can land more events of the window.
	Passed []Passed `json:"passed,omitempty"`
	// Losses and Drops are those so far that overlap the window.
	Losses []Loss `json:"losses"`
	Drops  []Drop `json:"drops,omitempty"`
	// Cursor follows every event that is due before End, and none that landed later than the cut.
	Cursor Cursor `json:"cursor"`
}

// Passed is a producer that the cutoff went on without. It may have events after LandedSeq, with times from Bound on.
type Passed struct {
	event.Producer
	Bound     event.Time `json:"bound"`
	LandedSeq event.Seq  `json:"landed_seq"`
}

// PassedBacklog is what the connected hosts that a cell has passed have yet to land. They land it in turns, as readers give room.
type PassedBacklog struct {
	Events int `json:"events"`
	// From is the lowest of those hosts' bounds, and Turn is the events of that host's next turn.
	From event.Time `json:"from,omitzero"`
	Turn int        `json:"turn"`
	// Waits says that a host is waiting for room.
	Waits bool `json:"waits"`
	// Used is the events of the turns that have begun beyond the reader's cursor.
	Used   int        `json:"used"`
	Cutoff event.Time `json:"cutoff,omitzero"`
}

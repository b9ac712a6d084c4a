package journal

import (
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/recall"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
)

// The journal's methods take and return these types of its parts, so that a caller needs only this package.
type (
	// Break is a reboot, a suspension or a step forward of the clock.
	Break = stamp.Break
	// CellTime is a reading of the cell clock.
	CellTime = stamp.CellTime
	// Clock names an unchecked clock.
	Clock = stamp.Clock
	// Guess is the shift that some journal of the host has chosen for a clock.
	Guess = stamp.Guess
	// Precedents is a reading of the cell's log for the shifts that a copy has made.
	Precedents = stamp.Precedents
	// Reading is a time that the wall clock showed.
	Reading = stamp.Shown
	// ShiftLimits are what the store has made final.
	ShiftLimits = stamp.ShiftLimits
	// Stretch says where some events have landed.
	Stretch = stamp.Stretch
	// Unheard is the error of a Settle that must wait until the cell has heard some guesses.
	Unheard = stamp.Unheard

	// Alias says that some events may have landed under other names.
	Alias = recall.Alias
	// HostLandings is what a welcome says of the host's events in the cell.
	HostLandings = recall.HostLandings
	// Recall is one reading of the host's part of the cell's log.
	Recall = recall.Reading

	// Saved is where an append put one event.
	Saved = dedupe.Saved

	// Ack is how an epoch confirms appends.
	Ack = lineage.Ack
	// Branch is the event that a new epoch's first event followed.
	Branch = lineage.Branch
	// Enrolment is an epoch as the journal asks for it.
	Enrolment = lineage.Enrolment
	// Passed is the highest bound that the journal can have promised before it met a recovered cell.
	Passed = lineage.Passed
	// Past is an earlier epoch.
	Past = lineage.Past
	// Plan is how a branch begins.
	Plan = lineage.Plan
	// Rescue is events of an earlier epoch that a recovered cell lacks.
	Rescue = lineage.Rescue
	// State is who the journal is.
	State = lineage.State
	// Verified is a position that the store has acknowledged and the journal has checked.
	Verified = lineage.Verified
)

// ErrTimeUnknown means that the clocks disagree, and nothing says which is right.
var ErrTimeUnknown = stamp.ErrTimeUnknown

// ErrIDsLacking refuses an append for as long as LacksIDs.
var ErrIDsLacking = dedupe.ErrIDsLacking

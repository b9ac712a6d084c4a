package journal

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
)

// ErrCutOff refuses a new take on a host that confirms only landed events, while the host cannot land any.
var ErrCutOff = cell.Errorf(cell.Unavailable, "nothing was saved: this host has --ack landed, and takes no new claim, wake or adopt while it is not connected to its cell")

// AcksLanded reports whether the present epoch confirms appends only once they have landed.
func (j *Journal) AcksLanded() bool { return j.state.Enrolment.Ack.Landed }

// WantsOtherAck reports whether a new epoch would have another mode than the present one.
func (j *Journal) WantsOtherAck() bool { return j.nextAck().Landed != j.AcksLanded() }

// RequestedOtherAck reports whether the journal has asked for an epoch of another mode, and has yet to begin that epoch.
func (j *Journal) RequestedOtherAck() bool {
	return j.state.Next != nil && j.state.Next.Branch != nil && j.state.Next.Ack.Landed != j.AcksLanded()
}

// nextAck is the mode for an epoch that follows the present one. An adopter knows no flags, and keeps the mode. A host
// that confirms at the local sync goes on doing so in a cell of level 1, where the other mode could save nothing.
func (j *Journal) nextAck() lineage.Ack {
	if j.opt.Host == "" {
		return lineage.Ack{Landed: j.AcksLanded()}
	}
	return lineage.Ack{Landed: j.opt.AckLanded && (j.AcksLanded() || j.Level() >= level.Tracked)}
}

func (j *Journal) errAckNeedsLevel() error {
	return cell.Errorf(cell.Level, "--ack landed needs level %d, and this host knows its cell at level %d; nothing was saved. "+
		"Run `plimsoll cell upgrade`, and let the host reach the cell once", level.Tracked, j.Level())
}

// checkConnected refuses an append with a new take if the caller could get no answer to it.
func (j *Journal) checkConnected(call *Call, events Events, saved []dedupe.Saved) error {
	if !j.AcksLanded() || call == nil || !call.CutOff {
		return nil
	}
	for i, e := range events.All() {
		if e.Type.IsTake() && !saved[i].Duplicate {
			return ErrCutOff
		}
	}
	return nil
}

func (j *Journal) isForsaken(at place) bool {
	return lineage.IsForsaken(j.state.Forsaken, at)
}

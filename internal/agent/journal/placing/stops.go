package placing

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
)

// markUndated takes what dateStop made of an event, and returns what takes the place of that.
func (pl *Placer) markUndated(given *event.Event, a *Append, by moment, from running.Source) moment {
	if !running.Stops(given.Type) || given.Hold != "" || given.Tracked || !pl.clocks.PendingAfterReboot() {
		return by
	}
	if given.Time != event.Unset && (by.Spell != stamp.SoundName || given.Time != pl.list.Down().Time) {
		return by
	}
	return pl.clocks.NameUndated(by, from.Name, a.At.Time, a.Floor)
}

// dateStop keeps a sandbox from outliving its machine. A stop with no time, for a sandbox that was
// running when the machine went down, is dated then, and so is one that gives that very time. Any other event
// that follows the reboot gets its Down. dateStop takes an event as it was given and as it has been placed, its result, and what RecordOf made of it.
// It returns what takes the place of that.
func (pl *Placer) dateStop(given, placed *event.Event, result *placement, a *Append, from running.Source) moment {
	by := result.Record
	if !given.Type.IsLifecycle() {
		return by
	}
	ended := pl.list.EndOf(placed, result.seq, from)
	unsure := ended.Spell != event.Unset
	undated := given.Time == event.Unset || given.Time == ended.Time || unsure && pl.list.LastAlive == moment{Time: given.Time, Spell: ended.Spell}
	if ended.Time == event.Unset || given.Tracked || !running.Stops(given.Type) || !undated || given.Hold != "" {
		placed.Down = pl.list.DownFor(placed, result.seq, ended, from)
		result.DownUnchecked = unsure || ended.By != event.Unset
		return by
	}
	result.Presumed = given.Time == event.Unset && pl.list.MayHaveRunOn(placed)
	raisedIn, raisedBy := pl.clocks.ClockOf(ended.By)
	switch {
	case unsure:
		by = ended.Moment
	case raisedIn != nil: // it is shifted as the event that raised it is, but to no earlier than it was
		raisedBy.Delta, raisedBy.Least = 0, ended.Sound
		by = moment{Time: ended.Time, Spell: pl.clocks.NameOf(raisedBy, a.Floor)}
	case a.At.Unchecked:
		by = moment{Time: ended.Time, Spell: stamp.SoundName}
	case ended.Time >= placed.Time && given.Time == event.Unset:
		return by
	default:
		by = moment{}
	}
	// The time was read before the reboot, so the present clock casts no doubt on it.
	floor := result.least
	placed.Time, placed.ReportedTime, placed.ClockFault = ended.Time, event.Unset, false
	retime.Move(placed, max(ended.Time, floor), unsure && floor > ended.Time.Add(pl.maxSkew+stamp.CeilingLead))
	result.Amended = true
	return by
}

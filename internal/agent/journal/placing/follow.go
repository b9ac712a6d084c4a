package placing

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// The biller orders a sandbox's changes by their times. A rounded time, or one from a second clock, can put a change just
// before the change that it follows. Only the journal has that change's exact time, so the tracker says which changes follow.

// NoteRepeat says that the append has a change of a sandbox which was saved before, after the new event with a seq.
func (a *Append) NoteRepeat(name running.Name, after event.Seq) {
	if a.repeats == nil {
		a.repeats = map[running.Name]event.Seq{}
	}
	a.repeats[name] = after
}

// follow applies event.Hints.Follows to a change that has been placed.
func (pl *Placer) follow(given, placed *event.Event, result *placement, a *Append) {
	if given.Hints == nil || given.Change == "" || given.Type == event.Note {
		return
	}
	name, t := running.NameOf(given), retime.Billed(placed)
	last := a.changed[name]
	// The list's last change may be a later one, which the append gives again.
	if result.seq > a.repeats[name] && pl.list.SpellOf(name) == a.Spell && !pl.endsEarlierRun(given, t, last) {
		last = max(last, pl.list.LastChange(name))
	}
	if last > t && last.Sub(t) <= given.Hints.Follows {
		*placed = *given
		retime.Move(placed, last, true)
		retime.LiftAnew(placed, result.least)
		t, result.Amended = last, true
	}
	if a.changed == nil {
		a.changed = map[running.Name]event.Time{}
	}
	a.changed[name] = max(a.changed[name], t)
}

// endsEarlierRun applies event.Hints.MayEndEarlierRun to a change of some time. The list has yet to see the append's own changes,
// so it also takes the time of the last of those, or Unset.
func (pl *Placer) endsEarlierRun(given *event.Event, t, inAppend event.Time) bool {
	last := pl.list.LastTurn(running.NameOf(given))
	return given.Hints.MayEndEarlierRun && last.Live && (last.Twice && last.At < t || inAppend != event.Unset && inAppend < min(t, last.At))
}

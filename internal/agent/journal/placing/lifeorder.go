package placing

import (
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A caller's time that is near a slow wall clock, which has not shown it, is either true and late, or was
// worked out from that clock. It is taken for true unless that puts it before the take or stop that it follows from.

// appendTurns is what the events of one append have made of their sandboxes, as the list has only what is synced.
type appendTurns map[running.Name]running.Turn

// keepInLife places such an event again, by the wall clock, and updates d to say how it is now dated.
func (pl *Placer) keepInLife(given, placed *event.Event, result *placement, a *Append) {
	d, at := &result.Dating, &a.At
	present := at.Time
	if at.Blind { // it is no earlier than this
		present = a.Floor
	}
	if !at.Fault && !at.Blind || at.Wall.Add(pl.maxSkew) >= present {
		return
	}
	name := running.Name{Tenant: strings.Clone(given.Tenant), Sandbox: strings.Clone(given.Sandbox)}
	if a.turns == nil {
		a.turns = appendTurns{}
	}
	last, known := a.turns[name]
	if !known {
		last = pl.list.LastTurn(name)
	}
	t := given.Time
	takenForTrue := t != event.Unset && given.Hold == "" && !at.ByJournal && d.Uptime == nil && retime.Billed(placed) == t && (!at.Blind || !d.Unchecked())
	nearWall := t.Sub(at.Wall).Abs() <= min(stamp.LateWithin, present.Sub(t))
	// A true time is from before a boot that has no time yet, and so before a take or stop of that boot.
	kind := orderedAs(given.Type)
	before := last.Before(kind)
	turnedSince := at.Blind && t > at.Wall && before.ThisBoot
	since := before.At
	// A sandbox that is known only by its renews began with them, unless this is its take or the list has forgotten that.
	if since == event.Unset && (kind == event.Renew || running.Stops(kind)) && !pl.list.Incomplete() {
		since = before.Stray
	}
	// A tracker dates a missing note just before a late start, so that note can precede saved takes and stops.
	if takenForTrue && nearWall && given.Note != event.Missing && (t.Add(pl.maxSkew) < since || turnedSince) {
		*d = stamp.Dating{Present: at.Unchecked, Bare: true, Given: t, CallerClock: stamp.CallerClock{Doubt: stamp.ReadNear, Delta: clock.Offset(at.Time - at.Wall)}}
		if at.Blind {
			d.Doubt, d.Delta = stamp.ReadThere, clock.Offset(min(at.Wall-t, 0))
		}
		*placed = *given
		pl.clocks.Place(placed, d, at, a.Floor, result.least)
		result.Amended = true
	}
	if given.Type.IsLifecycle() {
		a.turns[name] = last.Then(given.Type, retime.Billed(placed), pl.clocks.ByThisBoot(*d))
	}
}

// orderedAs is the type by which an event is kept in order when the clock is wrong. Usage and notes follow their sandbox's
// events as a renew does, though no later event follows them.
func orderedAs(kind event.Type) event.Type {
	if kind.IsLifecycle() {
		return kind
	}
	return event.Renew
}

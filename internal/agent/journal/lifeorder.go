package journal

import (
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A caller's time that is near a slow wall clock, which has not shown it, is either true and late, or was
// worked out from that clock. It is taken for true unless that puts it before the take or stop that it follows from.

// appendTurns is what the events of one append have made of their sandboxes, as the list has only what is synced.
type appendTurns map[running.Name]running.Turn

// keepInLife places such an event again, by the wall clock, and updates d to say how it is now dated.
func (j *Journal) keepInLife(given, placed *event.Event, result *Saved, d *dating, at *reading, turns appendTurns) {
	present := at.time
	if at.blind { // it is no earlier than this
		present = j.floor
	}
	if !at.fault && !at.blind || at.wall.Add(j.opt.MaxSkew) >= present {
		return
	}
	name := running.Name{Tenant: strings.Clone(given.Tenant), Sandbox: strings.Clone(given.Sandbox)}
	last, known := turns[name]
	if !known {
		last = j.sandboxes.LastTurn(name)
	}
	t := given.Time
	takenForTrue := t != event.Unset && given.Hold == "" && !at.byJournal && d.uptime == nil && retime.Billed(placed) == t && (!at.blind || !d.unchecked())
	nearWall := t.Sub(at.wall).Abs() <= min(lateWithin, present.Sub(t))
	// A true time is from before a boot that has no time yet, and so before a take or stop of that boot.
	kind := orderedAs(given.Type)
	before := last.Before(kind)
	turnedSince := at.blind && t > at.wall && before.ThisBoot
	since := before.At
	// A sandbox that is known only by its renews began with them, unless this is its take or the list has forgotten that.
	if since == event.Unset && (kind == event.Renew || running.Stops(kind)) && !j.sandboxes.Incomplete() {
		since = before.Stray
	}
	// A tracker dates a missing note just before a late start, so that note can precede saved takes and stops.
	if takenForTrue && nearWall && given.Note != event.Missing && (t.Add(j.opt.MaxSkew) < since || turnedSince) {
		*d = dating{present: at.unchecked, bare: true, given: t, callerClock: callerClock{Doubt: readNear, Delta: clock.Offset(at.time - at.wall)}}
		if at.blind {
			d.Doubt, d.Delta = readThere, clock.Offset(min(at.wall-t, 0))
		}
		*placed = *given
		j.placeBy(placed, d, at)
		j.amend(given, placed, result)
	}
	if given.Type.IsLifecycle() {
		turns[name] = last.Then(given.Type, retime.Billed(placed), j.byThisBoot(*d))
	}
}

// byThisBoot reports whether an unchecked clock of this boot is taken to have given an event its time.
func (j *Journal) byThisBoot(d dating) bool {
	p := j.spells.named(d.Via)
	return d.Doubt != readElsewhere && (d.present || p != nil && p.BootID == j.opt.BootID)
}

// orderedAs is the type by which an event is kept in order when the clock is wrong. Usage and notes follow their sandbox's
// events as a renew does, though no later event follows them.
func orderedAs(kind event.Type) event.Type {
	if kind.IsLifecycle() {
		return kind
	}
	return event.Renew
}

package journal

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
)

// A slow boot's clock cannot say whether an event is from after the last sign of life, or from before the boot.
// So what such an event makes of a stop with no time is decided again by the shift, which has true times.

// lateEnds is when the reboot ended each sandbox that the shift has come by, or MaxTime for one that has had an event since.
type lateEnds map[running.Name]event.Time

// markUndated takes what recordOf made of a stop that was dated at its append, and names its record so that the shift can tell.
func (j *Journal) markUndated(given *event.Event, at reading, by moment, from running.Source) moment {
	doubtful := func(a alias) bool { return a.Doubt != readThere }
	if !at.blind || !from.Slow || by != (moment{}) || given.Time != event.Unset || given.Hold != "" || !running.Stops(given.Type) ||
		!slices.ContainsFunc(j.spells.Aliases, doubtful) {
		return by
	}
	return moment{Time: at.time, Spell: j.spells.nameOf(callerClock{Via: from.Spell, Undated: true}, j.floor)}
}

// slowBoot returns the true time before which an event is not of this boot, if a slow clock of this boot is being shifted.
func (j *Journal) slowBoot() event.Time {
	down := j.sandboxes.Down()
	for i := range j.spells.List {
		if p := &j.spells.List[i]; down.Time != event.Unset && down.Spell == event.Unset &&
			!p.Done && p.BootID == j.opt.BootID && *p.Shift > 0 && j.sandboxes.slow(p) {
			return (p.Offset + *p.Shift).At(-j.opt.MaxSkew)
		}
	}
	return event.Unset
}

// redateStop takes the shift's next event, at its true time, and its record.
func (j *Journal) redateStop(g *shifting, r *record, e *event.Event, by callerClock, least event.Time) {
	if g.boot == event.Unset {
		return
	}
	down := j.sandboxes.Down().Time
	ended := g.ends[nameOf(e)]
	undated := by.Undated || r.blindFrom == soundName && e.FirstTime() == down && ended > down
	if running.Stops(e.Type) && undated && ended != event.Unset && ended < g.boot && g.sandboxes.LastTime(nameOf(e)) < g.boot {
		unlift(e)
		move(e, ended, true)
		e.ClockFault = e.Moved() // even if the floor had already put it there
		tryLift(e, least)
	}
	switch p, _ := j.spells.clockOf(r.blindFrom); {
	case trueTime(e) >= g.boot:
		g.ends[ownName(e)] = event.MaxTime
	case running.Stops(e.Type) && ended != event.MaxTime:
		delete(g.ends, nameOf(e))
	case p != nil && p.BootID == j.opt.BootID:
		g.ends[ownName(e)] = max(ended, down, trueTime(e))
	}
}

// endOutlived ends in the list each sandbox whose events have all proved to be from before the boot.
func (j *Journal) endOutlived(g *shifting) {
	for name, ended := range g.ends {
		if ended < g.boot {
			j.sandboxes.EndAt(name, ended)
		}
	}
}

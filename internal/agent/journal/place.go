package journal

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/holds"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// freshWithin is how near the journal's own time a caller's must be to be taken as true, whatever the wall clock has shown.
const freshWithin = time.Second

// dating says which clock gave an event's time. That is decided once, here, and its record keeps the decision.
type dating struct {
	callerClock      // with neither Via nor present, the time plus Delta is true
	present     bool // Via is the spell of the append, which may have no name yet
	stamped     bool // the journal gave the time, when the append was called
	bare        bool // nothing names the clock that gave the time, so the journal has chosen one
	estimated   bool // the clock's boot ended before its error was measured
	given       event.Time
	// read is the given time plus Delta, but no later than the journal has seen that clock go. It is
	// set only for a clock that is not the present one.
	read event.Time
	// deferred is the part of Delta that only a shift applies. If the spell proves right, so does the caller's clock.
	deferred clock.Offset
	uptime   *event.Uptime // the reading that the caller gave with the time, or nil
}

// place gives an event a time that the floor and the clock allow. It returns the time that the
// caller gave, unless a hold overrides it.
func (j *Journal) place(e *event.Event, at *reading) (asked ownTime) {
	d := j.date(e, at)
	if e.Hold == "" {
		asked = ownTime{e.Time, e.Time}
	}
	if asked.given != event.Unset && d.uptime != nil && !d.unchecked() {
		asked.age += event.Time(d.Delta)
	}
	j.placeBy(e, &d, at)
	e.Guessed = j.needsMark(e, &d, at)
	return asked
}

// ownTime is the time that a caller gave, and the one that its age is judged by. They differ if an uptime has shown the clock's error.
type ownTime struct{ given, age event.Time }

func (j *Journal) date(e *event.Event, at *reading) dating {
	switch {
	case e.Hold != "":
		return j.dateHold(e.Hold, *at)
	case e.Time == event.Unset:
		return dating{present: at.unchecked, given: at.stamp, stamped: true}
	case j.uptimeOf(e, at).BootID != "":
		d := j.dateByUptime(e.Time, &e.Hints.Uptime, *at)
		d.bare = d.bare || e.Hints.Deduced
		return d
	case at.byJournal && at.byClock != Clock{}:
		return j.dateByClock(e.Time, at.byClock, *at)
	case at.byJournal:
		return j.dateByJournal(e.Time, *at)
	}
	own := *at
	own.byWall = at.byWall || e.Hints != nil // a tracker's daemon reads every time from the wall clock
	d := j.dateOwnTime(e.Time, own)
	if d.unchecked() && d.Delta != 0 && d.Doubt == readThere && !retime.HasRoomForFirstTime(e) { // it may be shifted and lifted yet
		d.given, d.Delta = d.given+event.Time(d.Delta-d.deferred), d.deferred
	}
	return d
}

func (d *dating) unchecked() bool { return d.present || d.Via != event.Unset }

// dateOwnTime takes a caller's time for the latest reading of the wall clock that it can be, and else for a true time.
func (j *Journal) dateOwnTime(t event.Time, at reading) dating {
	return j.dateByForeignClocks(j.dateBySeenClocks(t, at), at)
}

// dateByForeignClocks corrects a time that was taken for true, if a clock that only another journal saw has given it.
func (j *Journal) dateByForeignClocks(d dating, at reading) dating {
	t := d.given
	d.bare = true
	if len(j.recalled.Clocks) == 0 || at.unchecked || d.unchecked() || d.Delta != 0 {
		return d
	}
	if shift := j.foreignShift(t, t > at.time.Add(j.opt.MaxSkew), at.time); shift != 0 {
		return dating{bare: true, given: t, read: t + shift, callerClock: callerClock{Delta: clock.Offset(shift)}}
	}
	return d
}

// dateBySeenClocks goes by what this journal has seen of the wall clock.
func (j *Journal) dateBySeenClocks(t event.Time, at reading) dating {
	skew := j.opt.MaxSkew
	if !at.unchecked && !at.fault && len(j.spells.Walls) <= 1 {
		return dating{given: t}
	}
	w, ago := j.spells.Walls.showed(t, at, skew)
	lateness := at.time.Sub(t) // if it is true
	if w != nil && !w.right() && !at.blind && ago > skew && lateness >= -skew && (lateness.Abs() <= freshWithin && !at.byWall || ago > max(lateness, lateWithin)) {
		w = nil
	}
	if w != nil {
		return j.dateByWall(t, w, at)
	}
	d := dating{present: at.unchecked, given: t, callerClock: callerClock{Doubt: readElsewhere}}
	nearWall := t <= at.wall.Add(lateWithin) && t >= at.wall.Add(-lateWithin) || at.blind && t <= at.wall && t >= at.wall.Add(-at.boot-lateWithin)
	switch {
	case !nearWall:
	case at.blind:
		d.Doubt = readNear
	case lateness.Abs() > lateWithin:
		d.Doubt, d.Delta = readNear, clock.Offset(at.time-at.wall)
	}
	return d
}

// dateByWall puts a reading of the wall clock on the true clock or, until that is known, on the nearest spell's.
func (j *Journal) dateByWall(t event.Time, w *wall, at reading) (d dating) {
	by := w.Kept
	if w.Unchecked {
		present, p := clock.OffsetOf(at.time, at.boot), j.spells.nearest(w)
		switch {
		case w.BootID == j.opt.BootID && (p == nil || !at.unchecked || apart(present, w.Kept) <= apart(p.Offset, w.Kept)+clock.Offset(sameClock.Microseconds())):
			// Kept stands if it was nearly right, as in checkWalls. An event that is said again must get its exact time.
			if d.present = at.unchecked; !present.Within(sameClock, w.Kept) && (at.unchecked || !present.Within(j.opt.MaxSkew, w.Kept)) {
				by = present
			}
		case p == nil:
		case p.Shift != nil:
			by = p.Offset + *p.Shift
		default:
			by, d.Via = p.Offset, p.From
		}
	}
	if d.given = t; !by.Within(sameClock, w.Offset) {
		d.Delta = by - w.Offset
	}
	if d.unchecked() && d.Delta.Within(j.opt.MaxSkew, 0) {
		d.deferred = d.Delta
	}
	if w.BootID != j.opt.BootID && !d.Delta.Within(j.opt.MaxSkew, 0) {
		d.estimated = w.Unchecked || j.spells.Boots.IsGuessed(w.BootID)
	}
	if !d.present {
		d.read = min(t, w.Offset.At(w.To)) + event.Time(d.Delta)
	}
	return d
}

func apart(a, b clock.Offset) clock.Offset { return max(a-b, b-a) }

// dateHold goes by the clock that the token names.
func (j *Journal) dateHold(token string, at reading) dating {
	var d dating
	d.given, _ = holds.TimeOf(token) // the append has checked the token
	switch p := j.spells.ofHold(token, at.time); {
	case p == nil && j.holds.Get(token) == nil && d.given > at.time.Add(j.opt.MaxSkew), p == nil && holds.TagOf(token) != soundTag:
		d.present, d.Doubt, d.bare = at.unchecked, readElsewhere, true
		return d
	case p == nil:
	case p.stray() && p.Done && !at.unchecked && d.given <= at.time.Add(j.opt.MaxSkew):
		// Only its time ties the token to that spell, and a clock that has proved right can have given the same time since.
		d.estimated = true
	case p.Shift != nil:
		d.Delta, d.estimated = *p.Shift, p.stray() || j.spells.Boots.IsGuessed(p.BootID)
	default:
		d.Via = p.From
	}
	d.read = d.given + event.Time(d.Delta)
	return d
}

func (j *Journal) placeBy(e *event.Event, d *dating, at *reading) {
	skew := j.opt.MaxSkew
	// No sound clock is this far below a floor that it has itself given.
	wrong := d.present && j.floor > at.time.Add(skew+ceilingLead)
	latest := at.time
	if d.unchecked() || at.unchecked { // the present clock says nothing of another's time
		latest = max(latest, d.read)
	}
	// A clock's error can have been measured against a cell clock that was ahead. The correction then puts a past reading in the future.
	overcorrected := d.Delta != 0 && d.read > latest.Add(skew)
	d.estimated = d.estimated || overcorrected
	e.Time = d.given
	retime.Move(e, max(e.Time+event.Time(d.Delta-d.deferred), 1), true)
	switch floor := j.granting.floorOf(e.Tenant, j.floor); {
	case overcorrected: // the same cell clock may have left the floor in the future too
		retime.Move(e, latest, true)
		retime.LiftAnew(e, floor)
	case e.Time > latest.Add(skew) && e.Time >= floor:
		retime.Move(e, max(latest, floor), wrong || at.fault)
	case e.Time < floor && wrong && d.Doubt == readThere:
		retime.Move(e, floor, true)
	case e.Time < floor:
		retime.LiftAnew(e, floor)
	}
}

// recordOf returns the name of the clock that an event's record must have, and its reading. That is the
// zero value if the record of the append will do, which has the name present.
func (j *Journal) recordOf(d dating, present event.Time, at *reading) moment {
	if d.present {
		d.Via, d.read = present, at.time
	}
	switch {
	case d.Via == present && (present == event.Unset || d.callerClock == callerClock{Via: present}):
		return moment{}
	case d.Via == event.Unset:
		return moment{Time: max(d.read, 1), Spell: soundName}
	}
	return moment{Time: max(d.read, 1), Spell: j.spells.nameOf(d.callerClock, j.floor)}
}

package stamp

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/holds"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// FreshWithin is how near the journal's own time a caller's must be to be taken as true, whatever the wall clock has shown.
const FreshWithin = time.Second

// Dating says which clock gave an event's time. That is decided once, here, and its record keeps the decision.
type Dating struct {
	CallerClock      // with neither Via nor present, the time plus Delta is true
	Present     bool // Via is the spell of the append, which may have no name yet
	stamped     bool // the journal gave the time, when the append was called
	Bare        bool // nothing names the clock that gave the time, so the journal has chosen one
	Estimated   bool // the clock's boot ended before its error was measured
	Given       event.Time
	// read is the given time plus Delta, but no later than the journal has seen that clock go. It is
	// set only for a clock that is not the present one.
	read event.Time
	// deferred is the part of Delta that only a shift applies. If the spell proves right, so does the caller's clock.
	deferred clock.Offset
	Uptime   *event.Uptime // the reading that the caller gave with the time, or nil
}

// Date decides which clock gave an event's time. It changes nothing.
func (s *Clocks) Date(e *event.Event, at *Reading) Dating {
	switch {
	case e.Hold != "":
		return s.dateHold(e.Hold, *at)
	case e.Time == event.Unset:
		return Dating{Present: at.Unchecked, Given: at.Stamp, stamped: true}
	case s.UptimeOf(e, at).BootID != "":
		read := &e.Hints.Uptime
		if s.uptimeLead != 0 {
			read = new(s.OwnUptime(e.Time, *read))
		}
		d := s.dateByUptime(e.Time, read, *at)
		d.Bare = d.Bare || e.Hints.Deduced
		return d
	case at.ByJournal && at.ByClock != Clock{}:
		return s.dateByClock(e.Time, at.ByClock, *at)
	case at.ByJournal:
		return s.dateByJournal(e.Time, *at)
	}
	own := *at
	own.ByWall = at.ByWall || e.Hints != nil // a tracker's daemon reads every time from the wall clock
	d := s.DateOwnTime(e.Time, own)
	if d.Unchecked() && d.Delta != 0 && d.Doubt == ReadThere && !retime.HasRoomForFirstTime(e) { // it may be shifted and lifted yet
		d.Given, d.Delta = d.Given+event.Time(d.Delta-d.deferred), d.deferred
	}
	return d
}

// Unchecked reports whether the time is by a clock whose error is not known yet.
func (d *Dating) Unchecked() bool { return d.Present || d.Via != event.Unset }

// DateOwnTime takes a caller's time for the latest reading of the wall clock that it can be, and else for a true time.
func (s *Clocks) DateOwnTime(t event.Time, at Reading) Dating {
	return s.dateByForeignClocks(s.dateBySeenClocks(t, at), at)
}

// dateByForeignClocks corrects a time that was taken for true, if a clock that only another journal saw has given it.
func (s *Clocks) dateByForeignClocks(d Dating, at Reading) Dating {
	t := d.Given
	d.Bare = true
	if len(s.foreign.Clocks) == 0 || at.Unchecked || d.Unchecked() || d.Delta != 0 {
		return d
	}
	if shift := s.ForeignShift(t, t > at.Time.Add(s.maxSkew), at.Time); shift != 0 {
		return Dating{Bare: true, Given: t, read: t + shift, CallerClock: CallerClock{Delta: clock.Offset(shift)}}
	}
	return d
}

// dateBySeenClocks goes by what this journal has seen of the wall clock.
func (s *Clocks) dateBySeenClocks(t event.Time, at Reading) Dating {
	skew := s.maxSkew
	if !at.Unchecked && !at.Fault && len(s.Walls) <= 1 {
		return Dating{Given: t}
	}
	w, ago := s.Walls.showed(t, at, skew)
	lateness := at.Time.Sub(t) // if it is true
	if w != nil && !w.right() && !at.Blind && ago > skew && lateness >= -skew && (lateness.Abs() <= FreshWithin && !at.ByWall || ago > max(lateness, LateWithin)) {
		w = nil
	}
	if w != nil {
		return s.dateByWall(t, w, at)
	}
	d := Dating{Present: at.Unchecked, Given: t, CallerClock: CallerClock{Doubt: ReadElsewhere}}
	nearWall := t <= at.Wall.Add(LateWithin) && t >= at.Wall.Add(-LateWithin) || at.Blind && t <= at.Wall && t >= at.Wall.Add(-at.Boot-LateWithin)
	switch {
	case !nearWall:
	case at.Blind:
		d.Doubt = ReadNear
	case lateness.Abs() > LateWithin:
		d.Doubt, d.Delta = ReadNear, clock.Offset(at.Time-at.Wall)
	}
	return d
}

// dateByWall puts a reading of the wall clock on the true clock or, until that is known, on the nearest spell's.
func (s *Clocks) dateByWall(t event.Time, w *wall, at Reading) (d Dating) {
	by := w.Kept
	if w.Unchecked {
		present, p := clock.OffsetOf(at.Time, at.Boot), s.nearest(w)
		switch {
		case w.BootID == s.bootID && (p == nil || !at.Unchecked || apart(present, w.Kept) <= apart(p.Offset, w.Kept)+clock.Offset(SameClock.Microseconds())):
			// Kept stands if it was nearly right, as in checkWalls. An event that is said again must get its exact time.
			if d.Present = at.Unchecked; !present.Within(SameClock, w.Kept) && (at.Unchecked || !present.Within(s.maxSkew, w.Kept)) {
				by = present
			}
		case p == nil:
		case p.Shift != nil:
			by = p.Offset + *p.Shift
		default:
			by, d.Via = p.Offset, p.From
		}
	}
	if d.Given = t; !by.Within(SameClock, w.Offset) {
		d.Delta = by - w.Offset
	}
	if d.Unchecked() && d.Delta.Within(s.maxSkew, 0) {
		d.deferred = d.Delta
	}
	if w.BootID != s.bootID && !d.Delta.Within(s.maxSkew, 0) {
		d.Estimated = w.Unchecked || s.Boots.IsGuessed(w.BootID)
	}
	if !d.Present {
		d.read = min(t, w.Offset.At(w.To)) + event.Time(d.Delta)
	}
	return d
}

func apart(a, b clock.Offset) clock.Offset { return max(a-b, b-a) }

// dateHold goes by the clock that the token names.
func (s *Clocks) dateHold(token string, at Reading) Dating {
	var d Dating
	d.Given, _ = holds.TimeOf(token) // the append has checked the token
	switch p := s.ofHold(token, at.Time); {
	case p == nil && s.holds.Get(token) == nil && d.Given > at.Time.Add(s.maxSkew), p == nil && holds.TagOf(token) != soundTag:
		d.Present, d.Doubt, d.Bare = at.Unchecked, ReadElsewhere, true
		return d
	case p == nil:
	case p.Stray() && p.Done && !at.Unchecked && d.Given <= at.Time.Add(s.maxSkew):
		// Only its time ties the token to that spell, and a clock that has proved right can have given the same time since.
		d.Estimated = true
	case p.Shift != nil:
		d.Delta, d.Estimated = *p.Shift, p.Stray() || s.Boots.IsGuessed(p.BootID)
	default:
		d.Via = p.From
	}
	d.read = d.Given + event.Time(d.Delta)
	return d
}

// Place gives an event the time of its dating. A time in the future goes to the present, and a time before least is
// lifted to it. least is the journal's floor, or the start of the tenant's grant if that is later.
func (s *Clocks) Place(e *event.Event, d *Dating, at *Reading, floor, least event.Time) {
	skew := s.maxSkew
	// No sound clock is this far below a floor that it has itself given.
	wrong := d.Present && floor > at.Time.Add(skew+CeilingLead)
	latest := at.Time
	if d.Unchecked() || at.Unchecked { // the present clock says nothing of another's time
		latest = max(latest, d.read)
	}
	// A clock's error can have been measured against a cell clock that was ahead. The correction then puts a past reading in the future.
	overcorrected := d.Delta != 0 && d.read > latest.Add(skew)
	d.Estimated = d.Estimated || overcorrected
	e.Time = d.Given
	retime.Move(e, max(e.Time+event.Time(d.Delta-d.deferred), 1), true)
	switch {
	case overcorrected: // the same cell clock may have left the floor in the future too
		retime.Move(e, latest, true)
		retime.LiftAnew(e, least)
	case e.Time > latest.Add(skew) && e.Time >= least:
		retime.Move(e, max(latest, least), wrong || at.Fault)
	case e.Time < least && wrong && d.Doubt == ReadThere:
		retime.Move(e, least, true)
	case e.Time < least:
		retime.LiftAnew(e, least)
	}
}

// RecordOf returns the name of the clock that an event's record must have, and its reading. That is the
// zero value if the record of the append will do, which has the name present.
func (s *Clocks) RecordOf(d Dating, present event.Time, at *Reading, floor event.Time) moment {
	if d.Present {
		d.Via, d.read = present, at.Time
	}
	switch {
	case d.Via == present && (present == event.Unset || d.CallerClock == CallerClock{Via: present}):
		return moment{}
	case d.Via == event.Unset:
		return moment{Time: max(d.read, 1), Spell: SoundName}
	}
	return moment{Time: max(d.read, 1), Spell: s.NameOf(d.CallerClock, floor)}
}

package inventory

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// NoteAlive records in the vitals that the machine is up.
func (s *List) NoteAlive(at stamp.Reading, now clock.Now) {
	v := &s.Vitals
	if v.BootID != s.bootID {
		v.Opened, v.Least, v.Step = now.Boot, 0, stamp.Step{}
	}
	s.clocks.NoteBoot(now)
	v.BootID, v.Time, v.Boot, v.Stretch = s.bootID, at.Time, now.Boot, s.clocks.Boots.Place()
	// A change of Least costs a sync, so a step back lowers it only if it must.
	if !at.Unchecked && (v.Least == 0 || at.Time < max(v.Least.At(v.Opened), v.Least.At(now.Boot-s.maxSkew))) {
		if v.Least != 0 {
			s.noteStepBelow()
		}
		s.noteOffset(clock.OffsetOf(at.Time, now.Boot))
	}
}

// Source says which of the times in a record of that spell, if any, are from before the last reboot:
// those before the boot began, and those up to the last sign of life that this boot's clock did not give.
func (s *List) Source(name event.Time) running.Source {
	return s.sourceIn(s.Vitals.BootSpan(), name, false)
}

// sourceIn is source for a record that was saved in the given boot, if that is known. With unshifted, no shift has taken its events back.
func (s *List) sourceIn(b stamp.BootSpan, name event.Time, unshifted bool) running.Source {
	var from running.Source
	down, offset, since := s.Down().Time, b.Least, b.Opened
	if down == event.Unset || b.ID == "" {
		return from
	}
	p, by := s.clocks.ClockOf(name)
	from.Name, from.Elsewhere = name, by.Doubt == stamp.ReadElsewhere
	readHere := p != nil && !p.Stray() && by.Doubt == stamp.ReadThere && p.BootID == b.ID
	if readHere { // a caller may have read this boot's clock before the journal opened
		since = 0
	}
	switch last := s.clocks.LastOf(b.ID); {
	case name == event.Unset && offset == 0 && last != nil && last.Shift != nil: // the mark is from before the boot's first checked time
		offset = last.Offset + *last.Shift
	case p == nil || p.Stray():
	case p.Shift == nil || *p.Shift > 0 && s.slow(p): // a slow clock's events go by their first times, shifted or not
		from.Spell, from.Slow, offset = p.From, s.slow(p), p.Offset
		from.Shown = from.Slow && readHere
	case !p.Done && *p.Shift < 0 && unshifted: // they are judged as they first were
		from.Spell, offset, down = p.From, p.Offset, cmp.Or(p.Down.Time, down)
	default: // the record may have been shifted
		offset = min(p.Offset, p.Offset+*p.Shift)
	}
	switch {
	case p != nil && !p.Stray() && p.BootID != b.ID, offset == 0 && name != event.Unset:
		from.Until = event.MaxTime
	case offset == 0:
		from.Until = down
	default:
		from.Until = max(offset.At(-s.maxSkew), min(down, offset.At(since)-1))
	}
	return from
}

// NamesEarlierBoot reports whether an event's uptime is of an earlier boot that the journal has seen, and its time is from before
// this boot opened the journal. A time alone cannot tell where boots overlap, as those of a container do.
func (s *List) NamesEarlierBoot(e *event.Event, at event.Time) bool {
	v := &s.Vitals
	if e.Hints == nil || e.Hints.Deduced || e.Hints.Uptime.BootID == s.bootID || v.Least == 0 {
		return false
	}
	return at < v.Least.At(v.Opened) && s.clocks.Walls.Saw(e.Hints.Uptime.BootID)
}

// PrecedesBoot reports whether a true time is from before the machine came up after a reboot.
func (s *List) PrecedesBoot(at event.Time) bool {
	return s.Down().Time != event.Unset && s.Vitals.Least != 0 && at < s.Vitals.Least.At(0)
}

// takenBack reports whether some of the events are earlier than they first were, as after a fast clock's shift.
func takenBack(c *event.Columns) bool {
	for _, e := range c.All() {
		if e.Time < e.FirstTime() {
			return true
		}
	}
	return false
}

// slow reports whether a spell's clock began behind the times before it.
func (s *List) slow(p *stamp.Spell) bool {
	return event.Time(p.Start) < max(p.From.Add(-s.maxSkew), s.Down().Time)
}

// LoadVitals reads what the previous process left, and reports whether the machine has rebooted since.
// A process that is not the host's own finds no reboot.
func (s *List) LoadVitals(m stamp.Marked, bootID string, owner bool) (rebooted bool) {
	s.Vitals = m.Vitals
	if s.Vitals.Time == event.Unset { // the first release kept only the basis
		s.Vitals.BootID, s.Vitals.Time = m.Basis.BootID, m.Basis.Time
	}
	s.resumeLeast()
	s.LastAlive = s.lastSignOfLife()
	s.clocks.Resume(m, s.Vitals, s.LastAlive, owner)
	if !owner || s.Vitals.Time == event.Unset || s.Vitals.BootID == bootID {
		return false
	}
	s.addReboot(stamp.Reboot{After: s.history.End(), LastAlive: s.LastAlive, Ended: s.Vitals.BootSpan()})
	return true
}

// lastSignOfLife is the later of the mark and the last record. If their boot ended in a spell, it is
// by that spell's clock, whatever the wall clock did after the spell's last event.
func (s *List) lastSignOfLife() moment {
	alive := moment{Time: s.Vitals.Time}
	if p := s.clocks.LastOf(s.Vitals.BootID); p != nil {
		read := max(p.Offset.At(s.Vitals.Boot), event.Time(p.Start))
		if !p.Done || read <= event.Time(p.End) {
			alive = moment{Time: read, Spell: p.From}
		}
	}
	if last := s.history.LastRecord(); last != nil && s.savedByClockOf(alive, last.BlindFrom, last.SavedAt) {
		if p := s.clocks.Named(alive.Spell); p == nil || p.Shift == nil { // or else the record may have been shifted
			alive.Time = max(alive.Time, last.SavedAt)
		}
	}
	return s.clocks.Resolve(alive)
}

// savedByClockOf reports whether the time at which a record was saved compares with a sign of life. A record of callers' times
// has a name of its own. It counts if that name stands for the same spell, and the clock cannot have stepped since the sign.
func (s *List) savedByClockOf(alive moment, name, savedAt event.Time) bool {
	if name == alive.Spell {
		return true
	}
	p, _ := s.clocks.ClockOf(name)
	return p != nil && p.From == alive.Spell && savedAt.Sub(alive.Time) <= s.maxSkew
}

// redateDeaths shifts every time at which the machine went down, if its spell's shift has been chosen.
func (s *List) redateDeaths() {
	s.LastAlive = s.clocks.Resolve(s.LastAlive)
	s.Vitals.Reboots = slices.Clone(s.Vitals.Reboots) // a mark that is being written shares them
	for _, reboots := range [][]stamp.Reboot{s.clocks.Unlisted.Reboots, s.Vitals.Reboots} {
		for i := range reboots {
			reboots[i].LastAlive = s.clocks.Resolve(reboots[i].LastAlive)
		}
	}
	for i := range s.Downs {
		s.Downs[i] = s.clocks.Resolve(s.Downs[i])
	}
	s.Redate(s.clocks.Resolve)
}

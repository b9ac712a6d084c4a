package journal

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// moment is a time that may still have to be shifted with a spell.
type moment = running.Moment

// LastAlive is the last time at which the journal's previous process is known to have run, or Unset.
func (j *Journal) LastAlive() event.Time { return j.sandboxes.lastAlive.Time }

// NoteAlive records for the next mark that the machine is up. A process that only adopts or seals
// the journal says nothing about its host.
func (j *Journal) NoteAlive(now clock.Now) {
	j.noteVitals(now)
	j.noteWall(now)
}

func (j *Journal) noteVitals(now clock.Now) {
	if j.opt.Host == "" {
		return
	}
	v, at := &j.sandboxes.vitals, j.ReadClocks(now)
	if v.BootID != j.opt.BootID {
		v.Opened, v.Least, v.Step = now.Boot, 0, stamp.Step{}
	} else if v.Boot > 0 {
		j.noteStepBack(at)
	}
	j.stepBack.resumed = true
	j.spells.NoteBoot(now)
	v.BootID, v.Time, v.Boot, v.Stretch = j.opt.BootID, at.Time, now.Boot, j.spells.Boots.Place()
	// A change of Least costs a sync, so a step back lowers it only if it must.
	if !at.Unchecked && (v.Least == 0 || at.Time < max(v.Least.At(v.Opened), v.Least.At(now.Boot-j.opt.MaxSkew))) {
		if v.Least != 0 {
			j.sandboxes.noteStepBelow()
		}
		j.sandboxes.noteOffset(clock.OffsetOf(at.Time, now.Boot))
	}
}

// noteWall records what the wall clock shows. An adopter's looks are kept aside.
func (j *Journal) noteWall(now clock.Now) {
	if j.opt.Host == "" {
		if j.state.Epoch != 0 && j.failed == nil && j.lock != nil {
			j.spells.LookAside(now, j.mark.Number+1)
		}
		return
	}
	j.spells.NoteWall(now, stamp.Standing{Floor: j.floor, Enrolled: j.state.Epoch != 0, Stopped: j.failed != nil, Closed: j.lock == nil})
}

// resumeUnenrolled takes up what the wall clock has shown, which is all that a journal with no epoch can have recorded.
func (j *Journal) resumeUnenrolled(now clock.Now) error {
	if err := j.spells.LoadUnenrolled(j.mark.Vitals); err != nil {
		return err
	}
	j.noteWall(now)
	return j.markReboot(now)
}

// source says which of the times in a record of that spell, if any, are from before the last reboot:
// those before the boot began, and those up to the last sign of life that this boot cannot have stamped.
func (s *sandboxes) source(name event.Time) running.Source {
	return s.sourceIn(s.vitals.BootSpan(), name, false)
}

// sourceIn is source for a record that was saved in the given boot, if that is known. With unshifted, no shift has taken its events back.
func (s *sandboxes) sourceIn(b stamp.BootSpan, name event.Time, unshifted bool) running.Source {
	var from running.Source
	down, offset := s.Down().Time, b.Least
	if down == event.Unset || b.ID == "" {
		return from
	}
	p, by := s.spells.ClockOf(name)
	from.Name, from.Elsewhere = name, by.Doubt == stamp.ReadElsewhere
	switch last := s.spells.LastOf(b.ID); {
	case name == event.Unset && offset == 0 && last != nil && last.Shift != nil: // the mark is from before the boot's first checked time
		offset = last.Offset + *last.Shift
	case p == nil || p.Stray():
	case p.Shift == nil || *p.Shift > 0 && s.slow(p): // a slow clock's events go by their first times, shifted or not
		from.Spell, from.Slow, offset = p.From, s.slow(p), p.Offset
		from.Shown = from.Slow && by.Doubt == stamp.ReadThere && p.BootID == b.ID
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
		from.Until = max(offset.At(-s.maxSkew), min(down, offset.At(b.Opened)-1))
	}
	return from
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
func (s *sandboxes) slow(p *stamp.Spell) bool {
	return event.Time(p.Start) < max(p.From.Add(-s.maxSkew), s.Down().Time)
}

// loadVitals reads what the previous process left, and reports whether the machine has rebooted since.
// A process that is not the host's own finds no reboot.
func (s *sandboxes) loadVitals(m stamp.Marked, bootID string, owner bool) (rebooted bool) {
	s.vitals = m.Vitals
	if s.vitals.Time == event.Unset { // the first release kept only the basis
		s.vitals.BootID, s.vitals.Time = m.Basis.BootID, m.Basis.Time
	}
	s.resumeLeast()
	s.lastAlive = s.lastSignOfLife()
	s.spells.Resume(m, s.vitals, s.lastAlive, owner)
	if !owner || s.vitals.Time == event.Unset || s.vitals.BootID == bootID {
		return false
	}
	s.addReboot(stamp.Reboot{After: s.history.End(), LastAlive: s.lastAlive, Ended: s.vitals.BootSpan()})
	return true
}

// lastSignOfLife is the later of the mark and the last record. If their boot ended in a spell, it is
// by that spell's clock, whatever the wall clock did after the spell's last event.
func (s *sandboxes) lastSignOfLife() moment {
	alive := moment{Time: s.vitals.Time}
	if p := s.spells.LastOf(s.vitals.BootID); p != nil {
		read := max(p.Offset.At(s.vitals.Boot), event.Time(p.Start))
		if !p.Done || read <= event.Time(p.End) {
			alive = moment{Time: read, Spell: p.From}
		}
	}
	if last := s.history.LastRecord(); last != nil && s.savedByClockOf(alive, last.BlindFrom, last.SavedAt) {
		if p := s.spells.Named(alive.Spell); p == nil || p.Shift == nil { // or else the record may have been shifted
			alive.Time = max(alive.Time, last.SavedAt)
		}
	}
	return s.spells.Resolve(alive)
}

// savedByClockOf reports whether the time at which a record was saved compares with a sign of life. A record of callers' times
// has a name of its own. It counts if that name stands for the same spell, and the clock cannot have stepped since the sign.
func (s *sandboxes) savedByClockOf(alive moment, name, savedAt event.Time) bool {
	if name == alive.Spell {
		return true
	}
	p, _ := s.spells.ClockOf(name)
	return p != nil && p.From == alive.Spell && savedAt.Sub(alive.Time) <= s.maxSkew
}

// redateDeaths shifts every time at which the machine went down, if its spell's shift has been chosen.
func (s *sandboxes) redateDeaths() {
	s.lastAlive = s.spells.Resolve(s.lastAlive)
	s.vitals.Reboots = slices.Clone(s.vitals.Reboots) // a mark that is being written shares them
	for _, reboots := range [][]stamp.Reboot{s.spells.Unlisted.Reboots, s.vitals.Reboots} {
		for i := range reboots {
			reboots[i].LastAlive = s.spells.Resolve(reboots[i].LastAlive)
		}
	}
	for i := range s.downs {
		s.downs[i] = s.spells.Resolve(s.downs[i])
	}
	s.Redate(s.spells.Resolve)
}

// markReboot syncs a reboot before any event follows it, or the next start would put it after those.
func (j *Journal) markReboot(now clock.Now) error {
	j.noteVitals(now)
	m := j.newMark()
	err := writeMark(j.marks, m)
	if err == nil {
		j.mark = m
	} else if !disk.IsFull(err) {
		return err
	}
	return nil
}

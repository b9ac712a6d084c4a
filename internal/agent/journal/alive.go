package journal

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/boots"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// vitals is the part of the mark that says when the journal's machine was last known to be up.
type vitals struct {
	BootID  string        `json:"boot_id"`
	Time    event.Time    `json:"time"`
	Boot    time.Duration `json:"boot,omitzero"`    // the boot-time clock at Time
	Reboots []reboot      `json:"reboots,omitzero"` // that the file of sandboxes may not show, oldest first
	// The boot-time clock when this boot first opened the journal, and the least offset of a checked time since, to within the skew.
	Opened  time.Duration `json:"opened,omitzero"`
	Least   clock.Offset  `json:"least,omitzero,string"`
	Step    step          `json:"step,omitzero"`
	Stretch boots.Place   `json:"stretch,omitzero"` // that Time is in

	Running running.Census `json:"running,omitzero"` // for a start that has lost the list
}

// reboot is the place in the journal at which its machine went down.
type reboot struct {
	After     place  `json:"after"`
	LastAlive moment `json:"alive"`
	Ended     boot   `json:"ended,omitzero"` // so that its events are replayed as they were first noted
}

// boot is what tells the times of one boot from those before it. Its fields are those of the vitals.
type boot struct {
	ID     string        `json:"id"`
	Opened time.Duration `json:"opened,omitzero"`
	Least  clock.Offset  `json:"least,omitzero,string"`
}

func (v *vitals) boot() boot { return boot{v.BootID, v.Opened, v.Least} }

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
	v, at := &j.sandboxes.vitals, j.read(now)
	if v.BootID != j.opt.BootID {
		v.Opened, v.Least, v.Step = now.Boot, 0, step{}
	} else if v.Boot > 0 {
		j.noteStepBack(at)
	}
	j.stepBack.resumed = true
	j.spells.look(now, j.behind(now))
	v.BootID, v.Time, v.Boot, v.Stretch = j.opt.BootID, at.time, now.Boot, j.spells.Boots.Place()
	// A change of Least costs a sync, so a step back lowers it only if it must.
	if !at.unchecked && (v.Least == 0 || at.time < max(v.Least.At(v.Opened), v.Least.At(now.Boot-j.opt.MaxSkew))) {
		if v.Least != 0 {
			j.sandboxes.noteStepBelow()
		}
		j.sandboxes.noteOffset(clock.OffsetOf(at.time, now.Boot))
	}
}

// noteWall records what the wall clock shows. Once the time is known, so is the error of all that it has shown.
func (j *Journal) noteWall(now clock.Now) {
	if j.opt.Host == "" {
		j.lookAside(now)
		return
	}
	s, at := &j.spells, j.read(now)
	s.look(now, j.behind(now))
	newBoots := s.newBoots
	changed := s.Walls.note(j.opt.BootID, at, j.opt.MaxSkew) || newBoots
	s.newBoots = false
	s.Walls[len(s.Walls)-1].Floor = j.floor
	if !at.unchecked && !slices.ContainsFunc(s.List, func(p spell) bool { return p.Shift == nil }) {
		changed = s.checkWalls(clock.OffsetOf(at.time, now.Boot)) || changed
	}
	if !at.unchecked && s.LostUntil == event.MaxTime {
		s.LostUntil, changed = at.time, true
	}
	switch s.newWalls = s.newWalls || changed; {
	case !s.newWalls || len(s.Walls)+len(s.Undated) == 1 && !newBoots || j.lock == nil: // the mark has the first, and a closed journal writes nothing
	case j.state.Epoch == 0: // there is no floor to name a spell by, so they stay new
		if changed {
			_ = s.save()
		}
	case j.failed != nil:
		s.newWalls = false
		_ = s.saveWallsAlone(at, now, j.floor) // as far as the disk allows
	case at.blind && s.lastOf(j.opt.BootID) == nil:
		s.newWalls, s.unsaved = false, true
		s.of(at, now, j.floor) // a boot with no spell would never be dated
	default:
		s.newWalls = false
		_ = s.save() // this process knows it all the same
	}
}

// resumeUnenrolled takes up what the wall clock has shown, which is all that a journal with no epoch can have recorded.
func (j *Journal) resumeUnenrolled(now clock.Now) error {
	filed := newSpells(j.opt)
	if err := filed.load(); err != nil {
		return err
	}
	j.spells.files, j.spells.Number = filed.files, filed.Number
	j.spells.Walls, j.spells.Undated = filed.Walls, filed.Undated
	j.spells.resumeWalls(basis{}, j.mark.Vitals)
	j.spells.Boots = slices.DeleteFunc(filed.Boots, func(s boots.Stretch) bool { return s.KernelID != j.opt.BootID })
	j.spells.resumeBoots(j.mark.Vitals, moment{})
	j.noteWall(now)
	return j.markReboot(now)
}

// source says which of the times in a record of that spell, if any, are from before the last reboot:
// those before the boot began, and those up to the last sign of life that this boot cannot have stamped.
func (s *sandboxes) source(name event.Time) running.Source {
	return s.sourceIn(s.vitals.boot(), name, false)
}

// sourceIn is source for a record that was saved in the given boot, if that is known. With unshifted, no shift has taken its events back.
func (s *sandboxes) sourceIn(b boot, name event.Time, unshifted bool) running.Source {
	var from running.Source
	down, offset := s.Down().Time, b.Least
	if down == event.Unset || b.ID == "" {
		return from
	}
	p, by := s.spells.clockOf(name)
	from.Name, from.Elsewhere = name, by.Doubt == readElsewhere
	switch last := s.spells.lastOf(b.ID); {
	case name == event.Unset && offset == 0 && last != nil && last.Shift != nil: // the mark is from before the boot's first checked time
		offset = last.Offset + *last.Shift
	case p == nil || p.stray():
	case p.Shift == nil || *p.Shift > 0 && s.slow(p): // a slow clock's events go by their first times, shifted or not
		from.Spell, from.Slow, offset = p.From, s.slow(p), p.Offset
		from.Shown = from.Slow && by.Doubt == readThere && p.BootID == b.ID
	case !p.Done && *p.Shift < 0 && unshifted: // they are judged as they first were
		from.Spell, offset, down = p.From, p.Offset, cmp.Or(p.Down.Time, down)
	default: // the record may have been shifted
		offset = min(p.Offset, p.Offset+*p.Shift)
	}
	switch {
	case p != nil && !p.stray() && p.BootID != b.ID, offset == 0 && name != event.Unset:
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
func (s *sandboxes) slow(p *spell) bool {
	return event.Time(p.Start) < max(p.From.Add(-s.maxSkew), s.Down().Time)
}

// loadVitals reads what the previous process left, and reports whether the machine has rebooted since.
// A process that is not the host's own finds no reboot.
func (s *sandboxes) loadVitals(m mark, bootID string, owner bool) (rebooted bool) {
	s.vitals = m.Vitals
	if s.vitals.Time == event.Unset { // the first release kept only the basis
		s.vitals.BootID, s.vitals.Time = m.Basis.BootID, m.Basis.Time
	}
	s.resumeLeast()
	s.lastAlive = s.lastSignOfLife()
	s.spells.resumeWalls(m.Basis, s.vitals)
	s.spells.resumeBoots(s.vitals, s.lastAlive)
	s.spells.resumeAside(m, owner)
	if !owner || s.vitals.Time == event.Unset || s.vitals.BootID == bootID {
		return false
	}
	s.addReboot(reboot{s.history.end(), s.lastAlive, s.vitals.boot()})
	return true
}

// lastSignOfLife is the later of the mark and the last record. If their boot ended in a spell, it is
// by that spell's clock, whatever the wall clock did after the spell's last event.
func (s *sandboxes) lastSignOfLife() moment {
	alive := moment{Time: s.vitals.Time}
	if p := s.spells.lastOf(s.vitals.BootID); p != nil {
		read := max(p.Offset.At(s.vitals.Boot), event.Time(p.Start))
		if !p.Done || read <= event.Time(p.End) {
			alive = moment{Time: read, Spell: p.From}
		}
	}
	if last := s.history.LastRecord(); last != nil && s.savedByClockOf(alive, last.BlindFrom, last.SavedAt) {
		if p := s.spells.named(alive.Spell); p == nil || p.Shift == nil { // or else the record may have been shifted
			alive.Time = max(alive.Time, last.SavedAt)
		}
	}
	return s.spells.resolve(alive)
}

// savedByClockOf reports whether the time at which a record was saved compares with a sign of life. A record of callers' times
// has a name of its own. It counts if that name stands for the same spell, and the clock cannot have stepped since the sign.
func (s *sandboxes) savedByClockOf(alive moment, name, savedAt event.Time) bool {
	if name == alive.Spell {
		return true
	}
	p, _ := s.spells.clockOf(name)
	return p != nil && p.From == alive.Spell && savedAt.Sub(alive.Time) <= s.maxSkew
}

// redateDeaths shifts every time at which the machine went down, if its spell's shift has been chosen.
func (s *sandboxes) redateDeaths() {
	s.lastAlive = s.spells.resolve(s.lastAlive)
	s.vitals.Reboots = slices.Clone(s.vitals.Reboots) // a mark that is being written shares them
	for _, reboots := range [][]reboot{s.spells.Unlisted.Reboots, s.vitals.Reboots} {
		for i := range reboots {
			reboots[i].LastAlive = s.spells.resolve(reboots[i].LastAlive)
		}
	}
	for i := range s.downs {
		s.downs[i] = s.spells.resolve(s.downs[i])
	}
	s.Redate(s.spells.resolve)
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

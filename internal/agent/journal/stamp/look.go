package stamp

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/boots"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Standing is the state of the journal, which decides what a look at the clocks may write.
type Standing struct {
	Floor    event.Time
	Enrolled bool
	Stopped  bool // it no longer trusts its disk
	Closed   bool
}

// Marked is what the journal's last mark says of the clocks.
type Marked struct {
	Number  uint64
	Basis   Basis
	Vitals  Vitals
	Looked  int64 // see aside
	Unsaved bool
}

// NoteWall records what the wall clock shows. Once the time is known, so is the error of all that it has shown.
func (s *Clocks) NoteWall(now clock.Now, journal Standing) {
	at := s.keeper.ReadClocks(now)
	s.NoteBoot(now)
	newBoots := s.newBoots
	changed := s.Walls.note(s.bootID, at, s.maxSkew) || newBoots
	s.newBoots = false
	s.Walls[len(s.Walls)-1].Floor = journal.Floor
	if !at.Unchecked && !slices.ContainsFunc(s.List, func(p Spell) bool { return p.Shift == nil }) {
		changed = s.checkWalls(clock.OffsetOf(at.Time, now.Boot)) || changed
	}
	if !at.Unchecked && s.LostUntil == event.MaxTime {
		s.LostUntil, s.unsaved, changed = at.Time, true, true
	}
	switch s.newWalls = s.newWalls || changed; {
	case !s.newWalls || len(s.Walls)+len(s.Undated) == 1 && !newBoots || journal.Closed: // the mark has the first, and a closed journal writes nothing
	case !journal.Enrolled: // there is no floor to name a spell by, so they stay new
		if changed {
			_ = s.Save()
		}
	case journal.Stopped:
		s.newWalls = false
		_ = s.saveWallsAlone(at, now, journal.Floor) // as far as the disk allows
	case at.Blind && s.LastOf(s.bootID) == nil:
		s.newWalls, s.unsaved = false, true
		s.SpellOf(at, now, journal.Floor) // a boot with no spell would never be dated
	default:
		s.newWalls = false
		_ = s.Save() // this process knows it all the same
	}
}

// LoadUnenrolled is Load for a journal with no epoch, which has recorded only what the wall clock has shown.
func (s *Clocks) LoadUnenrolled(v Vitals) error {
	filed := Clocks{files: s.files}
	if err := filed.Load(); err != nil {
		return err
	}
	s.files, s.Number = filed.files, filed.Number
	s.Walls, s.Undated = filed.Walls, filed.Undated
	s.resumeWalls(Basis{}, v)
	s.Boots = slices.DeleteFunc(filed.Boots, func(b boots.Stretch) bool { return b.KernelID != s.bootID })
	s.resumeBoots(v, moment{})
	return nil
}

// Resume follows Load, and adds what the last mark and the last sign of life say of the previous process.
// v is the mark's vitals, once the journal has completed them. owner is false for an adopter.
func (s *Clocks) Resume(m Marked, v Vitals, lastAlive moment, owner bool) {
	s.resumeWalls(m.Basis, v)
	s.resumeBoots(v, lastAlive)
	s.resumeAside(m, owner)
	if m.Unsaved { // the previous process may have seen a clock that the record lacks
		s.LostUntil, s.unsaved = event.MaxTime, true
	}
}

// Unsaved reports whether the record has something that its files lack, as after a Save that failed.
func (s *Clocks) Unsaved() bool { return s.unsaved }

// NoteDown takes the last sign of life before this boot, for any spell that begins before the boot's time is known.
func (s *Clocks) NoteDown(down moment) { s.down = down }

// UnlistedChanged must follow a change of Unlisted that a later event depends on.
func (s *Clocks) UnlistedChanged() { s.newUnlisted = true }

// SecureUnlisted makes such changes durable. It must succeed before the next event is saved.
func (s *Clocks) SecureUnlisted() error {
	if !s.newUnlisted {
		return nil
	}
	return s.Save()
}

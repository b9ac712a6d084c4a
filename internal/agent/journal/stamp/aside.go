package stamp

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// An adopter cannot tell the host's machine in a new boot from another, whose wall clock dated none of the host's
// events. So what it sees of that clock is kept aside, until an agent shows that the boot was the host's.

// aside is an adopter's looks.
type aside struct {
	Walls walls `json:"walls"`
	// Marks from this number on say how long the last stretch went on. An earlier one can be of another boot.
	Mark uint64 `json:"mark"`
}

// Looked is that, in milliseconds of the boot-time clock, as a mark has little room.
func (a *aside) Looked() int64 {
	if n := len(a.Walls); n > 0 {
		return a.Walls[n-1].To.Milliseconds()
	}
	return 0
}

// LookAside is NoteWall for an adopter. nextMark is the number of the journal's next mark.
func (s *Clocks) LookAside(now clock.Now, nextMark uint64) {
	a := &s.Aside
	if len(a.Walls) == 0 || a.Walls[0].BootID != s.bootID {
		*a = aside{Mark: nextMark}
	}
	if a.Walls.note(s.bootID, s.keeper.ReadClocks(now), s.maxSkew) {
		_ = s.Save() // the events matter more
	}
}

// resumeAside adds what the mark says. For the host's own process, it then takes the looks of this boot or of
// the last that an agent ran in as the journal's, and drops any other's.
func (s *Clocks) resumeAside(m Marked, owner bool) {
	seen := s.Aside.Walls
	n := len(seen)
	if n > 0 && m.Number >= s.Aside.Mark {
		seen[n-1].To = max(seen[n-1].To, time.Duration(m.Looked)*time.Millisecond)
	}
	if n == 0 || !owner {
		return
	}
	for _, w := range seen {
		for _, boot := range []time.Duration{w.Seen, w.To} {
			// An agent that has run since may have taken them, and not saved that.
			if w.BootID == m.Vitals.BootID && boot > m.Vitals.Boot || w.BootID != m.Vitals.BootID && w.BootID == s.bootID {
				s.Walls.note(w.BootID, Reading{Time: w.Kept.At(boot), Wall: w.Offset.At(boot), Boot: boot, Unchecked: w.Unchecked}, s.maxSkew)
			}
		}
	}
	s.Aside, s.newWalls = aside{}, true
}

package journal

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

// looked is that, in milliseconds of the boot-time clock, as a mark has little room.
func (a *aside) looked() int64 {
	if n := len(a.Walls); n > 0 {
		return a.Walls[n-1].To.Milliseconds()
	}
	return 0
}

// lookAside is noteWall for an adopter.
func (j *Journal) lookAside(now clock.Now) {
	a := &j.spells.Aside
	if j.state.Epoch == 0 || j.failed != nil || j.lock == nil {
		return
	}
	if len(a.Walls) == 0 || a.Walls[0].BootID != j.opt.BootID {
		*a = aside{Mark: j.mark.Number + 1}
	}
	if a.Walls.note(j.opt.BootID, j.read(now), j.opt.MaxSkew) {
		_ = j.spells.save() // the events matter more
	}
}

// resumeAside adds what the mark says. For the host's own process, it then takes the looks of this boot or of
// the last that an agent ran in as the journal's, and drops any other's.
func (s *spells) resumeAside(m mark, owner bool) {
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
				s.Walls.note(w.BootID, reading{time: w.Kept.At(boot), wall: w.Offset.At(boot), boot: boot, unchecked: w.Unchecked}, s.maxSkew)
			}
		}
	}
	s.Aside, s.newWalls = aside{}, true
}

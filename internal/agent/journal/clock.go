package journal

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// anchor is the last good reading of the time, tied to the boot-time clock.
type anchor struct {
	BootID   string        `json:"boot_id"`
	Boot     time.Duration `json:"boot"`
	Time     event.Time    `json:"time"`     // Unset if there has been none since the boot
	Borrowed bool          `json:"borrowed"` // taken from the cell clock, as the wall clock was wrong
}

// reading is the journal's time.
type reading struct {
	time  event.Time
	fault bool // the wall clock is wrong, and time comes from the anchor
	blind bool // nothing to check the wall clock against
}

func (r reading) good() bool { return !r.fault && !r.blind }

func (a *anchor) project(now clock.Now) event.Time { return a.Time.Add(now.Boot - a.Boot) }

func (j *Journal) agree(t, u event.Time) bool {
	skew := event.Time(j.opt.MaxSkew.Microseconds())
	return t-skew <= u && u <= t+skew
}

// read decides what time it is. The anchor moves only with the cell clock, so a series of small
// steps cannot walk a host that is cut off away from true time.
func (j *Journal) read(now clock.Now) reading {
	switch projected := j.anchor.project(now); {
	case j.anchor.Time == event.Unset:
		return reading{time: min(max(now.Wall, 1), event.MaxTime), blind: true}
	case j.agree(now.Wall, projected) && !j.disputed:
		return reading{time: now.Wall}
	default:
		return reading{time: projected, fault: true}
	}
}

// Observe takes a reading of the cell clock.
func (j *Journal) Observe(cell event.Time, now clock.Now) {
	if cell == event.Unset {
		return
	}
	j.cellClock, j.disputed = cell, !j.agree(now.Wall, cell)
	switch {
	case !j.disputed:
		j.anchor = anchor{BootID: j.opt.BootID, Boot: now.Boot, Time: now.Wall}
	case j.anchor.Time == event.Unset, j.anchor.Borrowed && !j.agree(j.anchor.project(now), cell):
		j.anchor = anchor{BootID: j.opt.BootID, Boot: now.Boot, Time: cell, Borrowed: true}
	}
}

// Disconnected stops the floor and the ceiling until the next Observe.
func (j *Journal) Disconnected() { j.cellClock = event.Unset }

// Time is the journal's time.
func (j *Journal) Time(now clock.Now) event.Time { return j.read(now).time }

// Horizon is the latest time that an event may ship with. Correct moves later ones down.
func (j *Journal) Horizon(now clock.Now) event.Time {
	return max(j.Time(now).Add(j.opt.MaxSkew), j.floor)
}

// ClockFault reports whether the wall clock is not believed.
func (j *Journal) ClockFault(now clock.Now) bool { return j.read(now).fault }

package stamp

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// ByClockOfDown puts a time from just before the boot on the clock of the last sign of life, which was at down.
// It does so only if the wall clock had stepped ahead of that clock, and can have given the time.
func (s *Clocks) ByClockOfDown(given, down event.Time, at Reading) event.Time {
	for _, w := range slices.Backward(s.Walls) {
		if w.BootID == s.bootID {
			continue
		}
		t := s.ByPresentClock(s.dateByWall(given, &w, at), at)
		if given.Sub(t) > s.maxSkew && t >= down.Add(-s.maxSkew) {
			return t
		}
		break
	}
	return given
}

// ByPresentClock puts a time on the clock that the journal has now, unless it is by that of an earlier boot.
func (s *Clocks) ByPresentClock(d Dating, at Reading) event.Time {
	by := d.Delta
	if p, _ := s.ClockOf(d.Via); d.Via != event.Unset && p != nil && p.BootID == s.bootID {
		present := clock.OffsetOf(at.Time, at.Boot)
		if last := s.LastOf(s.bootID); at.Unchecked && last.Offset.Within(SameClock, present) {
			present = last.Offset // a reading wavers, and an event that is said again must get its exact time
		}
		by += present - p.Offset
	}
	return max(d.Given+event.Time(by), 1)
}

// OfThisBoot reports whether a time is by a clock that has not been checked since the boot.
func (s *Clocks) OfThisBoot(d Dating, at Reading) bool {
	if d.Via != event.Unset {
		p, _ := s.ClockOf(d.Via)
		return p != nil && p.BootID == s.bootID
	}
	// A past time that this boot's clock has not shown is from before it began.
	return d.Present && (d.Doubt == ReadThere || d.Doubt == ReadNear && d.Given > at.Wall)
}

// dateByJournal takes a time for one that the journal gave, whatever the wall clock has shown. That is a true time,
// unless the journal's own clock is yet to be checked. Until a boot's is, the wall clock's is the only time that it has, so
// such a time is from before the boot.
func (s *Clocks) dateByJournal(t event.Time, at Reading) Dating {
	if slices.ContainsFunc(s.Walls, func(w wall) bool { return w.Unchecked }) {
		var kept walls
		for _, w := range s.Walls {
			if w.Offset = w.Kept; !at.Blind || w.BootID != s.bootID {
				kept = append(kept, w)
			}
		}
		by := at
		if by.Wall = at.Time; at.Blind {
			by.Wall = 0
		}
		if w, _ := kept.showed(t, by, s.maxSkew); w != nil && w.Unchecked {
			return s.dateByWall(t, w, at)
		}
	}
	return Dating{Given: t, read: t}
}

// BySlowClock reports whether a time was read no longer ago than that, from a slow clock that may since have been set.
func (s *Clocks) BySlowClock(t event.Time, within time.Duration, at Reading, floor event.Time) bool {
	skew := s.maxSkew
	w, ago := s.Walls.showed(t, at, skew)
	switch {
	case w == nil:
		return false
	case w.Unchecked && w.Offset == w.Kept: // it was read after the last time that was known
		return ago <= within && w.Offset.At(w.To) < floor.Add(-skew-CeilingLead)
	}
	return w.Offset < w.Kept && t+event.Time(w.Kept-w.Offset) >= max(at.Time, floor).Add(-within)
}

// ByThisBoot reports whether an unchecked clock of this boot is taken to have given an event its time.
func (s *Clocks) ByThisBoot(d Dating) bool {
	p := s.Named(d.Via)
	return d.Doubt != ReadElsewhere && (d.Present || p != nil && p.BootID == s.bootID)
}

package journal

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A daemon can read a wrong wall clock, and give that time to a copy or a new journal that never saw the clock.
// So a connected journal tells the cell which times each wrong clock has shown, and every welcome passes them on.
// The other journal then dates a bare time as the first journal would have. A bare time is a caller's time
// that comes with no hold, uptime or name of a clock.

// maxBareTimes bounds the memory of a cut-off journal that is given many late times.
const maxBareTimes = 1 << 15

// ShownClock is a stretch in which a host's wall clock was wrong by a measured amount.
type ShownClock struct {
	BootID string
	Offset clock.Offset // the clock's readings less those of the boot-time clock
	Shift  clock.Offset // the true time less the clock's readings
	// First and Last are the clock's first and last readings. Last is still growing, unless Ended is set.
	First, Last event.Time
	Ended       bool
	// Outlived says that the host has since run for so long that the clock's readings count as true times again.
	Outlived bool
}

func (c *ShownClock) truly(read event.Time) event.Time { return read + event.Time(c.Shift) }

// showed allows the skew after a clock that has not ended, because the cell hears of its readings only every few seconds.
func (c *ShownClock) showed(t event.Time, skew time.Duration) bool {
	if c.Ended {
		return c.First <= t && t <= c.Last
	}
	return c.First <= t && t <= c.Last.Add(skew)
}

// shownClocks is kept only in memory, since each welcome brings the clocks again.
type shownClocks struct {
	heard []ShownClock // from the last welcome
	// bare has the late or future bare times that were taken for true since the journal was last welcomed,
	// each with the reading of the boot-time clock at its first append.
	bare map[event.Time]time.Duration
}

// HearShownClocks takes the wrong clocks that the cell has for the host.
func (j *Journal) HearShownClocks(clocks []ShownClock) { j.shown.heard = clocks }

// ShownClocks returns what the cell should know: the wrong clocks of this boot, and which of the cell's clocks are outlived.
// The errors of earlier boots are left out, because they may be estimates.
func (j *Journal) ShownClocks(now clock.Now) []ShownClock {
	var all []ShownClock
	walls, present, skew := j.spells.Walls, j.Time(now), j.opt.MaxSkew
	for _, c := range j.shown.heard {
		if c.Outlived = walls.outlived(&c, present); c.Outlived {
			all = append(all, c)
		}
	}
	for i, w := range walls {
		if w.BootID != j.opt.BootID || w.Unchecked || w.Offset.Within(skew, w.Kept) {
			continue
		}
		// A clock steps between two looks. If those were far apart, as when the agent was down, only the skew of that gap is told.
		from, to, ended := max(w.From, w.Seen-skew), w.To, i < len(walls)-1
		if ended {
			to = min(to, walls[i+1].From+skew)
		}
		c := ShownClock{BootID: w.BootID, Offset: w.Offset, Shift: w.Kept - w.Offset, First: w.Offset.At(from), Last: w.Offset.At(to), Ended: ended}
		c.Outlived = c.Ended && walls.outlived(&c, present)
		all = append(all, c)
	}
	return all
}

// outlived reports whether the journal had run for over lateWithin between a clock's last reading and a true time.
func (ws walls) outlived(c *ShownClock, by event.Time) bool {
	var ran time.Duration
	for _, w := range ws {
		if !w.Unchecked {
			ran += max(min(w.Kept.At(w.To), by).Sub(max(w.Kept.At(w.Seen), c.truly(c.Last))), 0)
		}
	}
	return ran > lateWithin
}

// watched reports whether the journal was itself watching the wall clock at a true time.
func (ws walls) watched(t event.Time) bool {
	return slices.ContainsFunc(ws, func(w wall) bool { return w.Kept.At(w.Seen) <= t && t <= w.Kept.At(w.To) })
}

// watchedBeside is watched for a moment of another journal's clock. A journal that was restored without a reboot has a stretch
// that spans the time in which its original ran, so in the clock's own boot only what this process has seen counts.
func (j *Journal) watchedBeside(c *ShownClock, t event.Time) bool {
	if c.BootID == j.opt.BootID && t < (c.Offset+c.Shift).At(j.wall.opened) {
		return false
	}
	return j.spells.Walls.watched(t)
}

// include reports whether the journal has seen all of a clock for itself.
func (ws walls) include(c *ShownClock) bool {
	return slices.ContainsFunc(ws, func(w wall) bool {
		return w.BootID == c.BootID && w.Offset == c.Offset && w.Offset.At(w.From) <= c.First && c.Last <= w.Offset.At(w.To)
	})
}

// shownShift returns the error of another journal's clock, if that clock was the last to show t before the true time givenAt.
// Otherwise it returns zero.
func (j *Journal) shownShift(t, givenAt event.Time) event.Time {
	walls, skew := j.spells.Walls, j.opt.MaxSkew
	readAt := event.Unset
	for i := range j.shown.heard {
		c := &j.shown.heard[i]
		if !c.showed(t, skew) || c.truly(t) > givenAt.Add(skew) || j.watchedBeside(c, c.truly(t)) || walls.include(c) || walls.outlived(c, givenAt) {
			continue
		}
		// A right clock shows a fast clock's reading again, unless that moment is yet to come, or passed while the clock was still fast.
		shownAgain := t <= givenAt.Add(skew) && (t >= min(c.truly(c.Last), givenAt).Add(-skew) || j.watchedBeside(c, t))
		if c.Shift > 0 || !shownAgain {
			readAt = max(readAt, c.truly(t))
		}
	}
	if readAt == event.Unset {
		return 0
	}
	return readAt - t
}

// dateByShownClocks corrects a bare time that the journal's own clocks have left as it is. If the journal is cut off,
// it remembers the time for the next welcome.
func (j *Journal) dateByShownClocks(d dating, at *reading) dating {
	t := d.given
	if d.Delta != 0 || at.time.Sub(t).Abs() <= j.opt.MaxSkew {
		return d
	}
	if !at.unchecked && !d.unchecked() {
		if shift := j.shownShift(t, at.time); shift != 0 {
			return dating{given: t, read: t + shift, callerClock: callerClock{Delta: clock.Offset(shift)}}
		}
	}
	if at.unchecked || j.cellClock == event.Unset {
		j.shown.noteBare(t, at.boot)
	}
	return d
}

func (s *shownClocks) noteBare(t event.Time, boot time.Duration) {
	if _, known := s.bare[t]; known || len(s.bare) >= maxBareTimes {
		return
	}
	if s.bare == nil {
		s.bare = map[event.Time]time.Duration{}
	}
	s.bare[t] = boot
}

// mistakenTimes returns the error of each bare time that was taken for true before the journal heard of the clock that showed it.
// If there are none, it forgets the bare times. Otherwise they are kept until the events have been corrected.
func (j *Journal) mistakenTimes(now clock.Now) map[event.Time]event.Time {
	if j.read(now).unchecked {
		return nil
	}
	shifts, present := map[event.Time]event.Time{}, clock.OffsetOf(j.Time(now), now.Boot)
	for t, boot := range j.shown.bare {
		if shift := j.shownShift(t, present.At(boot)); shift != 0 {
			shifts[t] = shift
		}
	}
	if len(shifts) == 0 {
		j.shown.bare = nil
	}
	return shifts
}

// shownWith returns the clock that the cell has for a time and the uptime that was read with it, or nil.
func (s *shownClocks) shownWith(t event.Time, read *event.Uptime) *ShownClock {
	for i, c := range slices.Backward(s.heard) {
		if c.BootID == read.BootID && c.Offset.Within(sameClock, clock.OffsetOf(t, read.Elapsed)) && c.First <= t {
			return &s.heard[i]
		}
	}
	return nil
}

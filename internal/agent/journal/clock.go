package journal

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Settle decides the time by a reading of the cell clock, and shifts the events that were saved while
// it was not known, as far as the limits allow. It must come before they are first sent or carried.
// No commit job may be under way. After ErrShifting or Unheard it must be called again.
func (j *Journal) Settle(c stamp.CellTime, limits stamp.ShiftLimits, now clock.Now) error {
	j.noteWall(now)
	defer j.noteWall(now)
	return j.clocks.Settle(c, now, j.floor, func() error { return j.shiftSpells(limits, now) })
}

// Unsettled reports whether Settle must come before anything more is sent.
func (j *Journal) Unsettled(now clock.Now) bool {
	return j.clocks.Pending() || j.ReadClocks(now).Unchecked
}

// Horizon is the latest time that an event may ship with.
func (j *Journal) Horizon(now clock.Now) event.Time {
	return max(j.Time(now).Add(j.opt.MaxSkew), j.floor)
}

// Present is the journal's best guess at the time, which is not before its floor.
func (j *Journal) Present(now clock.Now) event.Time { return max(j.Time(now), j.floor) }

// KeepInOrder takes readings in the order in which they were made. A time that two clocks showed goes by the later
// clock, and that can put the time after the next reading. KeepInOrder gives such a time the uptime of the last clock
// that showed it before the next reading. It leaves every other reading as it is.
func (j *Journal) KeepInOrder(readings []stamp.Shown, now clock.Now) {
	j.NoteAlive(now)
	j.clocks.KeepInOrder(readings, j.ReadClocks(now))
}

// OwnUptime puts an uptime that a caller read with a time on the journal's boot-time clock. See Options.UptimeLead.
func (j *Journal) OwnUptime(t event.Time, read event.Uptime) event.Uptime {
	return j.clocks.OwnUptime(t, read)
}

// HasUptimesAhead reports whether the uptimes in a journal's files are of this boot, and by a clock that is ahead of the
// given reading by lead. Release 0.6.0 read the clock of its time namespace, and a journal must keep to one clock in a boot.
func HasUptimesAhead(files disk.FS, dir, bootID string, now clock.Now, lead time.Duration) bool {
	last, _, _, err := readMark(files, dir, 0)
	if err != nil || last.Vitals.BootID != bootID { // Open meets the same error
		return false
	}
	ahead := now.WallOffset().At(0).Sub(clock.OffsetOf(last.Vitals.Time, last.Vitals.Boot).At(0))
	return (ahead - lead).Abs() < min(ahead.Abs(), stamp.LateWithin)
}

// Boot names the stretch in which the host is running now.
func (j *Journal) Boot(now clock.Now) event.Boot {
	j.NoteAlive(now)
	return j.LastBoot()
}

// LastBoot is Boot as of the last look at the clocks.
func (j *Journal) LastBoot() event.Boot { return j.clocks.Boots.Present() }

// BreaksSince returns the breaks that followed a caller's time, oldest first. It dates the time as an append would.
// The uptime may be the zero value.
func (j *Journal) BreaksSince(t event.Time, read event.Uptime, now clock.Now) []stamp.Break {
	j.NoteAlive(now)
	at, e := j.ReadClocks(now), event.Event{Time: t, Hints: &event.Hints{Uptime: read}}
	all := j.clocks.Breaks()
	return all[len(all)-j.clocks.CountBreaks(all, j.clocks.Date(&e, &at), at):]
}

package tracker

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// sharesClockWith reports whether two moments are of one boot, with no step of the wall clock between them.
func (m Moment) sharesClockWith(other Moment) bool { return m.agreesWithin(prompt, other) }

// agreesWithin reports whether two moments are of one boot, and their times are about as far apart as their uptimes.
func (m Moment) agreesWithin(most time.Duration, other Moment) bool {
	drift := m.Time.Sub(other.Time) - (m.Uptime.Elapsed - other.Uptime.Elapsed)
	return m.Uptime.BootID != "" && m.Uptime.BootID == other.Uptime.BootID && drift.Abs() <= most
}

func (c *Core) isOfEarlierBoot(read event.Uptime) bool {
	return read.BootID != "" && read.BootID != c.now.Uptime.BootID
}

// compareClocks looks in a change of an earlier boot for a wrong clock, of which a restored journal may not know. A clock was wrong
// if the change is dated after the present boot began, or if the wall clock stepped between two changes of one boot.
func (c *Core) compareClocks(read Moment) {
	if !c.isOfEarlierBoot(read.Uptime) || read.Time < c.horizon() {
		return
	}
	last := c.lastRead
	c.lastRead = read
	stepped := read.Uptime.BootID == last.Uptime.BootID && !read.sharesClockWith(last)
	afterItsBoot := c.booted != event.Unset && read.Time > c.booted.Add(prompt)
	c.clockWasWrong = c.clockWasWrong || stepped || afterItsBoot
}

// agreesWithUptime reports whether a change's uptime shows that a right clock dated the change.
func (c *Core) agreesWithUptime(read Moment) bool {
	if c.clockWasWrong {
		return false
	}
	return read.sharesClockWith(c.now.Moment) || slices.ContainsFunc(c.breaks, func(b *knownBreak) bool { return read.sharesClockWith(Moment{b.Shown, b.At}) })
}

// byOwnUptime returns a daemon's moment with its uptime on the journal's clock, which is the tracker's too.
func (c *Core) byOwnUptime(at Moment) Moment {
	if c.cfg.OwnUptime != nil {
		at.Uptime = c.cfg.OwnUptime(at.Time, at.Uptime)
	}
	return at
}

// byOwnUptimes does that for some changes. It copies them if any needs it.
func (c *Core) byOwnUptimes(given []Change) []Change {
	changes := given
	for i := range given {
		own := c.byOwnUptime(Moment{event.TimeOf(given[i].At), given[i].Uptime}).Uptime
		if own == given[i].Uptime {
			continue
		}
		if &changes[0] == &given[0] {
			changes = slices.Clone(given)
		}
		changes[i].Uptime = own
	}
	return changes
}

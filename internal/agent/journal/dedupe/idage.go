package dedupe

import (
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/holds"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// An id that is not remembered is new only if its event is later than all that may have been forgotten.
// That goes by the ids' own record and by no clock, since a slow one would make them look recent. The
// exception is a time that the wall clock has just shown, or a slow clock would have every event refused.

// justShown is how long a caller may take to append a time that it has read.
const justShown = holds.MaxTTL

// wallWatch knows for how long the wall clock may have run without a step.
type wallWatch struct {
	offset clock.Offset
	// On the boot-time clock: when the journal was opened, last saw another offset, and last looked.
	opened, since, seen time.Duration
	// When it last found ids gone: at its start, or from the cell's log. The clock may have shown their times before that.
	bereft time.Duration
}

func newWallWatch(now clock.Now) wallWatch {
	return wallWatch{offset: now.WallOffset(), opened: now.Boot, bereft: now.Boot, seen: now.Boot}
}

func (w *wallWatch) look(now clock.Now) {
	if !w.offset.Within(time.Second, now.WallOffset()) {
		w.since = w.seen
	}
	w.offset, w.seen = now.WallOffset(), now.Boot
}

// ageCheck judges callers' times at one moment.
type ageCheck struct {
	now       event.Time // the lowest of the clocks
	maxLate   time.Duration
	upTo      event.Time // ids of events up to here may have gone
	recent    bool       // some that have gone were saved minutes ago, so whatever clock was wrong then may have dated them
	from, to  event.Time // what the wall clock has just shown
	fastAfter event.Time // any later time is from a wall clock that is fast by fastBy
	fastBy    time.Duration
	spells    *stamp.Clocks
	ahead     *ahead
	floor     event.Time
	maxSkew   time.Duration
	at        stamp.Reading
}

func (g *Guard) newAgeCheck(req Request, now clock.Now) ageCheck {
	at := req.At
	g.wall.look(now)
	c := ageCheck{
		spells: g.opt.Clocks, ahead: &g.ahead, floor: req.Floor, maxSkew: g.opt.MaxSkew, at: at,
		now: min(at.Time, now.Wall), maxLate: g.opt.MaxLate, upTo: g.IDs.Forgotten(), to: now.Wall, fastAfter: event.MaxTime,
	}
	if at.Blind { // the wall clock may be years ahead, and the floor is the last time that was checked
		c.now = min(c.now, req.Floor)
	} else if now.Wall > at.Time {
		c.fastAfter, c.fastBy = at.Time.Add(g.opt.MaxSkew), now.Wall.Sub(at.Time)
	}
	since := max(g.wall.since, now.Boot-justShown)
	c.recent = c.upTo != event.Unset && c.upTo >= req.Floor.Add(-justShown)
	slow := c.upTo != retryid.Unknown && now.Wall.Add(retryid.MaxAhead) < c.upTo
	if slow {
		c.to = now.Wall.Add(g.opt.MaxSkew)
	}
	if !slow || c.recent { // it may have shown the times of the ids that are gone
		since = max(since, g.wall.bereft)
	}
	c.from = now.Wall.Add(since - now.Boot)
	return c
}

// TooLate is an own time from before the ids that are remembered.
type TooLate struct {
	time   event.Time
	reason string
}

func (e *TooLate) Error() string {
	return fmt.Sprintf(`"time" %v is %s, so it is wrong, or too old to tell from a retry`, e.time, e.reason)
}

// check refuses an event with an unknown id, if it is too old to be told from a retry.
func (c *ageCheck) check(try *attempt) error {
	if err := c.late(try.age); err != nil {
		return err
	}
	return c.forgotten(try.dated, try.truly)
}

// late refuses a time that is further back than MaxLate.
func (c *ageCheck) late(asked event.Time) error {
	if asked == event.Unset || asked >= c.now.Add(-c.maxLate) || c.spells.BySlowClock(asked, c.maxLate, c.at, c.floor) {
		return nil
	}
	return &TooLate{asked, fmt.Sprintf("more than %v ago (--max-late)", c.maxLate.Round(time.Second))}
}

// forgotten refuses a time whose id may have been remembered once, by what it says or by what it truly is.
func (c *ageCheck) forgotten(asked, truly event.Time) error {
	right := min(asked, truly)
	if asked > c.fastAfter {
		right = min(right, asked.Add(-c.fastBy))
	}
	unplaced := c.recent && !c.at.Unchecked && right > c.at.Time.Add(c.maxSkew) && c.ahead.mayBeOfLostID(asked, c.floor.Add(-justShown))
	if asked == event.Unset || right > c.upTo && !unplaced || c.from <= asked && asked <= c.to {
		return nil
	}
	mayBeLater := truly > c.upTo || c.at.Unchecked && !c.recent
	if mayBeLater && c.upTo != retryid.Unknown && asked.Add(retryid.MaxAhead) < c.upTo && c.spells.BySlowClock(asked, justShown, c.at, c.floor) {
		return nil
	}
	if unplaced && right > c.upTo {
		return &TooLate{asked, "more than --max-skew ahead, and an id that has just been lost may have had it"}
	}
	return &TooLate{asked, "from before the ids that are remembered (older ones have expired, made way on the disk, or been lost)"}
}

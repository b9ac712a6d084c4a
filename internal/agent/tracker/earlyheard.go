package tracker

import (
	"math"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// A late change lands at its own time or at the journal's floor, and its heard note lands at the present. A window that ends between
// the two would take the renews and assumed ends which that note overrules for true, and could list their time for good.
// Rule 13 lists no time until a lease after it. So early heard notes go before the note, a lease apart, from the floor
// up to the last event that it overrules. They change no amount, since only a change's last note counts.

// maxEarlyNotes limits the early notes of one change, for a host whose floor has stood still for long.
const maxEarlyNotes = 100

// appendEarlyHeard adds the early notes of a change. The uptime is the change's, or the zero value.
func (c *Core) appendEarlyHeard(events []event.Event, s *sandbox, change tag, read event.Uptime, withPrevious bool) []event.Event {
	oldest, newest, found := c.overruledAges(s, change, read)
	if !found {
		return events
	}
	oldest = min(oldest-c.shortestLease, c.now.Uptime.Elapsed-c.cfg.FloorUptime())
	for age, step := oldest, max(c.shortestLease, (oldest-newest)/maxEarlyNotes); ; age -= step {
		age = max(age, newest)
		hints := &event.Hints{Early: true, WithPrevious: withPrevious}
		if now := c.now.Uptime; age < now.Elapsed {
			hints.Uptime = event.Uptime{BootID: now.BootID, Elapsed: now.Elapsed - age}
		}
		events = append(events, c.statementEvent(&statement{sandbox: s, kind: heardNote, tag: change, at: c.now.Time.Add(-age), hints: hints}))
		if age == newest {
			return events
		}
	}
}

// overruledAges returns how long ago the events can be that a change must overrule for no time to be listed, if it can have any.
// Those are renews for a stop, and an assumed end for any other change. An earlier tracker may have saved either.
func (c *Core) overruledAges(s *sandbox, change tag, read event.Uptime) (oldest, newest time.Duration, found bool) {
	from, _ := s.around(change)
	if len(from) == 0 || c.cfg.FloorUptime == nil {
		return 0, 0, false
	}
	k, last := from[0], c.lastEvent
	switch {
	case k.kind.IsStop():
		last = max(last, s.lastRenew)
	case c.hasAssumed:
		last = max(last, c.lastAssumed.Time)
	}
	switch steady := !c.clockWasWrong && c.steppedAt == c.began.Steady || k.has(witnessed) && c.uptimeAt(k.at).BootID != ""; {
	case steady && len(from) > 1:
		last = min(last, max(from[1].at, k.at))
		fallthrough
	case steady:
		return c.now.Time.Sub(k.at), max(c.now.Time.Sub(last+1), 0), last >= k.at
	case read.BootID == c.now.Uptime.BootID:
		return c.now.Uptime.Elapsed - read.Elapsed, 0, last != event.Unset
	}
	return math.MaxInt64, 0, last != event.Unset
}

// mayUndoAssumedEnd reports whether the history has a change's sandbox running, though the journal does not list it.
// The change's heard note then overrules an earlier tracker's assumed end, and needs its early notes even if the change is a repeat.
func (c *Core) mayUndoAssumedEnd(p *Pending) bool {
	return p.history && !c.started && p.sandbox.runs && !p.step.Stops() && c.listed[p.name()] == nil
}

package shipper

import (
	"cmp"
	"errors"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grants"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A store that is short of room can free none until a window seals. If this journal's late events are what
// keeps the window open, a new epoch moves them on. They are still billed at their own times.
// If any unlanded event has been promised its place and time, nothing moves, and the store waits for more room.

var errJammed = errors.New("late events keep a window open in a store that is short of room")

// leaveJam asks for such an epoch, or stalls until it can. It reports false if the journal should ship as it is.
func (s *Shipper) leaveJam(jam *wire.Jam, st *wire.Standing, now clock.Now) (bool, error) {
	landed, bound := event.Seq(st.Seq), event.Time(st.Bound)
	if jam == nil || !s.owner || s.j != s.own || s.own.Failed() != nil || s.findings.unconfirmed || bound < s.findings.published {
		return false, nil
	}
	if free, err := s.own.Unpromised(landed); !free || err != nil {
		return false, err
	}
	to, err := s.pastJam(jam, landed, bound)
	if err != nil || to <= bound {
		return false, err
	}
	if late, err := s.own.Earlier(landed, to.Window(s.closing.window)); len(late) == 0 || err != nil {
		return false, err
	}
	s.own.Advance(now)
	floor, err := s.own.Bound(s.own.Saved().Seq)
	if err != nil {
		return false, err
	}
	if (floor < max(to, event.Time(jam.Floor)) || s.own.Holds(now) > 0) && s.own.State().Seal == nil {
		s.state, s.stall = stalled, stall{detail: "it waits for its grace, holds and retries before it moves its late events", until: now.Boot + floorRetry}
		return true, nil
	}
	return true, s.branchWith(errJammed, func(next *journal.Enrolment) {
		next.Least, next.EndsJam = to, true
		if s.own.State().Seal == nil { // appends and holds go on meanwhile, and get no time below the floor
			next.KeepFrom = min(cmp.Or(next.KeepFrom, floor), floor)
		}
	})
}

// pastJam returns the time to which the events after landed may be moved, or Unset. An event that was saved on time
// is moved only if it follows a moved backlog, since journal order then keeps it out of its own window.
func (s *Shipper) pastJam(jam *wire.Jam, landed event.Seq, bound event.Time) (event.Time, error) {
	before := event.Time(jam.Before)
	if movedTo := event.Time(jam.MovedTo); movedTo != event.Unset && s.own.MayMoveStamped() {
		older, err := s.own.ShippedBefore(landed, movedTo, func(string) event.Time { return movedTo })
		if len(older) == 0 || err != nil {
			return before, err
		}
	}
	if t := s.own.GrantTable(); max(t.AllFrom(), t.StoredFrom(grants.All)) > bound { // a new epoch would lose the grants that keep the older events in place
		return event.Unset, nil
	}
	savedAt, _, savedErr := s.own.Waiting(landed)
	next, nextErr := s.own.EarliestOf(runs.Between(landed, landed+1))
	grace, _ := s.own.Tolerances()
	return min(before, min(savedAt, next).Add(-grace)), errors.Join(savedErr, nextErr)
}

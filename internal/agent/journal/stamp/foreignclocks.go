package stamp

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A daemon can send a copy, or a new journal, a time from a wrong clock that only another journal saw. The callers'
// times which that one has corrected show the clock. So the recall learns it from the cell's log, and corrects by
// it the callers' times that have yet to be sent, and those of the next few minutes.

// Foreign is what the cell's log has shown of the clocks that other journals of the host watched.
type Foreign struct {
	// Clocks has the wrong clocks that their events show.
	Clocks foreignClocks `json:"clocks,omitzero"`
	// OtherFound is when the journal last found that another journal of the host had landed events, or Unset.
	OtherFound event.Time `json:"other_found,omitzero"`
	// GoneUntil is the latest time of any such event that had left the log while this journal had unsent events, or Unset.
	GoneUntil event.Time `json:"gone_until,omitzero"`
	// BilledGoneUntil is the end of the windows in which such events were billed that a recovered cell lacks for good, or Unset.
	BilledGoneUntil event.Time `json:"billed_gone_until,omitzero"`
}

// foreignClock is a wall clock that another journal of the host has found wrong.
type foreignClock struct {
	Shift clock.Offset `json:"shift,string"` // the true time less its readings
	// The first and last readings that have landed.
	First event.Time `json:"first"`
	Last  event.Time `json:"last"`
	// What it would have read at the next event that does not show it, or Unset.
	Ended event.Time `json:"ended,omitzero"`
	// No later append is expected to have one.
	Until event.Time `json:"until"`
}

func (c *foreignClock) truly(read event.Time) event.Time { return read + event.Time(c.Shift) }

// foreignClocks is oldest first.
type foreignClocks []foreignClock

// Note takes a landed event. Like one of the journal's own, a clock is forgotten once the host has gone on without it for a while.
func (cs *foreignClocks) Note(e *event.Event, ownTime bool, now event.Time, skew time.Duration) {
	if e.Type == event.Note { // the journal stamps one beside each late change, whatever clock dated the change
		return
	}
	*cs = slices.DeleteFunc(*cs, func(c foreignClock) bool { return c.Until < now || c.truly(c.Last).Add(LateWithin) < retime.Billed(e) })
	read, shift := e.FirstTime(), clock.Offset(retime.Billed(e)-e.FirstTime())
	// Only an event that shows a clock says that it has gone on.
	for i := range *cs {
		if c := &(*cs)[i]; c.Ended == event.Unset && !c.Shift.Within(SameClock, shift) && retime.Billed(e) > c.truly(c.Last) {
			c.Ended = retime.Billed(e) - event.Time(c.Shift)
		}
	}
	// A stop can have been moved for other reasons. So can a time that was ahead, unless it is marked.
	if !ownTime || running.Stops(e.Type) || shift.Within(skew, 0) || shift < 0 && !e.ClockFault {
		return
	}
	for i := range *cs {
		if c := &(*cs)[i]; c.Shift.Within(SameClock, shift) && c.First.Add(-LateWithin) <= read && read <= c.Last.Add(LateWithin) {
			if c.First, c.Last, c.Until = min(c.First, read), max(c.Last, read), now.Add(LateWithin); c.Ended <= c.Last {
				c.Ended = event.Unset
			}
			return
		}
	}
	*cs = append((*cs)[max(len(*cs)+1-MaxWalls, 0):], foreignClock{Shift: shift, First: read, Last: read, Until: now.Add(LateWithin)})
}

// ForeignShift returns the error of the foreign clock that gave a time, or zero. The clock can have gone on after its last
// landed reading. So the time must be a poor true one: well before that reading was made or, as the caller says, in the future.
func (s *Clocks) ForeignShift(t event.Time, future bool, now event.Time) event.Time {
	skew := s.maxSkew
	for _, c := range slices.Backward(s.foreign.Clocks) {
		showed := c.First.Add(-skew) <= t && t <= min(c.Last.Add(LateWithin), cmp.Or(c.Ended, event.MaxTime)) && now <= c.Until && c.truly(t) <= now.Add(skew)
		unlikely := c.Shift > 0 && t < c.truly(c.Last).Add(-skew) || c.Shift < 0 && future
		watched := func(w wall) bool { return w.Kept.At(w.Seen) <= c.truly(t) && c.truly(t) <= w.Kept.At(w.To) }
		if showed && unlikely && (!slices.ContainsFunc(s.Walls, watched) || s.wasAbsentAt(c.truly(t))) {
			return event.Time(c.Shift)
		}
	}
	return 0
}

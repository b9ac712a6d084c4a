package journal

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A daemon can send a copy, or a new journal, a time from a wrong clock that only another journal saw. The callers'
// times which that one has corrected show the clock. So the recall learns it from the cell's log, and corrects by
// it the callers' times that have yet to be sent, and those of the next few minutes.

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

// note takes a landed event. Like one of the journal's own, a clock is forgotten once the host has gone on without it for a while.
func (cs *foreignClocks) note(e *event.Event, ownTime bool, now event.Time, skew time.Duration) {
	if e.Type == event.Note { // the journal stamps one beside each late change, whatever clock dated the change
		return
	}
	*cs = slices.DeleteFunc(*cs, func(c foreignClock) bool { return c.Until < now || c.truly(c.Last).Add(lateWithin) < retime.Billed(e) })
	read, shift := e.FirstTime(), clock.Offset(retime.Billed(e)-e.FirstTime())
	// Only an event that shows a clock says that it has gone on.
	for i := range *cs {
		if c := &(*cs)[i]; c.Ended == event.Unset && !c.Shift.Within(sameClock, shift) && retime.Billed(e) > c.truly(c.Last) {
			c.Ended = retime.Billed(e) - event.Time(c.Shift)
		}
	}
	// A stop can have been moved for other reasons. So can a time that was ahead, unless it is marked.
	if !ownTime || running.Stops(e.Type) || shift.Within(skew, 0) || shift < 0 && !e.ClockFault {
		return
	}
	for i := range *cs {
		if c := &(*cs)[i]; c.Shift.Within(sameClock, shift) && c.First.Add(-lateWithin) <= read && read <= c.Last.Add(lateWithin) {
			if c.First, c.Last, c.Until = min(c.First, read), max(c.Last, read), now.Add(lateWithin); c.Ended <= c.Last {
				c.Ended = event.Unset
			}
			return
		}
	}
	*cs = append((*cs)[max(len(*cs)+1-maxWalls, 0):], foreignClock{Shift: shift, First: read, Last: read, Until: now.Add(lateWithin)})
}

// foreignShift returns the error of the foreign clock that gave a time, or zero. The clock can have gone on after its last
// landed reading. So the time must be a poor true one: well before that reading was made or, as the caller says, in the future.
func (j *Journal) foreignShift(t event.Time, future bool, now event.Time) event.Time {
	skew := j.opt.MaxSkew
	for _, c := range slices.Backward(j.recalled.Clocks) {
		showed := c.First.Add(-skew) <= t && t <= min(c.Last.Add(lateWithin), cmp.Or(c.Ended, event.MaxTime)) && now <= c.Until && c.truly(t) <= now.Add(skew)
		unlikely := c.Shift > 0 && t < c.truly(c.Last).Add(-skew) || c.Shift < 0 && future
		watched := func(w wall) bool { return w.Kept.At(w.Seen) <= c.truly(t) && c.truly(t) <= w.Kept.At(w.To) }
		if showed && unlikely && !slices.ContainsFunc(j.spells.Walls, watched) {
			return event.Time(c.Shift)
		}
	}
	return 0
}

// correctForeignTimes is for the events that this process saved before the recall. An earlier one may have saved
// its events before that clock was read, with true times that the clock then showed again.
func (r *Recall) correctForeignTimes() error {
	j := r.j
	if len(j.recalled.Clocks) == 0 {
		return nil
	}
	after := max(r.base, j.reached, j.state.Carried)
	if started := j.recalled.started; started.Epoch == j.state.Epoch {
		after = max(after, started.Seq)
	}
	for _, s := range slices.Clone(j.log.From(after)) {
		to, unsent := map[event.Seq]event.Time{}, runs.Between(after, runs.End).Without(r.landed.Own)
		ownTimes := func(r wal.Record) bool { return r.Is(wal.FlagOwnTimes) }
		err := j.history.replay(j.history.at(max(after, s.Start().Seq)), j.history.at(s.End().Seq), ownTimes, func(first place, saved *wal.Record, c *event.Columns) error {
			for i, e := range c.All() {
				seq, t := first.Seq+event.Seq(i), e.FirstTime()
				shift := j.foreignShift(t, retime.Billed(e) < t, r.began)
				corrected := retime.Billed(e) > t || shift < 0 && retime.Billed(e) <= t+shift
				readLater := !saved.Blind() && saved.SavedAt.Add(j.opt.MaxSkew) < t+shift
				if shift == 0 || corrected || readLater || e.ID == "" || !unsent.Has(seq) {
					continue
				}
				if own, known, err := j.ids.FindOwn(retryid.Key(e.ID)); err != nil {
					return j.idReadFailed(err, r.boot)
				} else if known && own.Asked != 0 {
					to[seq] = t + shift
				}
			}
			return nil
		})
		if err == nil && len(to) > 0 {
			err = j.redate(s, to, clock.Now{Boot: r.boot})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

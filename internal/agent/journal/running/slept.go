package running

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// An untracked event names no boot, so the biller charges a suspension until it is told of that.

// Sleepers returns up to so many untracked sandboxes that were being charged when a suspension began, and have had neither
// an event nor a note since it ended.
func (t *Table) Sleepers(down, up event.Time, most int) (found []Name) {
	for i := 0; i < len(t.entries) && len(found) < most; i++ {
		e := &t.entries[i]
		if e.Time < up && e.slept <= down && e.Ended == event.Unset && !e.tracked && !e.unclaimed && e.mayBeCoveredAt(down) {
			found = append(found, e.name())
		}
	}
	return found
}

// Spanners is Sleepers for a suspension of some length that can have been anywhere from down up to seen. Its place changes no total of
// a run that began before that time and has had an event after it, unless a lease may have lapsed in it and so freed that time already.
// Any other run may have ended before the suspension, or begun after it.
func (t *Table) Spanners(down, seen event.Time, length time.Duration, most int) (found []Name) {
	for i := 0; i < len(t.entries) && len(found) < most; i++ {
		e := &t.entries[i]
		began, lasted := e.began, e.turned
		if e.live && !e.twice {
			began, lasted = e.turned, e.Time
		}
		if e.zeroLease || e.LeaseMS > 0 && length.Milliseconds() > e.LeaseMS/2 {
			continue
		}
		if began != event.Unset && began <= down && lasted >= seen && e.slept <= down && e.Ended == event.Unset && !e.tracked && !e.unclaimed {
			found = append(found, e.name())
		}
	}
	return found
}

// mayBeCoveredAt is coveredAt, but allows for a lease that a suspension has paused.
func (e *entry) mayBeCoveredAt(now event.Time) bool {
	return e.coveredAt(now) || e.live && e.slept > e.Time
}

// Slept is when the last suspension ended that a sandbox has a note for, or Unset.
func (t *Table) Slept(name Name) event.Time {
	if e := t.find(name); e != nil {
		return e.slept
	}
	return event.Unset
}

// noteSlept takes a saved note of a suspension.
func (t *Table) noteSlept(name Name, up event.Time) {
	if e := t.find(name); e != nil {
		e.slept = max(e.slept, up)
	}
}

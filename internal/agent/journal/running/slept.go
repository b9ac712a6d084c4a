package running

import "github.com/larchpoint/plimsoll/event"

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

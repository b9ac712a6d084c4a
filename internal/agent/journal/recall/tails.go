package recall

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/tails"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// OldestCorrection is the earliest time at which a correction is still accepted.
func (rc *Recaller) OldestCorrection(now clock.Now) event.Time {
	return rc.Journal.Time(now).Add(time.Minute - rc.MaxLate)
}

// beginTails takes the outages before the last, at the start of the reading.
func (r *Reading) beginTails(earlier []stamp.Outage) {
	var starts []event.Time
	for _, o := range earlier {
		starts = append(starts, o.Up)
	}
	if r.rebooted != event.Unset {
		starts = append(starts, r.rebooted)
	}
	starts = append(starts, r.began.Add(r.rc.Guard.OpenedAt()-r.boot))
	r.tails = tails.NewGathering(r.rc.recalled.Tails, starts)
}

// CorrectLate saves what the changes that this journal already has call for. It comes after the last Take, and before Done.
// No commit job may be under way.
func (r *Reading) CorrectLate(now clock.Now) {
	if r.landed.Earlier || r.rc.Adopter {
		return
	}
	oldest := r.rc.OldestCorrection(now)
	// A time from a slow clock that only the other journal saw is not as late as it looks.
	isLate := func(at event.Time) bool { return r.rc.Clocks.ForeignShift(at, false, r.began) == 0 }
	r.tails.Correct(oldest, isLate, func(events []event.Event) {
		r.rc.Journal.SaveCorrections(events, now)
	})
	r.rc.recalled.Tails = r.tails.Kept(oldest)
}

package journal

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	// The ceiling is raised again once it is less than this far above the floor.
	ceilingLow = 750 * time.Millisecond
	// How long the mark may leave out saved events.
	markEvery = time.Second
)

// limit is the highest that floor and ceiling may be raised. While cut off or unsure of the time, they stay.
func (j *Journal) limit(now clock.Now) event.Time {
	if j.CellClock == event.Unset || j.Unsettled(now) {
		return event.Unset
	}
	return j.CellClock.Add(j.opt.MaxSkew)
}

// target is where the floor would be if no ceiling were needed.
func (j *Journal) target(now clock.Now) event.Time {
	if j.awaitingRetries(now) {
		return event.Unset
	}
	return min(j.Time(now).Add(-j.opt.Grace), j.reserved(now), j.limit(now))
}

// reserved is the earliest time that a hold, or an append that waits for a grant, must be able to keep.
func (j *Journal) reserved(now clock.Now) event.Time {
	return min(j.holds.Oldest(j.holdsNow(now)), j.granting.waitingFloor())
}

// maxOvertaken is how much of a backlog a new event may be dated before.
const maxOvertaken = 1 << 20

// leastTime is the earliest that an event which is saved at a reading can land. While the host is cut off, that can be above
// the floor. A late event holds the bound down until all that was saved before it has landed, and the cell can free no
// room meanwhile. So it is moved, as on a connected host, once that would be much.
func (j *Journal) leastTime(at *stamp.Reading, now clock.Now) event.Time {
	if j.CellClock != event.Unset || j.Unsettled(now) {
		return j.floor
	}
	overtaken := min(j.log.SavedBefore(j.verified.Seq, maxOvertaken), at.Stamp).Add(-j.opt.Grace)
	if j.awaitingRetries(now) { // a queue from while the agent was down keeps its times, however long it is
		overtaken = min(overtaken, j.LastAlive().Add(-j.opt.Grace))
	}
	if overtaken <= j.floor { // as for any short backlog
		return j.floor
	}
	return max(j.floor, min(overtaken, j.reserved(now)))
}

// Advance raises the floor as far as the clock, the holds and the ceiling allow.
func (j *Journal) Advance(now clock.Now) {
	j.floor = max(j.floor, min(j.target(now), j.mark.Ceiling))
}

// Floor is the earliest time at which a new event can land.
func (j *Journal) Floor() event.Time { return j.floor }

// FloorUptime is the floor as a reading of the boot-time clock. It is negative if the floor is from before the boot.
func (j *Journal) FloorUptime(now clock.Now) time.Duration {
	return now.Boot - j.Present(now).Sub(j.floor)
}

// Ceiling is at or above every bound that this journal has sent.
func (j *Journal) Ceiling() event.Time { return max(j.mark.Ceiling, j.floor) }

// Promised is the ceiling, or MaxTime if the journal has lost the mark that held it.
func (j *Journal) Promised() event.Time {
	if j.verified.Life == 0 && j.state.Next == nil {
		return event.MaxTime
	}
	return j.Ceiling()
}

// RaiseFloor takes a bound that has landed for this epoch, which a copy may have published. It
// must not be above a live hold.
func (j *Journal) RaiseFloor(bound event.Time) { j.floor = max(j.floor, bound) }

// Bound is the promise that can go with the events up to seq: no later event, whether saved,
// being synced, stamped or yet to come, has an earlier time.
func (j *Journal) Bound(seq event.Seq) (event.Time, error) {
	bound, err := j.log.Earliest(seq)
	for _, c := range j.queue {
		bound = min(bound, c.earliest)
	}
	return min(bound, j.floor, j.doubtful), err
}

// NextMark returns the job that raises the ceiling and records progress, or nil if none is due.
func (j *Journal) NextMark(now clock.Now) *Job {
	j.attend(now)
	if j.NoteAlive(now); j.failed != nil || j.marking || j.state.Epoch == 0 {
		return nil
	}
	target := j.target(now)
	m := j.newMark()
	if target.Add(ceilingLow) > m.Ceiling {
		m.Ceiling = max(m.Ceiling, min(target.Add(stamp.CeilingLead), j.limit(now)))
	}
	behind := m.Epoch != j.mark.Epoch || m.Saved != j.mark.Saved || m.Verified.Position != j.mark.Verified.Position
	behind = behind || j.sandboxes.Len() > 0 && m.Vitals.Time != j.mark.Vitals.Time || m.Looked != j.mark.Looked
	behind = behind || m.Vitals.Running != j.mark.Vitals.Running
	// A host is switched off once its seal has landed, so that is recorded at once.
	due := now.Boot-j.markedAt >= markEvery || j.state.Seal != nil && m.Verified.Position == m.Saved
	if m.Ceiling == j.mark.Ceiling && m.RetryWait == j.mark.RetryWait && m.Unsaved == j.mark.Unsaved && (!behind || !due) {
		return nil
	}
	j.marking, j.markedAt = true, now.Boot
	return &Job{
		run: func() error { return writeMark(j.marks, m) },
		finish: func(err error) error {
			if j.marking, j.markFailure = false, err; err == nil {
				j.mark = m
			} else if !disk.IsFull(err) {
				j.stop(err)
			}
			return err
		},
	}
}

// MarkFailure is why the last mark could not be written, or nil. The bound cannot rise meanwhile.
func (j *Journal) MarkFailure() error { return j.markFailure }

func (j *Journal) newMark() mark {
	return mark{
		Number: j.mark.Number + 1, Ceiling: max(j.mark.Ceiling, j.floor), Basis: j.Basis,
		Epoch: j.state.Epoch, Saved: j.Saved(), Verified: j.verified, Reached: j.reached, Landings: j.landings,
		Vitals: j.sandboxes.Vitals, Looked: j.clocks.Aside.Looked(), RetryWait: j.retries.began, HasGrants: j.granting.file.Exists(),
		Unsaved: j.clocks.Unsaved(), Usual: j.usesUsualPlaces(), Pinned: new(j.pinned),
	}
}

// Tolerances returns Options.Grace and Options.MaxSkew, as they are in force.
func (j *Journal) Tolerances() (grace, maxSkew time.Duration) { return j.opt.Grace, j.opt.MaxSkew }

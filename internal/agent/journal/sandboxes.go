package journal

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
)

// Sandbox is one that is running on the journal's host.
type Sandbox = running.Sandbox

// Running is what the journal's saved events say is running on its host.
type Running struct {
	Sandboxes []Sandbox `json:"sandboxes"` // by tenant, then name
	// LastAlive is the last time at which the journal's previous process is known to have run, or Unset.
	LastAlive event.Time `json:"last_alive,omitzero"`
	// Incomplete says that some were once left out: the lapsed ones if there were too many, or all
	// whose events had been deleted when their file was lost or out of date. It also says that a start could
	// not read some events, so a sandbox may be missing, or be listed though it has stopped.
	Incomplete bool `json:"incomplete,omitzero"`
	// Time is the time by the journal, by which the others here compare. Only RunningAt gives it, and those that follow.
	Time event.Time `json:"time,omitzero"`
	// Down and Up bound the last reboot: the machine was up until Down, and has been since Up. A journal that is newer than the boot has only Up.
	Down event.Time `json:"down,omitzero"`
	Up   event.Time `json:"up,omitzero"`
	// Earlier has the reboots before that, oldest first, as far as the journal can date them.
	Earlier []stamp.Outage `json:"earlier,omitzero"`
	// Boot names the stretch in which the host is running now. Breaks has the reboots, suspensions and steps forward of the
	// clock that ended earlier ones, oldest first.
	Boot   event.Boot    `json:"boot,omitzero"`
	Breaks []stamp.Break `json:"breaks,omitzero"`
	// Level is the cell's, as far as the journal has learned it.
	Level int `json:"level,omitzero"`
	// Unchecked says that the clock has not been checked since the boot. Time is then the wall clock's, and does not
	// compare with Down, or with the times of a sandbox that has Ended.
	Unchecked bool `json:"unchecked,omitzero"`
	// Clock names that clock, for a backfill.
	Clock stamp.Clock `json:"clock,omitzero"`
	// Behind says that the journal is a copy, and has yet to learn from the cell what its original went on to save.
	Behind bool `json:"behind,omitzero"`
	// LastEvent is the latest true time of any event that this journal has saved, or Unset. A renew of a sandbox that
	// was not running does not count, as it may be the first of those that a daemon missed.
	LastEvent event.Time `json:"last_event_time,omitzero"`
	// Overtaken has the renews that a late take may have to repair.
	Overtaken []running.Overtaken `json:"overtaken,omitzero"`
	// MaxLateMS is how old an event's own time may be.
	MaxLateMS int64 `json:"max_late_ms,omitzero"`

	// ClockWasWrong says that the wall clock is known to have been wrong within MaxLateMS, so callers' times may be out of order.
	ClockWasWrong bool `json:"-"`
	// Unclaimed says that the list leaves out untracked sandboxes which this copy's original may still be running.
	Unclaimed bool `json:"-"`
	// Recalled says that the journal has learned from the cell of ids that another journal of its host saved.
	Recalled bool `json:"-"`
	// LastSaved has the Epoch and Seq of the journal's last event, so a caller can tell its own later appends from older ones.
	LastSaved dedupe.Saved `json:"-"`
	// Source identifies the open journal within its process, so that a tracker can tell when it takes over from another.
	Source any `json:"-"`
}

// Running lists the sandboxes whose last saved event is not a stop.
func (j *Journal) Running() Running {
	list := j.sandboxes.List()
	for i := range list {
		list[i].EndedIn = event.Unset // which means nothing outside the journal
	}
	return Running{Sandboxes: list, LastAlive: j.LastAlive(), Incomplete: j.sandboxes.Incomplete(), Unclaimed: j.HasUnclaimed()}
}

// ForDaemon returns the list for a caller that is no tracker, and so needs the unclaimed sandboxes too.
func (r Running) ForDaemon() Running {
	r.Incomplete = r.Incomplete || r.Unclaimed
	return r
}

// HasUnclaimed is Running.Unclaimed.
func (j *Journal) HasUnclaimed() bool { return j.sandboxes.AnyUnclaimed() }

// Inherit takes it that no other journal of the host is left to end the sandboxes that the cell's log shows running.
// A sealed journal could not end them either.
func (j *Journal) Inherit() {
	if j.state.Seal != nil {
		return
	}
	j.inherited = true
	j.sandboxes.Inherit()
}

// MayHaveOriginal reports whether the journal is or was a copy, and has yet to hear that its original has left.
func (j *Journal) MayHaveOriginal() bool {
	return j.state.Enrolment.Shared != nil || j.state.CopyUntil != event.Unset && !j.inherited
}

// wasCopyAfter reports whether the journal has shared an epoch with its original since a time.
func (j *Journal) wasCopyAfter(t event.Time) bool {
	return j.state.Enrolment.Shared != nil || j.state.CopyUntil > t
}

// isUnsureOfOutage reports whether an event has a Down that may cut time which ran, or that cannot be sent. Only a take says
// when its sandbox was restored. The original of a copy may have run on past the Down, and a biller below level 3 knows none.
func (j *Journal) isUnsureOfOutage(placed *event.Event, unchecked bool) bool {
	return placed.Down != event.Unset && placed.Type != event.Note &&
		(!placed.Type.IsTake() || j.sandboxes.MayHaveRunOn(placed) || unchecked || j.mayHaveOutlived(placed.Down) || j.Level() < level.Named)
}

// mayHaveOutlived reports whether another journal of the host may have been running after a time.
func (j *Journal) mayHaveOutlived(t event.Time) bool {
	return j.wasCopyAfter(t) || j.recaller.Foreign().OtherFound > t
}

// mayLackRuns reports whether the host can have begun a run that the list does not show.
func (j *Journal) mayLackRuns() bool {
	return j.sandboxes.Lacking || j.sandboxes.Crowded || j.mayHaveOutlived(event.Unset) || j.isReplacement() && !j.recaller.Heard()
}

// mayResumeUnknownRun reports whether an event may be of such a run. Nothing then says whether the machine was off since
// the run's last event. A stop counts only if the list has forgotten lapsed sandboxes, since most are of ones that slept.
func (j *Journal) mayResumeUnknownRun(e *event.Event, seq event.Seq) bool {
	first := !e.Tracked && e.Type.IsLifecycle() && j.sandboxes.IsFirst(e, seq)
	return first && (e.Type == event.Renew || e.Type.IsStop() && j.sandboxes.Crowded)
}

// isGuessedEnd reports whether an event is a stop whose true time only this copy's original may know.
func (j *Journal) isGuessedEnd(e *event.Event) bool {
	return e.Type.IsStop() && (j.mayEndInUnseenFall(e) || j.mayRunOnOriginal(e))
}

// mayRunOnOriginal reports whether an event is the forced reap of an untracked run that this copy's original may have begun.
// An original that has left the minimum may still be running.
func (j *Journal) mayRunOnOriginal(e *event.Event) bool {
	if !j.wasCopyAfter(event.Unset) || !event.IsForced(e.Type, e.Labels) {
		return false
	}
	began := j.sandboxes.LastTurn(running.NameOf(e)).At
	return !j.sandboxes.IsTracked(running.NameOf(e)) && j.mayHaveOutlived(began)
}

// mayEndInUnseenFall reports whether an event is a stop with no time whose sandbox may have died with the machine, at a time
// that only this copy's original saw.
func (j *Journal) mayEndInUnseenFall(e *event.Event) bool {
	down := j.sandboxes.Down().Time
	if down == event.Unset || !isUndatedStop(e) || j.Level() < level.Tracked { // level 1 has no mark for it
		return false
	}
	isCopy, name := j.state.Enrolment.Shared != nil, running.NameOf(e)
	if j.sandboxes.Ended(name).Time != event.Unset {
		return j.mayHaveOutlived(down)
	}
	takeMayBeUnsent := j.wasCopyAfter(down) && j.MayHaveOriginal() && !j.AcksLanded()
	return (takeMayBeUnsent || isCopy && j.mayBeBehind()) && j.sandboxes.IsNew(name)
}

func isUndatedStop(e *event.Event) bool {
	return e.Type.IsStop() && e.Time == event.Unset && e.Hold == "" && !e.Tracked
}

// checkUndated refuses a new stop with no time if its sandbox may have been running at the last reboot, and the list has lost
// all trace of it. Stamping that stop would bill the outage. Dating it at the reboot would cut short a sandbox of another host.
// The doubt never ends, because a stop with no time can be of any age.
func (j *Journal) checkUndated(events Events, saved []dedupe.Saved) error {
	s := &j.sandboxes
	if !s.Lacking || s.Down() == (moment{}) {
		return nil
	}
	seen := map[running.Name]bool{}
	for i, e := range events.All() {
		undated := isUndatedStop(e) && !saved[i].Duplicate
		if undated && !seen[running.NameOf(e)] && s.IsNew(running.NameOf(e)) {
			return cell.Errorf(cell.Invalid, `event %d: this stop needs a "time". The machine has rebooted, and the list of sandboxes has lost trace of `+
				`%.80q. If it was running then, give the list's "down", %v; otherwise give the time at which it stopped`, i+1, e.Sandbox, s.Down().Time)
		}
		if e.Type.IsLifecycle() {
			seen[running.NameOf(e)] = true
		}
	}
	return nil
}

// amend follows a change of place after an event has been numbered.
func (j *Journal) amend(given, placed *event.Event, result *dedupe.Saved) {
	result.Time, result.Moved = placed.Time, placed.Moved()
	if given.ID != "" {
		kept, moved := dedupe.TimeToKeep(placed)
		j.ids.Amend(retryid.Key(given.ID), kept, moved)
	}
}

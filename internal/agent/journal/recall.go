package journal

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/recall"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// ErrReadingIDs refuses all that is given to a journal for as long as ReadsIDsFirst.
var ErrReadingIDs = cell.Errorf(cell.Unavailable, "nothing was saved: this is a new journal of a host that has had another, "+
	"and it takes events once it has read that journal's ids from the cell")

// ReadsIDsFirst reports whether the journal is new, and is reading its host's ids. It takes no events meanwhile, since any of them
// might be a retry, and would hold the cell's watermark until the reading ends.
func (j *Journal) ReadsIDsFirst() bool { return j.recaller.Active() && j.isUnusedReplacement() }

// MayReadIDsFirst reports whether ReadsIDsFirst may become true at the next welcome, as after a restart during that reading.
func (j *Journal) MayReadIDsFirst() bool { return !j.recaller.Heard() && j.isUnusedReplacement() }

func (j *Journal) isUnusedReplacement() bool {
	return j.assigned == 0 && len(j.state.Past) == 0 && j.state.Enrolment.Shared == nil && j.isReplacement()
}

// LacksIDs reports whether an unknown id of an event from before this start must wait. While the host is
// cut off it is saved, since the recall will find a repeat, unless the cell has no ids to find it by.
func (j *Journal) LacksIDs() bool {
	return j.recaller.Active() || j.opt.LocalIDs && j.awaitsIDs()
}

// lacksFormerIDs is LacksIDs for an event that release 0.5.0 may have saved under another id, by which no recall would find it.
func (j *Journal) lacksFormerIDs() bool { return !j.state.Level.Upgraded && j.awaitsIDs() }

func (j *Journal) awaitsIDs() bool {
	return !j.recaller.Heard() && (j.state.Enrolment.Shared != nil || j.isReplacement())
}

// isReplacement reports whether the host had another journal before this one, of whose events this one has yet to read any.
func (j *Journal) isReplacement() bool {
	return j.state.Enrolment.Parent == 0 && j.state.Epoch > 1 && !j.recaller.CoversAny()
}

// mayBeBehind reports whether events may have landed that the list does not show yet: damaged ones, or those of this copy's original.
func (j *Journal) mayBeBehind() bool {
	return j.recaller.Active() || !j.recaller.Heard() && j.state.Enrolment.Shared != nil || j.sandboxes.Unread != history.Gap{}
}

// BeginRecall returns the reading of the cell's log that must be made before the journal ships, or nil. If it comes with
// ErrSurveying, FindOutageStops has yet to end.
func (j *Journal) BeginRecall(landed recall.HostLandings, now clock.Now) (*recall.Reading, error) {
	return j.recaller.BeginRecall(landed, now)
}

// NoteBilledGone has the journal mark the events that may be retries of billed ones from before a time, whose ids a recovery has lost.
func (j *Journal) NoteBilledGone(before event.Time) { j.recaller.NoteBilledGone(before) }

// Compared is the last event that may be sent before another reading.
func (j *Journal) Compared() event.Seq { return j.recaller.Compared() }

// recalling implements recall.Journal.
type recalling struct{ *Journal }

func (r recalling) Present() recall.Epoch {
	return recall.Epoch{Log: &r.log, State: &r.state, Reached: r.reached}
}

func (r recalling) Earlier(epoch event.Epoch) *recall.Epoch {
	view := r.ViewOf(epoch)
	if view == nil {
		return nil
	}
	return new(recalling{view}.Present())
}

func (r recalling) Floor() event.Time { return r.floor }

func (r recalling) Rebooted(now clock.Now) event.Time {
	if r.sandboxes.Down().Time == event.Unset {
		return event.Unset
	}
	return r.upSince(r.ReadClocks(now), now)
}

func (r recalling) WithRoom(write func() error) error { return r.withRoom(write) }

func (r recalling) Rename(state lineage.State, renamings []runs.Renaming) error {
	return r.rename(state, renamings)
}

func (r recalling) Redate(s *wal.Segment, to map[event.Seq]event.Time, guessed bool, now clock.Now) error {
	return r.redate(s, to, guessed, now)
}

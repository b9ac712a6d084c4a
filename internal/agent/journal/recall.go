package journal

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/recall"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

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

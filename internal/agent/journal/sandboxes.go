package journal

import (
	"cmp"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	maxDowns = 32

	spillFile = "running.dropped"
	// maxSpillBytes is for a journal with no budget. It holds about 60 million sandboxes.
	maxSpillBytes = 1 << 30
)

// Sandbox is one that is running on the journal's host.
type Sandbox = running.Sandbox

// Running is what the journal's saved events say is running on its host.
type Running struct {
	Sandboxes []Sandbox `json:"sandboxes"` // by tenant, then name
	// LastAlive is the last time at which the journal's previous process is known to have run, or Unset.
	LastAlive event.Time `json:"last_alive,omitzero"`
	// Incomplete says that some were once left out: those silent for longest if there were too many, or all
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
	// Recalled says that the journal has learned from the cell of ids that another journal of its host saved.
	Recalled bool `json:"-"`
	// LastSaved has the Epoch and Seq of the journal's last event, so a caller can tell its own later appends from older ones.
	LastSaved Saved `json:"-"`
	// Source identifies the open journal within its process, so that a tracker can tell when it takes over from another.
	Source any `json:"-"`
}

// sandboxes is the running sandboxes, the reboots that ended some, and how much of them is on the disk.
type sandboxes struct {
	running.Table
	history history.View
	spells  *stamp.Clocks
	files   listFiles
	maxSkew time.Duration
	bootID  string

	vitals    stamp.Vitals
	lastAlive moment
	lastEvent event.Time
	downs     []moment    // the last few outages, oldest first
	unread    history.Gap // events that a start could not read, and that the cell has yet to be asked for
	filed     place
	overdue   bool // the last try to save them failed, or the file was of no use
	// Those whose end at a reboot is changed by an event that is waiting for its sync.
	waiting map[running.Name]newEnd
}

// newEnd is what the event at seq makes of a sandbox's end.
type newEnd struct {
	seq   event.Seq
	ended running.End
}

func newSandboxes(opt Options, h history.View, s *stamp.Clocks) sandboxes {
	limit := int64(maxSpillBytes)
	if opt.MaxBytes > 0 {
		limit = min(limit, max(opt.MaxBytes, retryid.MinBudget)/8)
	}
	table := running.Table{Spill: running.NewSpill(opt.FS, filepath.Join(opt.Dir, spillFile), limit)}
	table.Shelf = running.NewShelf(opt.FS, filepath.Join(opt.Dir, shelfFile), limit)
	return sandboxes{Table: table, history: h, spells: s, files: newListFiles(opt), maxSkew: opt.MaxSkew, bootID: opt.BootID, waiting: map[running.Name]newEnd{}}
}

// sandboxList is the content of the file.
type sandboxList struct {
	Through    place            `json:"through"`
	Sandboxes  []running.Stored `json:"sandboxes"`
	Incomplete bool             `json:"incomplete,omitzero"`
	Down       moment           `json:"down,omitzero"`

	Dropped []running.Dropped `json:"dropped,omitzero"`
	Stopped []running.Stored  `json:"stopped,omitzero"` // lately
	Spilled running.Spilled   `json:"spilled,omitzero"`
	Lost    running.Census    `json:"lost,omitzero"`

	Traced    bool        `json:"traced,omitzero"`
	LastEvent event.Time  `json:"last_event_time,omitzero"`
	Downs     []moment    `json:"downs,omitzero"`
	Unread    history.Gap `json:"unread,omitzero"`

	Shelved   int64    `json:"shelved,omitzero"`
	Strangers []uint64 `json:"strangers,omitzero"`
}

// Running lists the sandboxes whose last saved event is not a stop.
func (j *Journal) Running() Running {
	list := j.sandboxes.List()
	for i := range list {
		list[i].EndedIn = event.Unset // which means nothing outside the journal
	}
	return Running{Sandboxes: list, LastAlive: j.LastAlive(), Incomplete: j.sandboxes.Incomplete()}
}

// Covered lists the running sandboxes that are still being billed.
func (j *Journal) Covered(now clock.Now) []Sandbox {
	t := j.Time(now)
	return slices.DeleteFunc(j.sandboxes.Leased(), func(s Sandbox) bool { return !s.Covered(t) })
}

// noteOwn takes events that this journal has saved.
func (s *sandboxes) noteOwn(c *event.Columns, from running.Source) {
	if from.Spell != event.Unset && from.Until != event.MaxTime { // the spell is of the boot that saved them
		from.Boot = s.spells.Named(from.Spell).Offset.At(0)
	}
	s.lastEvent = max(s.lastEvent, s.Note(c, from))
}

// noteCommit takes the events of a commit that has been synced.
func (s *sandboxes) noteCommit(c *Commit) {
	for i := range c.full {
		if err := block.DecodeBare(c.full[i].Block(), &c.run.Decoded); err != nil {
			panic("journal: a block that was just encoded cannot be read: " + err.Error())
		}
		s.noteOwn(&c.run.Decoded, s.source(cmp.Or(c.full[i].BlindFrom, c.origin.BlindFrom)))
	}
	s.noteOwn(&c.run.Columns, s.source(cmp.Or(c.runBy.Spell, c.origin.BlindFrom)))
	saved := s.history.Saved().Seq
	maps.DeleteFunc(s.waiting, func(_ running.Name, e newEnd) bool { return e.seq <= saved })
}

// endOf returns when a reboot ended the sandbox of an event that has been placed, or the zero value.
// It notes what the event makes of that, for those that follow it before its sync.
func (s *sandboxes) endOf(placed *event.Event, seq event.Seq, from running.Source) running.End {
	at := retime.Billed(placed)
	if from.Slow && placed.Moved() { // as the list will take it
		at = min(at, placed.ReportedTime)
	}
	if !s.AnyEnded() && len(s.waiting) == 0 && at > from.Until {
		return running.End{}
	}
	name := running.Name{Tenant: placed.Tenant, Sandbox: placed.Sandbox}
	change, waits := s.waiting[name]
	if !waits {
		change.ended = s.End(name)
	}
	var next running.End
	if at <= from.Until && !running.Stops(placed.Type) && (change.ended != running.End{} || !waits && !s.HasLater(name, at)) {
		next = cmp.Or(change.ended, running.End{Moment: s.Down()}).Including(at, from)
	}
	if next != change.ended {
		s.waiting[running.Name{Tenant: strings.Clone(name.Tenant), Sandbox: strings.Clone(name.Sandbox)}] = newEnd{seq, next}
	}
	return change.ended
}

// dateStop keeps a sandbox from outliving its machine. A stop with no time, for a sandbox that was
// running when the machine went down, is dated then, and so is one that gives that very time. It takes
// an event as it was given and as it has been placed, its result, and what RecordOf made of it.
// It returns what takes the place of that.
func (j *Journal) dateStop(given, placed *event.Event, result *Saved, at *stamp.Reading, by moment, from running.Source) moment {
	if !given.Type.IsLifecycle() {
		return by
	}
	ended := j.sandboxes.endOf(placed, result.Seq, from)
	if ended.Time == event.Unset || given.Tracked { // billing ends a tracked run with its boot
		return by
	}
	unsure := ended.Spell != event.Unset
	raisedIn, raisedBy := j.spells.ClockOf(ended.By)
	undated := given.Time == event.Unset || given.Time == ended.Time || unsure && j.sandboxes.lastAlive == moment{Time: given.Time, Spell: ended.Spell}
	switch {
	case !running.Stops(given.Type) || !undated || given.Hold != "":
		return by
	case unsure:
		by = ended.Moment
	case raisedIn != nil: // it is shifted as the event that raised it is, but to no earlier than it was
		raisedBy.Delta, raisedBy.Least = 0, ended.Sound
		by = moment{Time: ended.Time, Spell: j.spells.NameOf(raisedBy, j.floor)}
	case at.Unchecked:
		by = moment{Time: ended.Time, Spell: stamp.SoundName}
	case ended.Time >= placed.Time && given.Time == event.Unset:
		return by
	default:
		by = moment{}
	}
	// The time was read before the reboot, so the present clock casts no doubt on it.
	floor := j.granting.floorOf(given.Tenant, j.floor)
	placed.Time, placed.ReportedTime, placed.ClockFault = ended.Time, event.Unset, false
	retime.Move(placed, max(ended.Time, floor), unsure && floor > ended.Time.Add(j.opt.MaxSkew+stamp.CeilingLead))
	j.amend(given, placed, result)
	return by
}

// checkUndated refuses a new stop with no time if its sandbox may have been running at the last reboot, and the list has lost
// all trace of it. Stamping that stop would bill the outage. Dating it at the reboot would cut short a sandbox of another host.
// The doubt never ends, because a stop with no time can be of any age.
func (s *sandboxes) checkUndated(events Events, saved []Saved) error {
	if !s.Untraced() || s.Down() == (moment{}) {
		return nil
	}
	seen := map[running.Name]bool{}
	for i, e := range events.All() {
		undated := e.Type.IsStop() && e.Time == event.Unset && e.Hold == "" && !e.Tracked && !saved[i].Duplicate
		if undated && !seen[running.NameOf(e)] && s.MayHaveLost(running.NameOf(e)) {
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
func (j *Journal) amend(given, placed *event.Event, result *Saved) {
	result.Time, result.Moved = placed.Time, placed.Moved()
	if given.ID != "" {
		j.ids.Amend(retryid.Key(given.ID), result.Time, result.Moved)
	}
}

// noteShifted takes a table of the events that have been shifted, and of those among and after them. By
// their first times, a stop could look older than the event before it.
func (s *sandboxes) noteShifted(shifted *running.Table, horizon event.Time) {
	s.redateDeaths()
	s.Correct(shifted, func(t event.Time) bool { return t > horizon || s.spells.ByShiftedClock(t) })
	s.filed, s.lastEvent = place{}, min(s.lastEvent, horizon)
	_ = s.save(s.history.At(0)) // Trim tries again, and the events must land whether or not there is room
}

// save brings the file up to date, unless it already reaches the given place.
func (s *sandboxes) save(needed place) error { return s.write(needed, false) }

// secure is save for events that are about to be deleted. The old file is worthless then, so on a full disk it is overwritten.
func (s *sandboxes) secure(needed place) error { return s.write(needed, true) }

// catchUp tries again after a failure.
func (s *sandboxes) catchUp() error {
	if !s.overdue {
		return nil
	}
	return s.save(s.history.At(0))
}

func (s *sandboxes) write(needed place, lastChance bool) error {
	if !s.filed.Before(needed) && (!s.overdue || lastChance) {
		return nil
	}
	s.Spill.Sync()
	s.vitals.Running = s.Census()
	live, stopped := s.Store()
	list := sandboxList{s.history.End(), live, s.Incomplete(), s.Down(), s.Dropped(), stopped, s.Spill.Spilled, s.Lost(), s.Traced(), s.lastEvent, s.downs, s.unread, s.SyncShelf(), s.Strangers()}
	err := s.files.write(encodeList(&list))
	if disk.IsFull(err) && lastChance {
		list.Stopped = nil // the running ones matter more, and may fit in the old file
		err = s.files.overwrite(encodeList(&list))
	}
	if s.overdue = err != nil; s.overdue {
		return err
	}
	s.filed = list.Through
	s.vitals.Reboots, s.spells.Unlisted.Reboots, s.spells.Unlisted.Lowered = nil, nil, nil
	return nil
}

// replayedPerSandbox is about how many events a start replays in the time that saving a sandbox takes.
const replayedPerSandbox = 256

// tend keeps the file past the last reboot, and within a segment of the end. A long list may
// trail further, since appends wait while it is saved.
func (s *sandboxes) tend(now event.Time, mayWrite bool) error {
	s.Tidy(now)
	if s.vitals.Running = s.Census(); !mayWrite {
		return nil
	}
	if s.overdue = s.overdue || len(s.vitals.Reboots) > 0; s.overdue {
		return s.catchUp()
	}
	start, filed := s.history.Active().Start().Seq, s.filed
	recent := filed.Epoch == s.history.Epoch() && start < filed.Seq+event.Seq(replayedPerSandbox*s.Entries())
	if start == 0 || recent {
		return nil
	}
	return s.save(s.history.At(start))
}

// load reads the file, and then the events and reboots that follow it. Without the file and its copy, or if some of those
// events have been deleted, the segments that are left must do: any sandbox in the file may have stopped.
// Release 0.1 kept no list, so its journals have lost none.
func (s *sandboxes) load(state *lineage.State, firstRelease bool) error {
	list, err := s.files.read()
	if err != nil {
		return err
	}
	saved, carried, deleted := s.history.End(), state.Carried, s.history.Deleted(state.Past)
	lost := list.Through.Before(deleted)
	if s.overdue = lost; lost {
		list.Sandboxes, list.Stopped, list.Incomplete, list.Traced = nil, nil, s.files.size() > 0 || !firstRelease, false
		list.Spilled, list.Lost, list.Shelved = running.Spilled{}, running.Census{}, 0
	}
	if err := s.Spill.Resume(list.Spilled); err != nil {
		return err
	}
	s.Restore(append(list.Sandboxes, list.Stopped...), list.Incomplete, list.Down)
	s.RestoreDropped(list.Dropped, list.Traced)
	s.ResumeShelf(list.Shelved)
	s.RestoreStrangers(list.Strangers)
	s.RestoreLost(list.Lost)
	s.lastEvent, s.downs, s.unread = list.LastEvent, list.Downs, list.Unread
	at := list.Through
	if saved.Before(at) { // the file was copied later than the segments
		at = saved
	} else {
		s.filed = at
	}
	replay := func(through place, in stamp.BootSpan) error {
		if at.Before(deleted) { // a segment that is owed can be left from before those
			return s.replay(deleted, through, carried, in)
		}
		return s.replay(at, through, carried, in)
	}
	for _, r := range s.unlistedReboots() {
		if r.After.Before(at) {
			continue
		}
		if err := replay(r.After, r.Ended); err != nil {
			return err
		}
		s.Reboot(r.LastAlive, s.maxSkew)
		s.downs = append(s.downs[max(len(s.downs)+1-maxDowns, 0):], r.LastAlive)
		at = r.After
	}
	s.redateDeaths()
	if err = replay(saved, s.vitals.BootSpan()); lost {
		s.Replace(s.vitals.Running)
	}
	return err
}

func (s *sandboxes) replay(after, through place, carried event.Seq, in stamp.BootSpan) error {
	return s.history.ReplayWithGaps(after, through, func(wal.Record) bool { return true }, func(first place, r *wal.Record, c *event.Columns) error {
		// What this epoch carried over was noted in the one before.
		if c == nil {
			if first.Epoch != s.history.Epoch() || r.Last() > carried {
				s.NoteGap()
				s.unread = s.unread.With(place{Epoch: first.Epoch, Seq: first.Seq - 1}, place{Epoch: first.Epoch, Seq: r.Last()})
			}
			return nil
		}
		if first.Epoch == s.history.Epoch() && first.Seq <= carried {
			c.Drop(int(min(carried, first.Seq+event.Seq(c.Len())-1) - first.Seq + 1))
		}
		from := s.sourceIn(s.spells.Unlisted.BootAt(in, first), r.BlindFrom, r.Blind() && !takenBack(c))
		if !r.Blind() && r.SavedAt <= from.Until { // the clock had stepped back, and the record of that is lost
			from.Until = r.SavedAt - 1
		}
		s.noteOwn(c, from)
		return nil
	})
}

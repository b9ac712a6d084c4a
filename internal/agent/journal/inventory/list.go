package inventory

import (
	"cmp"
	"maps"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/migrate"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retime"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// DatingOf says which clock gave a listed time.
func (s *List) DatingOf(listed *Sandbox) stamp.Dating {
	return stamp.Dating{CallerClock: stamp.CallerClock{Via: s.SpellOf(listed.Name)}, Given: listed.Time}
}

const maxDowns = 32

// List is the running sandboxes, the reboots that ended some, and how much of them is on the disk.
type List struct {
	running.Table
	history history.View
	clocks  *stamp.Clocks
	files   listFiles
	maxSkew time.Duration
	bootID  string

	Vitals    stamp.Vitals
	LastAlive moment
	LastEvent event.Time
	Downs     []moment    // the last few outages, oldest first
	Unread    history.Gap // events that a start could not read, and that the cell has yet to be asked for
	filed     place
	overdue   bool // the last try to save them failed, or the file was of no use
	// Those whose end at a reboot is changed by an event that is waiting for its sync.
	waiting map[running.Name]newEnd
	// Those whose forced reap is settled once the event at a seq is synced.
	settling map[running.Name]event.Seq
	// The takes and stops that Admit has passed, until they are synced.
	turning map[running.Name]turn
	// Those that an event which is waiting for its sync resumes after a reboot, or is the first of.
	resuming map[running.Name]resumption
	arriving map[running.Name]event.Seq
	// swept says that any side files of an earlier release are gone. The first save makes them needless.
	swept bool
	// The first and last times at which this process tidied the table.
	firstTidied, tidied event.Time
}

// newEnd is what the event at seq makes of a sandbox's end.
type newEnd struct {
	seq   event.Seq
	ended running.End
}

// Options is what a list needs of its journal.
type Options struct {
	FS      disk.FS
	Dir     string
	BootID  string
	MaxSkew time.Duration
}

// New returns an empty list. It reads no file.
func New(opt Options, h history.View, s *stamp.Clocks) List {
	return List{
		history: h, clocks: s, files: newListFiles(opt), maxSkew: opt.MaxSkew, bootID: opt.BootID,
		waiting: map[running.Name]newEnd{}, settling: map[running.Name]event.Seq{}, turning: map[running.Name]turn{},
		resuming: map[running.Name]resumption{}, arriving: map[running.Name]event.Seq{},
	}
}

// noteOwn takes events that this journal has saved.
func (s *List) noteOwn(c *event.Columns, from running.Source, flags wal.Flags) {
	if flags&wal.FlagEarlierBoot != 0 {
		from.Until = event.MaxTime
	}
	if from.Spell != event.Unset && from.Until != event.MaxTime { // the spell is of the boot that saved them
		from.Boot = s.clocks.Named(from.Spell).Offset.At(0)
	}
	s.LastEvent = max(s.LastEvent, s.Note(c, from))
}

// NoteSynced takes the events of a record that has been synced, the name of the record's clock, and its flags.
func (s *List) NoteSynced(c *event.Columns, name event.Time, flags wal.Flags) {
	s.noteOwn(c, s.Source(name), flags)
}

// EndCommit follows the last NoteSynced of a commit.
func (s *List) EndCommit() {
	saved := s.history.Saved().Seq
	maps.DeleteFunc(s.waiting, func(_ running.Name, e newEnd) bool { return e.seq <= saved })
	maps.DeleteFunc(s.settling, func(_ running.Name, seq event.Seq) bool { return seq <= saved })
	maps.DeleteFunc(s.turning, func(_ running.Name, t turn) bool { return t.seq <= saved })
	maps.DeleteFunc(s.resuming, func(_ running.Name, r resumption) bool { return r.seq <= saved })
	maps.DeleteFunc(s.arriving, func(_ running.Name, seq event.Seq) bool { return seq <= saved })
}

// Abandon forgets the events that were waiting for a sync, since they will never be saved.
func (s *List) Abandon() {
	clear(s.waiting)
	clear(s.settling)
	clear(s.turning)
	clear(s.resuming)
	clear(s.arriving)
}

// Settle says that an event which is waiting for its sync, at or before a seq, settles a sandbox's forced reap.
func (s *List) Settle(name running.Name, seq event.Seq) { s.settling[name] = seq }

// UnsettledExit is ExitOf, but allows for such events.
func (s *List) UnsettledExit(name running.Name) running.Exit {
	if _, settled := s.settling[name]; settled {
		return running.Exit{}
	}
	return s.ExitOf(name)
}

// DiskBytes is the size of the list's files.
func (s *List) DiskBytes() int64 { return s.files.size() }

// EndOf returns when a reboot ended the sandbox of an event that has been placed, or the zero value.
// It notes what the event makes of that, for those that follow it before its sync.
func (s *List) EndOf(placed *event.Event, seq event.Seq, from running.Source) running.End {
	at := listedTime(placed, from)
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

// listedTime is the time at which the list will take an event that has been placed.
func listedTime(placed *event.Event, from running.Source) event.Time {
	if from.Slow && placed.Moved() {
		return min(retime.Billed(placed), placed.ReportedTime)
	}
	return retime.Billed(placed)
}

// NoteShifted takes a table of the events that have been shifted, and of those among and after them. By
// their first times, a stop could look older than the event before it.
func (s *List) NoteShifted(shifted *running.Table, horizon event.Time) {
	s.redateDeaths()
	s.Correct(shifted, func(t event.Time) bool { return t > horizon || s.clocks.ByShiftedClock(t) })
	s.filed, s.LastEvent = place{}, min(s.LastEvent, horizon)
	_ = s.Save(s.history.At(0)) // Trim tries again, and the events must land whether or not there is room
}

// Save brings the file up to date, unless it already reaches the given place.
func (s *List) Save(needed place) error { return s.write(needed, false) }

// Secure is save for events that are about to be deleted. The old file is worthless then, so on a full disk it is overwritten.
func (s *List) Secure(needed place) error { return s.write(needed, true) }

// CatchUp tries again after a failure.
func (s *List) CatchUp() error {
	if !s.overdue {
		return nil
	}
	return s.Save(s.history.At(0))
}

func (s *List) write(needed place, lastChance bool) error {
	if !s.filed.Before(needed) && (!s.overdue || lastChance) {
		return nil
	}
	s.Vitals.Running = s.Census()
	list := listToWrite{Sandboxes: storedSeq(s.Store(true)), Stopped: storedSeq(s.Store(false)), listHead: listHead{
		Through: s.history.End(), Down: s.Down(), Downs: s.Downs, LastEvent: s.LastEvent, Unread: s.Unread,
		Incomplete: s.Incomplete(), Traced: !s.Lacking, Crowded: s.Crowded, Lost: s.Lost, Nameless: s.Nameless(),
	}}
	err := s.files.write(list.encode(s.Entries()))
	if disk.IsFull(err) && lastChance {
		list.Stopped = nil // the running ones matter more, and may fit in the old file
		err = s.files.overwrite(list.encode(s.Entries()))
	}
	if s.overdue = err != nil; s.overdue {
		return err
	}
	s.filed = list.Through
	s.swept = s.swept || migrate.RemoveFiles(s.files.fs, s.files.dir) == nil
	s.Vitals.Reboots, s.clocks.Unlisted.Reboots, s.clocks.Unlisted.Lowered = nil, nil, nil
	return nil
}

// replayedPerSandbox is about how many events a start replays in the time that saving a sandbox takes.
const replayedPerSandbox = 256

// Tend keeps the file past the last reboot, and within a segment of the end. A long list may
// trail further, since appends wait while it is saved.
func (s *List) Tend(now event.Time, mayWrite bool) error {
	if s.IsLong() && now.Sub(s.tidied).Abs() < tendEvery {
		return nil
	}
	if s.tidy(now); !mayWrite {
		return nil
	}
	if s.overdue = s.overdue || len(s.Vitals.Reboots) > 0; s.overdue {
		return s.CatchUp()
	}
	start, filed := s.history.Active().Start().Seq, s.filed
	recent := filed.Epoch == s.history.Epoch() && start < filed.Seq+event.Seq(replayedPerSandbox*s.Entries())
	if start == 0 || recent {
		return nil
	}
	return s.Save(s.history.At(start))
}

const (
	// tendEvery paces the upkeep of a long table, and so the retries of a save that a full disk has refused.
	tendEvery = 10 * time.Second
	// renewWait is how long a daemon has, after a start, to renew the sandboxes whose leases ran out while the journal was closed.
	renewWait = 5 * time.Minute
)

// tidy forgets what the table need not keep, and takes its census.
func (s *List) tidy(now event.Time) {
	s.firstTidied, s.tidied = cmp.Or(s.firstTidied, now), now
	if s.Tidy(now); now.Sub(s.firstTidied).Abs() > renewWait {
		s.MakeRoom(0, now)
	}
	s.Vitals.Running = s.Census()
}

// Load reads the file, and then the events and reboots that follow it. Without the file and its copy, or if some of those
// events have been deleted, the segments that are left must do: any sandbox in the file may have stopped.
// Release 0.1 kept no list, so its journals have lost none.
func (s *List) Load(state *lineage.State, firstRelease bool) error {
	list, err := s.files.read()
	if err != nil {
		return err
	}
	saved, carried, deleted := s.history.End(), state.Carried, s.history.Deleted(state.Past)
	lost := list.Through.Before(deleted)
	if s.overdue = lost; lost {
		list.Sandboxes, list.Stopped, list.Incomplete, list.Traced = nil, nil, s.files.size() > 0 || !firstRelease, false
		list.Crowd, list.Lost = migrate.Crowd{}, running.Census{}
	}
	if err := s.restore(&list); err != nil {
		return err
	}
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
		s.Downs = append(s.Downs[max(len(s.Downs)+1-maxDowns, 0):], r.LastAlive)
		at = r.After
	}
	s.redateDeaths()
	if err = replay(saved, s.Vitals.BootSpan()); lost {
		s.Replace(s.Vitals.Running)
	}
	return err
}

// restore fills the table from its file, and from the side files of an earlier release.
func (s *List) restore(list *listAsRead) (err error) {
	all := migrate.Sandboxes{Named: append(list.Sandboxes, list.Stopped...), Nameless: list.Nameless, Lacking: list.Incomplete && !list.Traced}
	if list.HasFiles() {
		if all, err = list.Convert(s.files.fs, s.files.dir, all); err != nil {
			return err
		}
		s.overdue = true
	}
	s.Restore(all.Named, list.Down)
	s.RestoreNameless(all.Nameless)
	s.Lacking, s.Lost, s.Crowded = all.Lacking, list.Lost, list.Crowded || list.ForgottenFate != 0
	s.LastEvent, s.Downs, s.Unread = list.LastEvent, list.Downs, list.Unread
	return nil
}

func (s *List) replay(after, through place, carried event.Seq, in stamp.BootSpan) error {
	return s.history.ReplayWithGaps(after, through, func(wal.Record) bool { return true }, func(first place, r *wal.Record, c *event.Columns) error {
		// What this epoch carried over was noted in the one before.
		if c == nil {
			if first.Epoch != s.history.Epoch() || r.Last() > carried {
				s.Lacking = true // any sandbox may have been taken or stopped
				s.Unread = s.Unread.With(place{Epoch: first.Epoch, Seq: first.Seq - 1}, place{Epoch: first.Epoch, Seq: r.Last()})
			}
			return nil
		}
		if first.Epoch == s.history.Epoch() && first.Seq <= carried {
			c.Drop(int(min(carried, first.Seq+event.Seq(c.Len())-1) - first.Seq + 1))
		}
		from := s.sourceIn(s.clocks.Unlisted.BootAt(in, first), r.BlindFrom, r.Blind() && !takenBack(c))
		if !r.Blind() && r.SavedAt <= from.Until { // the clock had stepped back, and the record of that is lost
			from.Until = r.SavedAt - 1
		}
		s.noteOwn(c, from, r.Flags)
		return nil
	})
}

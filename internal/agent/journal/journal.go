// Package journal keeps one host's events on its own disk, gives them their seq and time, and
// works out the bound that may be promised with them.
//
// A Journal holds no goroutine, clock or lock. Its methods must not overlap, except that the slow
// part of a Job runs beside them.
//
// # Invariants
//
//  1. An append is synced, whole or not at all, before it succeeds or ships.
//  2. No seq is used twice in an epoch.
//  3. No new event is given a time below the floor, and no bound above the floor is promised.
//  4. A bound is at or below every event that is unsent or unsynced, and every live hold.
//  5. A segment is trimmed only after the ids of its events are durable in other files.
//
// # Parts
//
// This package orders the steps of its parts, and keeps the floor. Package wal has the saved events, and lineage says
// who the journal is. An append goes through dedupe, which recognises retries, and then stamp and placing, which give
// each event its time. Package inventory lists the running sandboxes, and recall reads what the host's other journals
// have landed. README.md lists the smaller parts.
//
// # Files
//
//	lock                    empty; its file identity tells the journal from a copy
//	state, state.copy       host, cell, epoch, runs and seal; replaced whole, or on a full disk overwritten
//	mark                    two 4 KiB slots, written in turn: ceiling, clock basis, progress; then a receipt
//	spells                  the unchecked clocks that events were stamped by, until they are shifted; see package stamp
//	spare                   room for that, when its file cannot be replaced; see stamp/spellfiles.go
//	EPOCH-SEQ-SUM.seg       the records that follow that position; empty if they are borrowed, see wal.Loan
//	holds                   the live holds; see package holds
//	grants                  the grants in use, if the epoch has had any; see package grantfile
//	running, running.copy   the sandboxes that were running at some position
//	recalled                how much of what other journals of the host have landed is among the ids; see package recall
//	ahead                   the future times that retries can have; see dedupe/ahead.go
//	run-*                   empty; where each run began, in case an older state is restored; see lineage/runmarks.go
//	unreadable-*            empty; since when starts have failed for a read; see package badsector
//	ids-*                   the ids that are remembered; see package retryid
//
// Outside the directory, each witness, journal-HASH, holds a second copy of the receipt.
//
// The state, the running sandboxes and each mark slot are a frame of JSON, with zeros to a multiple
// of 4 KiB. Packages frames, receipt and wal draw the other formats.
package journal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
	"github.com/larchpoint/plimsoll/internal/agent/journal/holds"
	"github.com/larchpoint/plimsoll/internal/agent/journal/inventory"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/placing"
	"github.com/larchpoint/plimsoll/internal/agent/journal/recall"
	"github.com/larchpoint/plimsoll/internal/agent/journal/receipt"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Options describe a journal. Only MaxLate has a default.
type Options struct {
	FS  disk.FS
	Dir string
	// Host is the journal's owner, for whom it is created if need be. Empty opens someone
	// else's: it must exist, and be either sealed or the original.
	Host     string
	Grace    time.Duration
	MaxSkew  time.Duration
	Keep     time.Duration
	MaxBytes int64         // zero for no limit
	MaxLate  time.Duration // how long ids are remembered, and so how old an event's own time may be
	// LocalIDs keeps the ids of new events out of what is shipped. Saved events keep the choice that they had.
	LocalIDs bool
	// RetryWait is how long the floor waits for callers' retries after a start, or once the journal is full.
	RetryWait time.Duration
	// Rejoin says that a journal which is sealed at Open will enrol a new epoch.
	Rejoin bool
	// Grants makes a take wait for its tenant's grant. One is released after GrantIdle, by default 10 min.
	Grants    bool
	GrantIdle time.Duration
	// AckLanded is the mode of acknowledgement for new epochs. See Ack.
	AckLanded bool
	BootID    string
	// UptimeLead is how far the journal's boot-time clock is ahead of the kernel's, as in a time namespace.
	UptimeLead time.Duration
	Rand       io.Reader
	// WitnessDirs are places that are not restored with Dir. Each gets a witness.
	WitnessDirs []string
	// WitnessPlaces says how far those can be trusted to keep a witness.
	WitnessPlaces WitnessPlaces
}

// Journal is an open journal. It joins parts that each have one job, and holds what they must agree on.
type Journal struct {
	// log is the saved events. Every event that it lists is durable.
	log wal.Log
	// Timekeeper decides what time it is.
	stamp.Timekeeper
	// progress is how far the saved events are known to have landed.
	progress
	// history is the view of log and progress that the ids and the sandboxes are given.
	history history.View
	// viewed is set only in a view of an earlier epoch. It is the journal itself, which has the record of the host's clocks.
	viewed *Journal

	// opt is what Open was given, except that Rejoin is true only until the rejoin has happened.
	opt Options
	// fs and dir are those that the journal was loaded from. They differ from opt's only during CopyOut.
	fs  disk.FS
	dir string
	// lock keeps other processes out of the directory. It is nil in a journal that is only read.
	lock io.Closer
	// marks is the open mark file, which also takes the receipt of each commit.
	marks *disk.Pinned
	// witness takes the same receipts, outside the directory.
	witness receipt.Witness

	// state is what the state files hold, unless unsettled is set.
	state lineage.State
	// mark is the newest mark that is synced. The floor is raised no further than its ceiling.
	mark mark
	// receiptRun is the run of the receipt that the start found, or zero.
	receiptRun wal.RunStart
	// markedAt is when the last mark began to be written, on the boot-time clock.
	markedAt time.Duration
	// markFailure is the result of that write.
	markFailure error
	// failed is set for good once the disk cannot be trusted, or the journal is closed. No commit begins after that.
	failed error
	// full is why the last append was refused for want of room. It is nil again once there may be room.
	full error
	// unsettled is set while the state on the disk may differ from state. Appends are refused meanwhile.
	unsettled error
	// uncorrected is set if a rewrite of events' times may not be durable. Nothing may ship meanwhile.
	uncorrected error
	// carrying is the copy of events into a new epoch that is under way, or nil.
	carrying *carrying
	// lacked is the events that the last welcome did not show to be in the cell. It is nil once the present epoch ships.
	lacked wal.ByEpoch
	// excused is the events of the present epoch for which the cell does not wait, as of the last welcome.
	excused runs.Ranges
	// doublings is how often the size of borrowed segments has been doubled since Begin last succeeded.
	doublings int
	// sealing is true from the call of Seal until the seal is in the state. Appends are refused meanwhile.
	sealing bool
	// reaping is true during ReapAll, whose events may pass the byte budget.
	reaping bool
	// suspendedAtScan is clock.Now.Suspended when SuspensionNotes last found nothing to say.
	suspendedAtScan time.Duration

	// queue lists the commits that have not ended, oldest first. Only the first can be being written.
	queue []*Commit
	// assigned is the last seq given out. The events after Saved and up to assigned are in queue.
	assigned event.Seq
	// pinned is the last event that may have had a hold or a grant.
	pinned event.Seq
	// ids recognises retries. It covers the events up to assigned, and is nil until Open has loaded it.
	ids *retryid.Store
	// guard decides by ids whether an event is a retry, or too old to tell from one.
	guard dedupe.Guard
	// attendance is since when a caller could always have saved a renew.
	attendance attendance
	// recaller reads what the host's other journals have landed, and knows how much of that ids covers.
	recaller recall.Recaller
	// idReads is for how long the device has refused reads of the files of ids.
	idReads badsector.Patience
	// kept lists the files of ids that release 0.1 wrote, until ids has taken them over.
	kept dedupe.KeptFiles
	// sandboxes lists the sandboxes that are running, as of the saved events.
	sandboxes inventory.List
	// counts has the totals since Open.
	counts Counts
	// committing and marking are true while a job writes a commit or a mark. There is at most one job of each kind.
	committing, marking bool

	// floor is the least time that a new event can have. It is never below a bound that was promised.
	floor event.Time
	// doubtful is the earliest time of any event whose sync failed, or MaxTime. No bound passes it.
	doubtful event.Time
	// holds has the live holds. The floor is raised past none of them.
	holds holds.Table
	// granting has the tenants' grants, and the calls that wait for one.
	granting granting
	// retries keeps the floor still while callers may be retrying, after a start or a full disk.
	retries retryWait
	// trimmedAt is the last time that Trim read from a clock that it could believe, or Unset.
	trimmedAt event.Time
	// clocks records what the wall clock has shown, and which unchecked clocks have stamped events.
	clocks stamp.Clocks
	// shifting is the correction of those events that is under way, or nil.
	shifting *shifting
	// placer gives each new event its final time, in order with its sandbox's other events.
	placer placing.Placer
	// syncs follows the age of the disk work that is under way.
	syncs syncWatch

	inherited bool // Inherit has been called in this process
}

// Job is disk work. Run may overlap the journal's methods and other jobs; Finish may not.
type Job struct {
	run    func() error
	finish func(error) error
	err    error
}

// Run does the slow part.
func (job *Job) Run() { job.err = job.run() }

// Finish tells the journal the result.
func (job *Job) Finish() error { return job.finish(job.err) }

// do runs and finishes the job, and reports whether there was one.
func (job *Job) do() bool {
	if job != nil {
		job.Run()
		_ = job.Finish() // the journal keeps what matters of a failure
	}
	return job != nil
}

// Open locks a journal and recovers it from any crash.
func Open(opt Options, now clock.Now) (j *Journal, err error) {
	err = badsector.Patiently(opt.FS, badsector.NewNotes(opt.FS, opt.Dir, opt.BootID, now), func(files disk.FS) (err error) {
		opt.FS = files
		j, err = openOnce(opt, now)
		return err
	})
	return j, err
}

// newJournal joins the parts that reading needs. It touches no file.
func newJournal(opt Options) *Journal {
	j := &Journal{opt: opt, Timekeeper: stamp.NewTimekeeper(opt.BootID, opt.MaxSkew)}
	j.history = history.New(&j.log, &j.verified.Seq)
	j.recaller = recall.New(recall.Options{
		FS: opt.FS, Dir: opt.Dir, MaxSkew: opt.MaxSkew, MaxLate: opt.maxLate(), Adopter: opt.Host == "",
		Journal: recalling{j}, History: j.history, Guard: &j.guard, Clocks: &j.clocks, Sandboxes: &j.sandboxes,
	})
	j.clocks = stamp.New(stamp.Options{
		FS: opt.FS, Dir: opt.Dir, MaxLate: opt.maxLate(), UptimeLead: opt.UptimeLead, Keeper: &j.Timekeeper, Holds: &j.holds, Foreign: j.recaller.Foreign(),
	})
	return j
}

func openOnce(opt Options, now clock.Now) (*Journal, error) {
	j := newJournal(opt)
	j.doubtful = event.MaxTime
	j.holds = holds.New(opt.FS, opt.Dir, holds.Health{Failed: j.Failed, Stop: j.stop})
	j.sandboxes = inventory.New(inventory.Options{FS: opt.FS, Dir: opt.Dir, BootID: opt.BootID, MaxSkew: opt.MaxSkew}, j.history, &j.clocks)
	j.placer = placing.New(&j.clocks, &j.sandboxes, &j.holds, j.history, opt.BootID, opt.MaxSkew)
	j.granting = newGranting(opt)
	if err := j.open(now); err != nil {
		return nil, errors.Join(err, j.closeFiles())
	}
	j.log.WaitForRefusedReads()
	return j, nil
}

func (j *Journal) open(now clock.Now) (err error) {
	if err := j.takeLock(); err != nil {
		return err
	}
	if err := j.claim(); err != nil {
		return err
	}
	marks, err := openMark(j.opt.FS, j.opt.Dir)
	if err != nil {
		return err
	}
	j.marks = disk.Pin(j.opt.FS, filepath.Join(j.opt.Dir, markFile), marks)
	// A crash of the process leaves writes that can be read and are not yet durable.
	size, err := j.marks.Size()
	if err != nil {
		return err
	}
	if err := disk.RewriteSynced(j.marks, size); err != nil {
		return err
	}
	if err := j.opt.FS.SyncDir(j.opt.Dir); err != nil {
		return err
	}
	leftovers, err := j.load()
	if err != nil {
		return err
	}
	for _, name := range leftovers {
		if err := j.opt.FS.Remove(filepath.Join(j.opt.Dir, name)); err != nil {
			return err
		}
	}
	if j.state.Epoch == 0 {
		return j.openUnenrolled(now)
	}
	if err := j.log.OpenActive(!j.history.Landed(j.log.Active())); err != nil {
		return err
	}
	if err := j.consultWitness(); err != nil {
		return err
	}
	j.landings = j.mark.Landings
	j.log.KeepOwed(j.state.LeftBehind())
	j.opt.Rejoin = j.opt.Rejoin && j.state.Seal != nil
	if state := j.state; state.Enrolment.Shared != nil && *state.Enrolment.Shared > j.Saved().Seq {
		state.Enrolment.Shared = new(j.Saved().Seq)
		if err := j.setState(state); err != nil {
			return err
		}
	}
	j.assigned, j.floor = j.Saved().Seq, max(j.mark.Ceiling, j.state.EnrolFloor)
	j.ResumeBasis(j.mark.Basis, now)
	if err := j.resume(now); err != nil {
		return err
	}
	if err := j.beginRun(); err != nil {
		return err
	}
	j.dropIndexes(j.log.Segments())
	// This also indexes the backlog before the store is waiting for it.
	if err := j.clocks.ReserveNames(&j.log, j.verified.Seq); err != nil {
		return err
	}
	j.clocks.NoteDown(j.sandboxes.BlindSince())
	j.noteWall(now)
	if j.opt.Host != "" {
		j.clocks.NoteAbsence(j.LastAlive(), j.ReadClocks(now))
	}
	return nil
}

// openUnenrolled is the rest of open for a journal that has no epoch yet.
func (j *Journal) openUnenrolled(now clock.Now) error {
	if err := j.consultWitness(); err != nil {
		return err
	}
	if err := j.loadIDs(now); err != nil {
		return err
	}
	if err := j.beginRun(); err != nil {
		return err
	}
	return j.resumeUnenrolled(now)
}

// resume takes up what the previous process had in memory.
func (j *Journal) resume(now clock.Now) error {
	if err := j.granting.load(j.history.End(), j.mark, now); err != nil {
		return err
	}
	leastHold := j.state.EnrolFloor
	if j.state.Seal != nil {
		leastHold = event.MaxTime
	}
	if err := j.holds.Load(j.holdsNow(now), leastHold); err != nil {
		return err
	}
	j.loadPinned()
	j.floor = max(min(j.floor, j.holds.Oldest(j.holdsNow(now))), j.state.EnrolFloor)
	j.retries = retryWait{began: j.mark.RetryWait, wanted: j.opt.Host != ""}
	j.awaitingRetries(now)
	if err := j.clocks.Load(); err != nil {
		return err
	}
	j.clocks.ResumeDoubt()
	firstRelease := j.mark.Vitals.Time == event.Unset
	last := stamp.Marked{Number: j.mark.Number, Basis: j.mark.Basis, Vitals: j.mark.Vitals, Looked: j.mark.Looked, Unsaved: j.mark.Unsaved}
	if j.sandboxes.LoadVitals(last, j.opt.BootID, j.opt.Host != "") {
		if err := j.markReboot(now); err != nil {
			return err
		}
	}
	if err := j.loadIDs(now); err != nil {
		return err
	}
	return j.sandboxes.Load(&j.state, firstRelease)
}

func (j *Journal) takeLock() (err error) {
	if j.opt.Host == "" {
		_, _, err = lineage.Read(j.opt.FS, j.opt.Dir)
		err = describeMissing(j.opt.Dir, err)
	} else if err = event.CheckHost(j.opt.Host); err == nil {
		err = j.opt.FS.MkdirAll(j.opt.Dir)
	}
	if err != nil {
		return err
	}
	lock, err := j.opt.FS.Lock(filepath.Join(j.opt.Dir, lockFile))
	if errors.Is(err, disk.ErrLocked) {
		return fmt.Errorf("the journal in %s is in use: stop its agent first, or use `plimsoll host retire` (%w)", j.opt.Dir, disk.ErrLocked)
	} else if err == nil {
		j.lock = lock
	}
	return err
}

func describeMissing(dir string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("there is no journal in %s", dir)
	}
	return err
}

// claim reads or creates the state, and checks that this process may write under it.
func (j *Journal) claim() error {
	dir, host := j.opt.Dir, j.opt.Host
	identity, err := j.opt.FS.Identity(filepath.Join(dir, lockFile))
	if err != nil {
		return err
	}
	state, whole, err := lineage.Read(j.opt.FS, dir)
	if errors.Is(err, fs.ErrNotExist) {
		state, err = j.newState()
	}
	switch {
	case err != nil:
		return err
	case host != "" && host != state.Host:
		return fmt.Errorf("the journal in %s belongs to host %s, not %s", dir, state.Host, host)
	case host == "" && state.Seal == nil && state.Identity != identity:
		return errUnsealedCopy(dir, state.Host)
	}
	if err := j.refuseStrays(state); err != nil {
		return err
	}
	if whole && state.Identity == identity {
		j.state = state
		return nil
	}
	if state.Identity != identity && state.Identity != "" { // an agent may run on a copy
		state = state.AsCopy(runs.End) // until the segments have been read
	}
	// The lock must outlast a power cut if the state does, or the journal would look like a copy.
	if err := j.opt.FS.SyncDir(dir); err != nil {
		return err
	}
	state.Identity = identity
	return j.setState(state)
}

func errUnsealedCopy(dir, host string) error {
	return fmt.Errorf("%s is an unsealed copy of the journal of %s, and the original may hold more events: "+
		"if the original is intact, run `plimsoll journal seal` on it and make a new copy; if it is damaged or gone, keep this copy, "+
		"run `plimsoll agent --host %[2]s --dir %[1]s` until it has connected, and then stop that agent and adopt the copy", dir, host)
}

func (j *Journal) newState() (lineage.State, error) {
	names, err := j.opt.FS.List(j.opt.Dir)
	if err != nil {
		return lineage.State{}, err
	}
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".seg") }) {
		return lineage.State{}, fmt.Errorf("%s has segments and no state file: restore it, or move the directory away", j.opt.Dir)
	}
	id, err := j.newID()
	if err != nil {
		return lineage.State{}, err
	}
	return lineage.State{Host: j.opt.Host, Salt: le.Uint32(id), Next: &lineage.Enrolment{JournalID: id, Runs: runs.Table{}, Ack: lineage.Ack{Landed: j.opt.AckLanded}}}, nil
}

func (j *Journal) newID() ([]byte, error) {
	id := make([]byte, 16)
	_, err := io.ReadFull(j.opt.Rand, id)
	return id, err
}

// Close saves what waits, lowers the ceiling to the floor so that the next start moves nothing,
// and unlocks the journal. No job may be under way.
func (j *Journal) Close() error {
	j.Flush()
	j.NextHoldSync().do()
	_, err := j.Mend()
	if j.failed == nil && j.state.Epoch != 0 {
		_ = j.sandboxes.CatchUp() // the next start finds out what it lacks
		m := j.newMark()
		m.Ceiling = j.floor
		err = errors.Join(err, writeMark(j.marks, m))
	}
	j.failed = cmp.Or(j.failed, cell.Errorf(cell.Unavailable, "the journal is closed"))
	return errors.Join(err, j.closeFiles())
}

func (j *Journal) closeFiles() (err error) {
	if j.ids != nil {
		j.ids.Close()
	}
	for _, c := range []io.Closer{&j.log, j.marks, &j.holds, j.witness, j.lock} {
		if c != nil {
			err = errors.Join(err, c.Close())
		}
	}
	j.marks, j.witness, j.lock = nil, receipt.Witness{}, nil
	return err
}

// State is who the journal is.
func (j *Journal) State() lineage.State { return j.state }

// Producer names the present epoch.
func (j *Journal) Producer() event.Producer {
	return event.Producer{Host: j.state.Host, Epoch: j.state.Epoch}
}

// Assigned is the last seq that has been given out, to an event that may not be synced yet.
func (j *Journal) Assigned() event.Seq { return j.assigned }

// Counts are the totals since Open.
func (j *Journal) Counts() Counts { return j.counts }

// Failed is the error that stopped all writing, or nil.
func (j *Journal) Failed() error { return j.failed }

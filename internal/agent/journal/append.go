package journal

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"syscall"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/holds"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/placing"
	"github.com/larchpoint/plimsoll/internal/agent/journal/receipt"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// MaxQueuedBytes limits the events that wait for a sync. Past it, appends are told to try again.
const MaxQueuedBytes = 32 << 20

// Commit is the appends that share one sync.
type Commit struct {
	full     []wal.Encoded // runs that filled a record, and take less memory encoded
	run      *wal.Buffer   // the events after those
	first    event.Seq     // of run
	runBy    moment        // if run's times are not by the commit's clock: the latest, and their clock's name
	runIDs   wal.Flags     // as idFlags gives them, of all its events
	earliest event.Time
	origin   wal.Origin
	moved    uint64
	holds    []string // the tokens of its events, whose holds end if it succeeds
	closed   bool     // being written, so later appends go to the next
	done     bool
	err      error
}

// Result reports whether the commit has ended, and how. A nil Commit has succeeded.
func (c *Commit) Result() (done bool, err error) {
	if c == nil {
		return true, nil
	}
	return c.done, c.err
}

// maxDatingParts limits the records that a commit takes to keep callers' times apart from stamps.
const maxDatingParts = 64

// parts reports whether an event with such flags needs another record than run's.
func (c *Commit) parts(ids wal.Flags) bool {
	mixes := wal.Origin{Flags: c.runIDs | ids}.Mixed() || (ids^c.runIDs)&wal.FlagRemoteTimes != 0
	return (ids^c.runIDs)&(wal.FlagLocalIDs|wal.FlagEarlierBoot) != 0 || mixes && len(c.full) < maxDatingParts
}

// add closes the run first if it has reached limit bytes, is by another clock, or treats its ids otherwise.
func (c *Commit) add(e *event.Event, by moment, ids wal.Flags, limit int) {
	if c.run.Full() || c.run.Bytes() >= limit || (by.Spell != c.runBy.Spell || c.parts(ids)) && c.run.Len() > 0 {
		last := c.encode().Clone()
		c.full, c.first = append(c.full, last), last.Last()+1
		c.run.Reset()
	}
	if c.run.Len() == 0 || by.Time > c.runBy.Time {
		c.runBy = by
	}
	if c.run.Len() == 0 {
		c.runIDs = 0
	}
	c.runIDs |= ids
	c.run.Add(e)
	c.earliest = min(c.earliest, e.Time)
	if e.Moved() {
		c.moved++
	}
}

// encode returns the record of run, in run's memory.
func (c *Commit) encode() wal.Encoded {
	e := c.run.Encode(c.first, c.runIDs)
	e.SavedAt, e.BlindFrom = c.runBy.Time, c.runBy.Spell
	return e
}

func (c *Commit) bytes() int {
	n := c.run.Bytes() + wal.HeaderBytes + wal.RunStartBytes
	for i := range c.full {
		n += c.full[i].StoredBytes()
	}
	return n
}

func (c *Commit) end(err error) {
	c.run.Release()
	c.full, c.run, c.holds, c.done, c.err = nil, nil, nil, true, err
}

// Events is the input of one append, such as an *event.Packed. Take is its last use, and may empty it.
type Events interface {
	Len() int
	All() iter.Seq2[int, *event.Event]
	Take() iter.Seq2[int, *event.Event]
}

// Slice is Events.
type Slice []event.Event

// Len implements Events.
func (s Slice) Len() int { return len(s) }

// Take implements Events.
func (s Slice) Take() iter.Seq2[int, *event.Event] { return s.All() }

// All implements Events.
func (s Slice) All() iter.Seq2[int, *event.Event] {
	return func(yield func(int, *event.Event) bool) {
		for i := 0; i < len(s) && yield(i, &s[i]); i++ {
		}
	}
}

// newEvents yields the events that are not duplicates.
func newEvents(events Events, saved []dedupe.Saved) iter.Seq2[int, *event.Event] {
	return func(yield func(int, *event.Event) bool) {
		for i, e := range events.All() {
			if !saved[i].Duplicate && !yield(i, e) {
				return
			}
		}
	}
}

// Check normalizes events for Append. It needs no journal, so it can run outside the lock.
func Check(events []event.Event) error {
	for i := range events {
		if err := events[i].Normalize(); errors.Is(err, event.ErrTooLarge) {
			return cell.Errorf(cell.TooLarge, "event %d: %v", i+1, err)
		} else if err != nil {
			return cell.Errorf(cell.Invalid, "event %d: %v", i+1, err)
		}
	}
	return nil
}

// Refusal is why the journal takes no events at present, or nil.
func (j *Journal) Refusal() error {
	switch {
	case j.failed != nil:
		return j.failed
	case j.state.Seal != nil && j.opt.Rejoin:
		return cell.Errorf(cell.NotEnrolled, "the journal of %v is sealed, and has yet to reach the store and enrol a new epoch", j.Producer())
	case j.state.Seal != nil || j.sealing:
		return cell.Errorf(cell.Sealed, "the journal of %v is sealed: start the agent with --rejoin to enrol a new epoch", j.Producer())
	case j.state.Epoch == 0:
		return cell.Errorf(cell.NotEnrolled, "host %s has not enrolled yet: it must reach the store once before it can save events", j.state.Host)
	case j.ReadsIDsFirst():
		return ErrReadingIDs
	case j.AcksLanded() && j.Level() < level.Tracked:
		return j.errAckNeedsLevel()
	case disk.IsFull(j.unsettled):
		return errFull(j.unsettled)
	case j.unsettled != nil:
		return cell.Errorf(cell.Unavailable, "the journal's state cannot be written: %v", j.unsettled)
	}
	return nil
}

func errFull(cause error) error {
	return cell.Errorf(cell.JournalFull, "the journal is full (%v): nothing was saved, and room returns as events land", cause)
}

// Append is AppendAll for a slice that has passed Check.
func (j *Journal) Append(events []event.Event, saved []dedupe.Saved, now clock.Now) (*Commit, error) {
	return j.AppendAll(Slice(events), saved, now)
}

// AppendAll gives normalized events their seq and time, and fills in saved. They are saved once the
// Commit has succeeded.
func (j *Journal) AppendAll(events Events, saved []dedupe.Saved, now clock.Now) (*Commit, error) {
	return j.AppendCall(nil, events, saved, now)
}

// AppendCall is AppendAll for a caller that will wait for grants.
func (j *Journal) AppendCall(call *Call, events Events, saved []dedupe.Saved, now clock.Now) (*Commit, error) {
	count := events.Len()
	j.NoteAlive(now) // even for a refusal, since its retry may give the time that the wall clock shows now
	if err := j.Refusal(); err != nil || count == 0 {
		return nil, err
	}
	if n := len(j.queue); n > 0 && !j.queue[n-1].closed && j.queue[n-1].bytes() >= MaxQueuedBytes {
		return nil, cell.Errorf(cell.Unavailable, "the disk is behind: %d MiB of events are waiting for it", MaxQueuedBytes>>20)
	}
	at := j.ReadClocks(now)
	at.Called = call.began(now)
	if at.Stamp = call.stamp(at, now, j.opt.MaxSkew); call != nil {
		at.ByJournal, at.ByClock = call.ByJournal, call.ByClock
	}
	at.Least = j.leastTime(&at, now)
	confirmation := j.newConfirmation(saved)
	fresh, named, err := j.number(events, saved, confirmation, at, now)
	if err == nil {
		err = j.checkConnected(call, events, saved)
	}
	if err == nil {
		err = j.granting.check(call, events, saved, j.instantOf(now, at.Time))
	}
	if err == nil {
		err = j.checkUndated(events, saved)
	}
	if last := j.assigned + event.Seq(fresh); err == nil && j.sandboxes.MayRefuse(int(last-j.Saved().Seq), named) {
		err = j.sandboxes.Admit(newEvents(events, saved), last, at.Time)
	}
	if err != nil {
		j.ids.Undo(j.history.At(j.assigned))
		if cell.CodeOf(err) == cell.JournalFull {
			j.refuseAsFull(err)
		}
		return nil, err
	}
	after := j.sequelOf(events, saved, at.Time.Add(-now.Boot))
	for name := range after.settled {
		j.sandboxes.Settle(name, j.assigned+event.Seq(fresh))
	}
	j.noteClock(confirmation, at, count-fresh)
	if call != nil {
		call.Confirmation = confirmation
	}
	spell := j.clocks.SpellOf(at, now, j.floor)
	if n := len(j.queue); fresh > 0 && (n == 0 || j.queue[n-1].closed || j.queue[n-1].origin.BlindFrom != spell) {
		o := wal.Origin{SavedAt: at.Time, BlindFrom: spell}
		j.queue = append(j.queue, &Commit{run: wal.GetBuffer(), first: j.assigned + 1, earliest: event.MaxTime, origin: o})
	}
	// A duplicate waits for the last commit too, as its first copy may be in it.
	var c *Commit
	if len(j.queue) > 0 {
		c = j.queue[len(j.queue)-1]
	}
	limit := block.FullBytes
	if _, plain := events.(Slice); !plain { // its caller is short of memory
		limit = BatchBytes
	}
	var placed event.Event
	common := placing.Append{At: at, Floor: j.floor, After: j.assigned, Spell: spell, Source: j.sandboxes.Source(spell)}
	if fresh > 0 && fresh < count {
		noteRepeats(&common, events, saved)
	}
	recalledUpTo, mayLackRuns := j.ids.RecalledUpTo(), j.mayLackRuns()
	suspended, unplaced := j.clocks.LastSuspension()
	for i, e := range events.Take() {
		if e.Hold != "" && c != nil {
			c.holds = append(c.holds, strings.Clone(e.Hold))
		} else if e.Hold != "" {
			j.Release(e.Hold)
		}
		if n := saved[i].Former; n > 0 && e.ID != "" {
			renamed := *e
			renamed.ID = e.Hints.Former[n-1].ID
			e = &renamed
		}
		if !saved[i].Duplicate {
			how := j.placer.Place(e, &placed, saved[i].Seq, j.granting.floorOf(e.Tenant, at.Least), &common)
			if how.Amended {
				j.amend(e, &placed, &saved[i])
			}
			unsure := how.Presumed || j.isUnsureOfOutage(&placed, how.DownUnchecked) || mayLackRuns && j.mayResumeUnknownRun(e, saved[i].Seq) ||
				j.sandboxes.SpansSuspension(&placed, suspended, unplaced)
			if j.Level() < level.Named {
				placed.Down = event.Unset
			}
			how.Dating.Estimated = how.Dating.Estimated || unsure || j.isGuessedEnd(e) || after.unsure[i] || e.Hints != nil && e.Hints.MarksPrevious
			unjudged := j.markIfUnsure(&placed, &how.Dating, &at)
			c.add(&placed, how.Record, j.idFlags(e, &placed, &at)|unjudged|how.Flags, limit)
			if j.pinned <= j.assigned && j.pins(e) {
				j.pinned = j.assigned + event.Seq(fresh)
			}
			if j.opt.Grants {
				j.granting.table.Use(e.Tenant, saved[i].Seq, now.Boot)
			}
		} else if recalledUpTo != event.Unset && e.ID != "" {
			j.recaller.NoteDuplicate(e, saved[i], recalledUpTo)
		}
	}
	if fresh > 0 && at.Unchecked {
		c.origin.SavedAt = at.Time // the end of its spell
	}
	j.assigned += event.Seq(fresh)
	j.counts.Duplicates += uint64(count - fresh)
	return c, nil
}

// noteRepeats tells the placer of each tracker's change that is a duplicate.
func noteRepeats(a *placing.Append, events Events, saved []dedupe.Saved) {
	slice, _ := events.(Slice) // a tracker appends nothing else
	var last event.Seq
	for i := range slice {
		if e := &slice[i]; !saved[i].Duplicate {
			last = saved[i].Seq
		} else if e.Change != "" && e.ID != "" && last > 0 {
			a.NoteRepeat(running.NameOf(e), last)
		}
	}
}

// number works out each event's result, and whether any has a tracker's name. It changes nothing but the ids.
func (j *Journal) number(events Events, saved []dedupe.Saved, confirmation *Confirmation, at stamp.Reading, now clock.Now) (fresh int, named bool, err error) {
	a, w := j.newAdmission(at, now), dedupe.GetScratch()
	defer w.Release()
	var e event.Event
	w.Queries, w.Attempts = w.Queries[:0], w.Attempts[:0]
	for i, given := range events.All() {
		if e = *given; e.Hold != "" {
			if _, ok := holds.TimeOf(e.Hold); !ok {
				return 0, false, cell.Errorf(cell.Invalid, `event %d: "hold" %.80q is not a token that a journal gave`, i+1, e.Hold)
			}
		}
		if err := j.state.Level.Check(&e, i+1); err != nil {
			return 0, false, err
		}
		named = named || e.Tracker != ""
		try, q := a.Describe(&e, j.place(&e, &at), w)
		saved[i] = dedupe.Saved{Epoch: j.state.Epoch, Time: e.Time, Moved: e.Moved()}
		w.Queries, w.Attempts = append(w.Queries, q), append(w.Attempts, try)
		if len(w.Queries) < retryid.Group && i+1 < len(saved) {
			continue
		}
		a.Screen(w.Queries)
		for k, q := range w.Queries {
			n := i + 1 - len(w.Queries) + k
			if n > 0 && w.Attempts[k].IsLeftOutAfter(saved[n-1]) {
				saved[n] = saved[n-1]
				saved[n].Duplicate = true
				confirmation.noteFollower(n)
				continue
			}
			saved[n].Seq = j.assigned + event.Seq(fresh) + 1
			if err := a.Admit(&w.Attempts[k], q, &saved[n]); err != nil {
				return 0, false, explain(err, events, n)
			}
			confirmation.note(n, confirmedID{w.Attempts[k].Key, w.Attempts[k].Recalled})
			if !saved[n].Duplicate {
				fresh++
			}
		}
		w.Queries, w.Attempts = w.Queries[:0], w.Attempts[:0]
	}
	return fresh, named, nil
}

// NextCommit returns the job that writes and syncs the oldest commit, or nil if there is none or
// one is under way.
func (j *Journal) NextCommit() *Job {
	if len(j.queue) == 0 || j.committing {
		return nil
	}
	c := j.queue[0]
	c.closed, j.committing = true, true
	err := j.makeRoom(int64(c.bytes()))
	w := write{commit: c, records: j.log.BeginCommit(), marks: j.marks, witness: j.witness, epoch: j.state.Epoch, room: j.room()}
	w.ahead, w.savedBy = j.guard.BeginWrite(), lineage.LastRun(j.state.Enrolment.Runs)
	w.ids = j.ids.BeginLog(j.history.At(c.first + event.Seq(c.run.Len()) - 1))
	return &Job{
		run: func() error {
			if err != nil {
				return err
			}
			return w.run()
		},
		finish: func(err error) error { return j.finishCommit(&w, err) },
	}
}

// write is a commit on its way to the disk.
type write struct {
	commit  *Commit
	records *wal.Commit
	marks   disk.File
	witness receipt.Witness
	ids     *retryid.LogWrite
	ahead   dedupe.AheadWrite
	epoch   event.Epoch
	savedBy wal.RunStart
	room    int64
}

var errBudget = fmt.Errorf("--max-bytes is spent: %w", syscall.EDQUOT)

func (w *write) run() error {
	c := w.commit
	if w.records.Frame(append(slices.Clip(c.full), c.encode()), c.origin, w.savedBy) > w.room {
		return errBudget
	}
	if err := w.ahead.Run(); err != nil {
		return err
	}
	if err := w.ids.Reserve(); err != nil {
		return err
	}
	if err := w.records.Write(); err != nil {
		return err
	}
	end, segmentSize := w.records.End()
	synced := receipt.Receipt{Epoch: w.epoch, At: end}
	// If this fails, the events are saved all the same, and the next mark meets the cause.
	_, _ = w.marks.WriteAt(synced.ForMark(segmentSize, w.savedBy), receiptOffset)
	w.witness.Attest(synced)
	w.ids.Write()
	return nil
}

func (j *Journal) finishCommit(w *write, err error) error {
	j.committing = false
	j.ids.EndLog(w.ids, err == nil)
	c := w.commit
	switch {
	case err == nil:
		j.counts.Events += j.log.EndCommit(w.records)
		j.guard.EndWrite(w.ahead)
		j.listCommit(c)
		for _, token := range c.holds {
			j.Release(token)
		}
		j.full = nil
		j.counts.Commits++
		j.counts.Moved += c.moved
		j.queue = j.queue[1:]
		c.end(nil)
		if w.records.AnyMixed() {
			j.secureDating(j.history.End())
		}
		if j.failed != nil {
			j.abandon(j.failed)
		}
	case !w.records.Broken() && disk.NoDescriptor(err):
		j.abandon(cell.Errorf(cell.Unavailable, "nothing was saved: %v", err))
	case w.records.Broken() || !disk.IsFull(err):
		j.stop(err)
	case j.failed == nil && j.makeWay(int64(c.bytes())):
		return nil // the commit is tried again
	default:
		j.refuseAsFull(errFull(err))
		j.abandon(j.full)
	}
	return err
}

// listCommit gives the list of sandboxes the events of a commit that has been synced.
func (j *Journal) listCommit(c *Commit) {
	for i := range c.full {
		if err := block.DecodeBare(c.full[i].Block(), &c.run.Decoded); err != nil {
			panic("journal: a block that was just encoded cannot be read: " + err.Error())
		}
		j.sandboxes.NoteSynced(&c.run.Decoded, cmp.Or(c.full[i].BlindFrom, c.origin.BlindFrom), c.full[i].Flags)
	}
	j.sandboxes.NoteSynced(&c.run.Columns, cmp.Or(c.runBy.Spell, c.origin.BlindFrom), c.runIDs)
	j.sandboxes.EndCommit()
}

// abandon fails every commit that waits, and takes back their numbers.
func (j *Journal) abandon(err error) {
	for _, c := range j.queue {
		c.end(err)
	}
	j.queue, j.assigned = nil, j.Saved().Seq
	j.sandboxes.Abandon()
	if j.ids != nil { // Open can fail before they are loaded
		j.ids.Undo(j.history.At(j.assigned))
	}
}

// stop ends all writing, as the kernel may have dropped what a failed sync covered. Saved events
// still ship, under a bound that stays below the events which a restart may yet find.
func (j *Journal) stop(cause error) {
	if j.failed == nil {
		j.failed = cell.Errorf(cell.Internal, "the journal has stopped writing, and needs a restart on a sound disk: %v", cause)
	}
	for _, c := range j.queue {
		j.doubtful = min(j.doubtful, c.earliest)
	}
	if !j.committing {
		j.abandon(j.failed)
	}
}

// Flush ends every commit that waits. No commit job may be under way.
func (j *Journal) Flush() {
	if j.failed == nil {
		_ = j.restoreActive() // callers read it next; Mend reports a failure
	}
	for j.NextCommit().do() { // each commit holds its own result
	}
}

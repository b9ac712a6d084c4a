package journal

import (
	"cmp"
	"errors"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	// DefaultMaxLate is how long ids are remembered, unless Options says otherwise.
	DefaultMaxLate = 24 * time.Hour
	// MinMaxLate is the least that it can be.
	MinMaxLate = retryid.MinLate
)

// place is a position in the journal's whole history.
type place = retryid.Position

func (j *Journal) newAdmission(at stamp.Reading, now clock.Now) dedupe.Admission {
	return j.guard.NewAdmission(dedupe.Request{
		At: at, Floor: j.floor, SoleSince: j.state.SoleSince(), Forsaken: j.state.Forsaken, LacksIDs: j.LacksIDs(), LacksFormerIDs: j.lacksFormerIDs(),
	}, now)
}

// idReadFailed returns the refusal for a file of ids that cannot be read. Damage stops the journal.
func (j *Journal) idReadFailed(err error, boot time.Duration) error {
	if badsector.IsRefusal(err) && !j.idReads.Spent(boot) {
		return cell.Errorf(cell.Unavailable, "nothing was saved, as the ids that are remembered cannot be read: %v", err)
	} else if badsector.IsRefusal(err) {
		err = j.ids.GiveUp(err)
	}
	j.stop(err)
	return j.failed
}

// explain names the n-th event in a refusal that is its fault.
func explain(err error, events Events, n int) error {
	if refused, ok := errors.AsType[dedupe.Unremembered](err); ok {
		return idRefusal(refused.Cause)
	}
	if late, ok := errors.AsType[*dedupe.TooLate](err); ok {
		return cell.Errorf(cell.Invalid, `event %d: %v`, n+1, late)
	}
	if !errors.Is(err, dedupe.ErrIDConflict) {
		return err
	}
	for i, e := range events.All() {
		if i == n {
			return cell.Errorf(cell.IDConflict, "event %d: id %.80q was %v", n+1, e.ID, dedupe.ErrIDConflict)
		}
	}
	return err
}

// idRefusal refuses an append because no further id can be remembered.
func idRefusal(cause error) error {
	if disk.IsFull(cause) {
		return errFull(cause)
	}
	return cell.Errorf(cell.Unavailable, "the journal cannot write out the ids that it remembers: %v", cause)
}

func (o Options) maxLate() time.Duration { return cmp.Or(o.MaxLate, DefaultMaxLate) }

// IDHorizon is how far back every id is remembered. It is below MaxLate if their budget ran out, or
// their files were damaged.
func (j *Journal) IDHorizon(now clock.Now) time.Duration {
	if at := j.ReadClocks(now); !at.Blind {
		return j.ids.Horizon(at.Time)
	}
	return j.ids.Horizon(j.floor)
}

// yieldIDs forgets some old ids if that can help a commit to fit, and reports whether it did.
func (j *Journal) yieldIDs(commitBytes int64) bool {
	fits := j.opt.MaxBytes == 0 || commitBytes <= j.opt.MaxBytes-j.log.Bytes()
	return fits && j.trimmedAt != event.Unset && j.ids.Shorten(j.trimmedAt)
}

// IDPressure says whether NextIDJob has ids to write out, and whether appends should wait for that.
func (j *Journal) IDPressure() (due, overdue bool) {
	j.fitIDsToSandboxes()
	return j.ids.Pressure()
}

// fitIDsToSandboxes gives the ids less memory on a host with so many sandboxes that those need it.
func (j *Journal) fitIDsToSandboxes() {
	j.ids.SetCrowded(j.sandboxes.Len() > running.MaxSandboxes/2)
}

// NextIDJob returns the job that writes out ids or merges their files, or nil if none is due.
func (j *Journal) NextIDJob() *Job {
	if j.failed != nil {
		return nil
	}
	j.fitIDsToSandboxes()
	job := j.ids.NextJob(j.room())
	if job == nil {
		return nil
	}
	return &Job{run: job.Run, finish: func(err error) error {
		switch err = job.Finish(err); {
		case errors.Is(err, retryid.ErrRestart):
			j.stop(err)
		case disk.IsFull(err) && !j.committing && !j.dropLanded(wal.SegmentBytes):
			j.yieldIDs(0)
		}
		return err
	}}
}

// secureIDs makes the ids up to a place durable without the segments that hold them.
func (j *Journal) secureIDs(through place) error {
	err := j.ids.Secure(through)
	if errors.Is(err, retryid.ErrSync) && !disk.IsFull(err) && !disk.NoDescriptor(err) {
		j.stop(err)
	}
	return err
}

func (j *Journal) loadIDs(now clock.Now) (err error) {
	if err := j.recaller.Load(); err != nil {
		return err
	}
	opt := dedupe.Options{
		FS: j.opt.FS, Dir: j.opt.Dir, MaxSkew: j.opt.MaxSkew, MaxLate: j.opt.maxLate(), MaxBytes: j.opt.MaxBytes,
		Clocks: &j.clocks, ReadFailed: j.idReadFailed,
	}
	from := dedupe.Startup{History: j.history, Kept: &j.kept, State: &j.state, SavedBy: j.savedBy(now), Floor: j.floor, Losing: j.recaller.NoteLostIDs}
	j.guard, err = dedupe.Open(opt, from, now)
	if j.ids = j.guard.IDs; err != nil {
		return err
	}
	// Their log may be all that is left of a damaged record. If this fails, deleting a segment tries again.
	_ = j.secureIDs(j.history.End())
	return nil
}

// savedBy is a time by which the journal's earlier processes had saved all their events, or Unknown.
func (j *Journal) savedBy(now clock.Now) event.Time {
	by := retryid.Unknown
	if at := j.ReadClocks(now); !at.Unchecked {
		by = j.clocks.Latest(at)
	}
	if m := j.mark; m.Basis.Time != event.Unset && m.Vitals.Time != event.Unset {
		by = min(by, m.Vitals.Time.Add(retryid.MaxAhead))
	}
	return by
}

// dropKept deletes the kept files, once their ids are safe in the store.
func (j *Journal) dropKept() error {
	if len(j.kept.Paths) == 0 || j.committing {
		return nil
	}
	if err := j.secureIDs(j.history.End()); err != nil {
		return err
	}
	return j.kept.Remove()
}

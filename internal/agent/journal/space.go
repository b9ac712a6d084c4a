package journal

import (
	"errors"
	"math"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	// A budget is split into at least this many segments, so that landing frees some of it soon.
	budgetSegments = 8
)

// Landed records a position that has been checked against the store's. After a recovery of the
// cell, it can be lower than the last.
func (j *Journal) Landed(v lineage.Verified) {
	before := j.verified.Seq
	j.verified, j.reached, j.lacked = v, max(j.reached, v.Seq), nil
	if v.Seq > before {
		j.full = nil
		j.dropIndexes(j.log.From(before))
	}
}

// dropIndexes frees the memory of the landed records of some consecutive segments.
func (j *Journal) dropIndexes(segments []*wal.Segment) {
	for _, s := range segments {
		if !j.history.Landed(s) {
			s.DropIndexThrough(j.verified.Seq)
			return
		}
		s.DropIndex()
	}
}

// Full is the refusal that the last append got for want of room, while nothing has made more.
func (j *Journal) Full() error { return j.full }

// room is what is left of the budget.
func (j *Journal) room() int64 {
	if j.opt.MaxBytes == 0 || j.reaping {
		return math.MaxInt64
	}
	others := j.ids.Charge() + j.sandboxes.DiskBytes() + j.holds.Bytes()
	return min(j.opt.MaxBytes, max(j.opt.MaxBytes, retryid.MinBudget)-others) - j.log.Bytes()
}

// makeRoom prepares for a commit of at most the given size.
func (j *Journal) makeRoom(size int64) error {
	if short := size - j.room(); short > 0 {
		j.dropLanded(short)
	}
	if err := j.sandboxes.SecureReplay(); err != nil {
		return err
	}
	if err := j.clocks.Secure(); err != nil {
		return err
	}
	s := j.log.Active()
	if j.granting.closeActive || s.Events() >= wal.SegmentEvents || s.Bytes() >= wal.SegmentBytes || j.opt.MaxBytes > 0 && s.Bytes() >= j.opt.MaxBytes/budgetSegments {
		return j.rotate()
	}
	if j.failed != nil {
		return j.failed
	}
	return j.restoreActive()
}

// rotate closes the active segment, if it has events, and begins the next. No commit may be being written.
func (j *Journal) rotate() error {
	if j.failed != nil || j.log.Active().Events() == 0 {
		return j.failed
	}
	if err := j.log.Rotate(!j.history.Landed(j.log.Active())); err != nil {
		return err
	}
	j.granting.closeActive = false
	return nil
}

// dropLanded deletes landed segments, oldest first, until it has freed size bytes. It reports
// whether it freed any. No commit may be being written.
// Left-out events go only if nothing else can, since those have been billed and an append has not.
func (j *Journal) dropLanded(size int64) bool {
	return j.dropLandedBut(j.wantedOrLeftOut, size) || j.dropLandedBut(j.wanted, size)
}

func (j *Journal) dropLandedBut(wanted func() wal.ByEpoch, size int64) bool {
	before := j.log.Bytes()
	for j.state.Epoch != 0 && before-j.log.Bytes() < size {
		s := j.log.Oldest(wanted())
		if s == nil || !j.history.Landed(s) || s == j.log.Active() && (s.Events() == 0 || j.rotate() != nil) || j.release(s) != nil {
			break
		}
	}
	return j.log.Bytes() < before
}

// makeWay frees some room for a commit that did not fit: landed segments, or else the oldest ids.
func (j *Journal) makeWay(size int64) bool { return j.dropLanded(size) || j.yieldIDs(size) }

// withRoom runs write, and again for as long as the disk is full and landed segments can make way.
func (j *Journal) withRoom(write func() error) error {
	err := write()
	for size := int64(1); disk.IsFull(err) && !j.committing && j.dropLanded(size); size = min(2*size+wal.SegmentBytes, 1<<40) {
		err = write()
	}
	return err
}

// Trim deletes the segments that landed more than Keep ago, and the ids that have expired.
// It also notices that a full disk has room again, and mends a state that could not be written.
func (j *Journal) Trim(now clock.Now) error {
	if j.unsettled != nil && j.failed == nil && !j.committing {
		// Appends wait for this, and must not wait for the store to bring about another try.
		if err := j.setState(j.state); err != nil {
			return err
		}
	}
	if j.full != nil && j.room() >= min(wal.SegmentBytes, j.opt.MaxBytes/2) {
		if free, err := j.fs.Free(j.dir); err == nil && free >= wal.SegmentBytes {
			j.full = nil
		}
	}
	if j.clocks.Unsaved() && j.failed == nil {
		_ = j.clocks.Save() // the mark tells the next start of a failure
	}
	j.guard.Look(now)
	at := j.ReadClocks(now)
	if j.state.Epoch == 0 || at.Blind {
		return nil
	}
	j.trimmedAt = j.clocks.Latest(at)
	dedupe.FitIDs(j.ids, j.trimmedAt)
	j.landings = j.landings.with(j.state.Epoch, j.verified.Seq, at.Time, j.opt.Keep)
	return errors.Join(j.ids.Expire(j.trimmedAt), j.sandboxes.Tend(at.Time, j.failed == nil), j.dropOld(at.Time), j.dropKept(), j.writeUnwritten())
}

func (j *Journal) dropOld(now event.Time) error {
	for {
		s := j.log.Oldest(j.wantedOrLeftOut())
		if s == nil || s == j.log.Active() || !j.history.Landed(s) || !j.landings.before(s, now.Add(-j.opt.Keep)) {
			return nil
		}
		if err := j.release(s); err != nil {
			return err
		}
	}
}

var errOpening = errors.New("the journal is still being opened")

// release deletes the oldest segment, once what a start needs of it is in other files.
func (j *Journal) release(s *wal.Segment) error {
	if j.ids == nil {
		return errOpening
	}
	if j.Borrowing() {
		return errLending
	}
	end := history.PlaceAt(s, s.End().Seq)
	if err := j.secureIDs(end); err != nil {
		return err
	}
	// Appends matter more than the list of sandboxes, which can use the room that this makes.
	err := j.sandboxes.Secure(end)
	if err != nil && !disk.IsFull(err) {
		return err
	}
	if err := j.log.Trim(s); err != nil {
		return err
	}
	if err != nil {
		_ = j.sandboxes.Secure(end) // Trim tries again
	}
	return nil
}

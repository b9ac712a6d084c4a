package journal

import (
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// The ids and the running sandboxes are both drawn from the events, and both outlive their segments.
// Each has files that reach some place in the history, and takes the rest from the segments at a start.

// history is the saved events, and how far they have landed.
type history struct {
	*wal.Log
	progress *progress
}

// at is the place after an event of the present epoch.
func (h history) at(seq event.Seq) place { return place{Epoch: h.Epoch(), Seq: seq} }

// end is the place after the last saved event.
func (h history) end() place { return h.at(h.Saved().Seq) }

// landed reports whether none of a segment's events is left to ship. An earlier epoch's have all
// landed, been carried over or are owed.
func (h history) landed(s *wal.Segment) bool {
	return s.Epoch() != h.Epoch() || s.End().Seq <= h.progress.verified.Seq
}

// deleted is the place up to which the oldest segments are known to have gone.
func (h history) deleted(past []Past) (through place) {
	for _, p := range append(slices.Clip(past), Past{Epoch: h.Epoch(), Saved: h.Saved()}) {
		kept := p.Saved.Seq
		if i := slices.IndexFunc(h.Segments(), func(s *wal.Segment) bool { return s.Epoch() == p.Epoch && s.Bytes() > 0 }); i >= 0 {
			kept = h.Segments()[i].Start().Seq
		}
		if kept > 0 {
			through = place{Epoch: p.Epoch, Seq: kept}
		}
	}
	return through
}

// replay visits the readable events after one place and up to another, a record at a time. It skips
// the segments in which no record is wanted.
func (h history) replay(after, through place, wanted func(wal.Record) bool, visit func(first place, r *wal.Record, c *event.Columns) error) error {
	return h.replayWithGaps(after, through, wanted, func(first place, r *wal.Record, c *event.Columns) error {
		if c == nil {
			return nil
		}
		return visit(first, r, c)
	})
}

// replayWithGaps also visits, with no columns, the records that are damaged or gone.
func (h history) replayWithGaps(after, through place, wanted func(wal.Record) bool, visit func(first place, r *wal.Record, c *event.Columns) error) error {
	for _, s := range h.Segments() {
		if !after.Before(placeAt(s, s.End().Seq)) || !placeAt(s, s.Start().Seq).Before(through) {
			continue
		}
		seq := seqAt(s, after)
		records, err := h.Records(s, seq)
		if err == nil && slices.ContainsFunc(records, wanted) {
			err = h.Walk(s, records, seq, func(r *wal.Record, c *event.Columns) error {
				first := placeAt(s, max(r.First, seq+1))
				if through.Before(first) {
					return nil
				}
				if c != nil && through.Before(placeAt(s, r.Last())) {
					c.Truncate(int(through.Seq - first.Seq + 1))
				}
				return visit(first, r, c)
			})
		}
		if err != nil {
			return err
		}
		if h.landed(s) && s != h.Active() {
			s.DropIndex()
		}
	}
	return nil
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
	end := placeAt(s, s.End().Seq)
	if err := j.secureIDs(end); err != nil {
		return err
	}
	// Appends matter more than the list of sandboxes, which can use the room that this makes.
	err := j.sandboxes.secure(end)
	if err != nil && !disk.IsFull(err) {
		return err
	}
	if err := j.log.Trim(s); err != nil {
		return err
	}
	if err != nil {
		_ = j.sandboxes.secure(end) // Trim tries again
	}
	return nil
}

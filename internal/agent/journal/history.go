package journal

import (
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// The ids and the running sandboxes are both drawn from the events, and both outlive their segments.
// Each has files that reach some place in the history, and takes the rest from the segments at a start.

// history is the saved events, and how far they have landed.
type history struct {
	*eventLog
	progress *progress
}

// at is the place after an event of the present epoch.
func (h history) at(seq event.Seq) place { return place{Epoch: h.epoch(), Seq: seq} }

// end is the place after the last saved event.
func (h history) end() place { return h.at(h.Saved().Seq) }

// landed reports whether none of a segment's events is left to ship. An earlier epoch's have all
// landed, been carried over or are owed.
func (h history) landed(s *segment) bool {
	return s.epoch != h.epoch() || s.end.Seq <= h.progress.verified.Seq
}

// deleted is the place up to which the oldest segments are known to have gone.
func (h history) deleted(past []Past) (through place) {
	for _, p := range append(slices.Clip(past), Past{Epoch: h.epoch(), Saved: h.Saved()}) {
		kept := p.Saved.Seq
		if i := slices.IndexFunc(h.segments, func(s *segment) bool { return s.epoch == p.Epoch && s.bytes > 0 }); i >= 0 {
			kept = h.segments[i].start.Seq
		}
		if kept > 0 {
			through = place{Epoch: p.Epoch, Seq: kept}
		}
	}
	return through
}

// replay visits the readable events after one place and up to another, a record at a time. It skips
// the segments in which no record is wanted.
func (h history) replay(after, through place, wanted func(record) bool, visit func(first place, r *record, c *event.Columns) error) error {
	return h.replayWithGaps(after, through, wanted, func(first place, r *record, c *event.Columns) error {
		if c == nil {
			return nil
		}
		return visit(first, r, c)
	})
}

// replayWithGaps also visits, with no columns, the records that are damaged or gone.
func (h history) replayWithGaps(after, through place, wanted func(record) bool, visit func(first place, r *record, c *event.Columns) error) error {
	for _, s := range h.segments {
		if !after.Before(s.placeAt(s.end.Seq)) || !s.placeAt(s.start.Seq).Before(through) {
			continue
		}
		seq := s.seqAt(after)
		records, err := h.records(s, seq)
		if err == nil && slices.ContainsFunc(records, wanted) {
			err = h.walk(s, records, seq, func(r *record, c *event.Columns) error {
				first := s.placeAt(max(r.first, seq+1))
				if through.Before(first) {
					return nil
				}
				if c != nil && through.Before(s.placeAt(r.last())) {
					c.Truncate(int(through.Seq - first.Seq + 1))
				}
				return visit(first, r, c)
			})
		}
		if err != nil {
			return err
		}
		if h.landed(s) && s != h.active() {
			s.index = nil
		}
	}
	return nil
}

var errOpening = errors.New("the journal is still being opened")

// release deletes the oldest segment, once what a start needs of it is in other files.
func (j *Journal) release(i int) error {
	if j.ids == nil {
		return errOpening
	}
	if j.Borrowing() {
		return errLending
	}
	s := j.segments[i]
	end := s.placeAt(s.end.Seq)
	if err := j.secureIDs(end); err != nil {
		return err
	}
	// Appends matter more than the list of sandboxes, which can use the room that this makes.
	err := j.sandboxes.secure(end)
	if err != nil && !disk.IsFull(err) {
		return err
	}
	if err := j.drop(i); err != nil {
		return err
	}
	if err != nil {
		_ = j.sandboxes.secure(end) // Trim tries again
	}
	return nil
}

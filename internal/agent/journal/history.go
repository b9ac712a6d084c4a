package journal

import (
	"errors"

	"github.com/larchpoint/plimsoll/internal/agent/journal/history"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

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

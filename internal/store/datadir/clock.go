package datadir

import (
	"errors"
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/store/celltime"
	"github.com/larchpoint/plimsoll/internal/store/record"
)

const clockFile = "clock"

// Clock is the time that a replica keeps on its boot-time clock. It outlives the process, but is of no use after a reboot, so it is never synced.
type Clock struct {
	BootID string `json:"boot_id"`
	celltime.Kept
	// These stand in place of the rest. They name a boot in which no time is kept, and have the clocks that differed, by their replicas' ids.
	DisputedIn string                      `json:"disputed_in,omitempty"`
	Disputes   map[uint64]celltime.Reading `json:"disputes,omitempty"`
}

// ReadClock returns nil if the file is damaged or missing.
func (f *Dir) ReadClock() (*Clock, error) {
	return readUnsynced[*Clock](f, filepath.Join(f.path, clockFile), record.Clock)
}

// WriteClock replaces the file.
func (f *Dir) WriteClock(c Clock) error {
	file, err := f.fs.Create(filepath.Join(f.path, clockFile))
	if err != nil {
		return err
	}
	_, err = file.WriteAt(record.EncodeJSON(record.Clock, c, nil), 0)
	return errors.Join(err, file.Close())
}

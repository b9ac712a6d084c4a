package retryid

import (
	"errors"
	"fmt"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// ErrSync marks a failed sync of the log.
var ErrSync = errors.New("the log of ids cannot be synced")

var (
	errLogBusy = errors.New("the log of ids is being written")
	errLogLost = errors.New("the log of ids lacks what was written to it")
)

// fullTries is how often in a row the logs may fail for lack of room before a segment goes all the same.
const fullTries = 3

// Secure makes the ids up to a position durable without their segments. If the disk stays too full for
// that, only deleting segments can help. It is then enough that a start would know which ids it lacks.
func (s *Store) Secure(through Position) error {
	last := s.lastFiled()
	if runs := s.table.between(s.spilled, through); len(runs) > 0 {
		last = runs[len(runs)-1].last()
	}
	if s.secured.Before(last) {
		err := s.secure(through)
		if disk.IsFull(err) {
			s.refused++
		}
		if disk.IsFull(err) && s.refused >= fullTries {
			return s.setLimits(limits{later(s.limits.last, last), s.start, s.reachThrough(later(s.limits.last, last))})
		} else if err != nil {
			return err
		}
		s.refused = 0
	}
	// Without this a start could not tell the loss of these ids from events that had none.
	if err := s.setLimits(s.limits.with(last, s.start)); !disk.IsFull(err) {
		return err
	}
	return nil
}

// reachThrough is the latest own time that a retry of an event up to a position can have, or Unknown.
// It goes by the entries, since the age of a chunk also counts appends that were refused.
func (s *Store) reachThrough(through Position) event.Time {
	reach := s.limits.reach
	for _, f := range s.files {
		reach = max(reach, f.Age.reach())
	}
	for _, c := range s.table.between(s.spilled, through) {
		if c.Saved == Unknown {
			return Unknown
		}
		for i := range c.entries {
			if e := c.unpack(&c.entries[i]); e.Moved {
				reach = max(reach, e.Time, min(c.Dated, e.Time.Add(MaxAhead)))
			} else {
				reach = max(reach, e.Time)
			}
		}
	}
	return reach
}

// secureLate tries again for the ids whose segments have gone.
func (s *Store) secureLate() {
	if s.refused >= fullTries && s.secure(s.saved) == nil {
		s.refused = 0
	}
}

func (s *Store) secure(through Position) error {
	err := s.syncLogs(through)
	if !isMissing(err) && !errors.Is(err, errLogLost) || s.logging {
		return err
	}
	// A log has been deleted, or has lost writes. A new one takes all that is in memory, and the others go.
	s.closeLog()
	s.stale = append(s.stale, s.logs...)
	s.logs, s.logged, s.secured = nil, s.spilled, s.spilled
	return s.syncLogs(s.saved)
}

func (s *Store) syncLogs(through Position) error {
	if len(s.table.between(s.logged, through)) > 0 {
		if s.logging {
			return errLogBusy
		}
		w := s.BeginLog(through)
		err := w.Reserve()
		w.Write()
		s.EndLog(w, false)
		if err := errors.Join(err, w.err); err != nil {
			return err
		}
	}
	for i := range s.logs {
		if err := s.syncLog(&s.logs[i]); err != nil {
			return err
		}
	}
	if err := s.opt.FS.SyncDir(s.opt.Dir); err != nil {
		return fmt.Errorf("%w: %w", ErrSync, err)
	}
	s.secured = s.logged
	if len(s.table.between(s.secured, s.saved)) == 0 {
		for _, l := range s.stale {
			_ = s.opt.FS.Remove(l.path) // one may have gone already
		}
		s.stale = nil
	}
	return nil
}

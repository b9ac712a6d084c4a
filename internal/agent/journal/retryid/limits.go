package retryid

import (
	"fmt"
	"io/fs"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	limitsName = "ids-%010d-%020d-%020d.limits"
	reachName  = "ids-%010d-%020d-%020d-%020d.limits"
)

// limits is what a start needs in order to tell which ids it lacks. They are the name of an empty file,
// which a full disk can change and a bad sector cannot.
type limits struct {
	last      Position   // of the last id that has to be found without its segment
	forgotten event.Time // ids of events up to this time may have gone
	// reach is set if a segment went before its ids were safe. No retry of an event up to last has a later own time.
	reach event.Time
}

func (l limits) with(last Position, forgotten event.Time) limits {
	if l.last.Before(last) {
		return limits{last: last, forgotten: forgotten}
	}
	return limits{l.last, forgotten, l.reach}
}

func (l limits) name() string {
	if l.reach != event.Unset {
		return fmt.Sprintf(reachName, l.last.Epoch, l.last.Seq, l.forgotten, l.reach)
	}
	return fmt.Sprintf(limitsName, l.last.Epoch, l.last.Seq, l.forgotten)
}

func parseLimits(name string) (l limits, ok bool) {
	// The shorter name ends the scan early, and the comparison checks either.
	_, _ = fmt.Sscanf(name, reachName, &l.last.Epoch, &l.last.Seq, (*int64)(&l.forgotten), (*int64)(&l.reach))
	return l, name == l.name()
}

// setLimits changes them durably. Zero limits need no file.
func (s *Store) setLimits(next limits) error {
	if next == s.limits {
		return nil
	}
	path := s.path(next.name())
	err := fs.ErrNotExist
	if s.limitsFile != "" {
		err = s.opt.FS.Rename(s.path(s.limitsFile), path)
	}
	if isMissing(err) {
		err = disk.Touch(s.opt.FS, path)
	}
	if err != nil {
		return err
	}
	s.limitsFile = next.name()
	if err := s.opt.FS.SyncDir(s.opt.Dir); err != nil {
		return err
	}
	s.limits = next
	return nil
}

// Forget takes it that the ids of events up to a time may have gone. That holds from now on even if
// it cannot be stored, and Expire then tries again.
func (s *Store) Forget(upTo event.Time) error {
	s.start = max(s.start, upTo)
	return s.setLimits(s.limits.with(s.limits.last, s.start))
}

// loadLimits takes the furthest of the files, since a crash can leave both names of a rename.
func (l *loader) loadLimits(names []string) error {
	var all limits
	var spare []string
	for _, name := range names {
		if found, ok := parseLimits(name); ok {
			all = found.with(all.last, max(all.forgotten, found.forgotten))
			l.limits, l.limitsFile, spare = found, name, append(spare, name)
		}
	}
	l.start = all.forgotten
	if err := l.setLimits(all); err != nil {
		return err
	}
	for _, name := range spare {
		if name != l.limitsFile {
			_ = l.opt.FS.Remove(l.path(name)) // the next start removes whatever is left
		}
	}
	return nil
}

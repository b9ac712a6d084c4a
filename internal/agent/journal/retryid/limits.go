package retryid

import (
	"fmt"
	"io/fs"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	limitsName = "ids-%010d-%020d-%020d.limits"
	reachName  = "ids-%010d-%020d-%020d.reach"
)

// limits is what a start needs in order to tell which ids it lacks. They are the name of an empty file,
// which a full disk can change and a bad sector cannot.
type limits struct {
	last      Position   // of the last id that has to be found without its segment
	forgotten event.Time // ids of events up to this time may have gone
	// reach is set if a segment went before its ids were safe. No retry of an event up to last has a later own time.
	// It is the name of a second file, as release 0.4.0 must still read the first.
	reach event.Time
}

func (l limits) with(last Position, forgotten event.Time) limits {
	if l.last.Before(last) {
		return limits{last: last, forgotten: forgotten}
	}
	return limits{l.last, forgotten, l.reach}
}

func (l limits) name() string { return fmt.Sprintf(limitsName, l.last.Epoch, l.last.Seq, l.forgotten) }

// parseLimit reads a name in the form of limitsName or reachName.
func parseLimit(name, form string) (last Position, at event.Time, ok bool) {
	_, err := fmt.Sscanf(name, form, &last.Epoch, &last.Seq, (*int64)(&at))
	return last, at, err == nil && name == fmt.Sprintf(form, last.Epoch, last.Seq, at)
}

// setLimits changes them durably. Zero limits need no file.
func (s *Store) setLimits(next limits) error {
	if next == s.limits {
		return nil
	}
	if err := s.renameEmpty(&s.limitsFile, next.name()); err != nil {
		return err
	}
	if next.reach != event.Unset {
		err := s.renameEmpty(&s.reachFile, fmt.Sprintf(reachName, next.last.Epoch, next.last.Seq, next.reach))
		if err != nil && !disk.IsFull(err) { // without it, a start only refuses more
			return err
		}
	}
	if err := s.opt.FS.SyncDir(s.opt.Dir); err != nil {
		return err
	}
	s.limits = next
	return nil
}

// renameEmpty gives an empty file a new name, and creates it if need be.
func (s *Store) renameEmpty(name *string, to string) error {
	if *name == to {
		return nil
	}
	err := fs.ErrNotExist
	if *name != "" {
		err = s.opt.FS.Rename(s.path(*name), s.path(to))
	}
	if isMissing(err) {
		err = disk.Touch(s.opt.FS, s.path(to))
	}
	if err == nil {
		*name = to
	}
	return err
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
		if last, forgotten, ok := parseLimit(name, limitsName); ok {
			all = all.with(last, max(all.forgotten, forgotten))
			l.limits, l.limitsFile, spare = limits{last: last, forgotten: forgotten}, name, append(spare, name)
		}
	}
	l.start = all.forgotten
	if err := l.setLimits(all); err != nil {
		return err
	}
	for _, name := range names {
		if last, reach, ok := parseLimit(name, reachName); ok {
			if spare = append(spare, name); last == all.last && reach > l.limits.reach {
				l.limits.reach, l.reachFile = reach, name
			}
		}
	}
	for _, name := range spare {
		if name != l.limitsFile && name != l.reachFile {
			_ = l.opt.FS.Remove(l.path(name)) // the next start removes whatever is left
		}
	}
	return nil
}

package retryid

import (
	"errors"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Horizon is how far back from now every id is remembered: MaxLate, unless the budget has run out or
// files were damaged.
func (s *Store) Horizon(now event.Time) time.Duration {
	return min(s.opt.MaxLate, max(now.Sub(s.start+1), 0))
}

// Forgotten is the time up to which the ids of events may have gone. It can be Unknown.
func (s *Store) Forgotten() event.Time { return s.start }

// Expire forgets the files that are older than MaxLate. The time must be believed.
func (s *Store) Expire(now event.Time) error {
	s.date(now)
	s.secureLate()
	cutoff := now.Add(-s.opt.MaxLate)
	for i := 0; s.spared(i); {
		if f := s.files[i]; max(f.Age.Saved, f.Age.Dated) >= cutoff || s.merge.reads(f) {
			i++
		} else if err := s.forget(i, max(f.Age.Saved, f.Age.Dated)); err != nil {
			return err
		}
	}
	for {
		if forgot, err := s.forgetRecalled(cutoff); !forgot {
			return errors.Join(err, s.Forget(s.start))
		}
	}
}

// Crowded reports whether the ids are so near their budget that Shorten should make room.
func (s *Store) Crowded() bool { return s.Bytes() > s.roomyBudget() }

func (s *Store) roomyBudget() int64 { return s.opt.Budget - s.opt.Budget/8 }

// Shorten forgets the oldest file early, if the minimum allows, and reports whether it did. One with
// times from a fast clock goes last, as no horizon covers those. The time must be believed.
func (s *Store) Shorten(now event.Time) bool {
	s.date(now)
	if forgot, _ := s.forgetRecalled(now.Add(-MinLate)); forgot {
		return true
	}
	chosen := -1
	for i := 0; s.spared(i) && s.files[i].Age.reach() < now.Add(-MinLate) && !s.merge.reads(s.files[i]); i++ {
		if chosen = 0; !s.files[i].Age.ahead() {
			chosen = i
			break
		}
	}
	return chosen >= 0 && s.forget(chosen, s.files[chosen].Age.reach()) == nil
}

// date gives the ids that were saved with no good clock the next time that is known.
func (s *Store) date(now event.Time) {
	known := now
	for _, c := range slices.Backward(s.table.chunks) {
		c.Saved = min(c.Saved, known)
		c.first = min(c.first, c.Saved)
		known = c.first
	}
	s.earlier = min(s.earlier, known.Add(MaxAhead))
	for _, f := range slices.Backward(s.files) {
		f.Age.Saved = min(f.Age.Saved, known)
		f.First = min(f.First, f.Age.Saved)
		f.Earlier = min(f.Earlier, f.First.Add(MaxAhead))
		known = f.First
	}
	s.start = min(s.start, now)
}

// spared reports whether a file, and enough ids, follow the i-th.
func (s *Store) spared(i int) bool {
	if i+1 >= len(s.files) {
		return false
	}
	later := s.table.count
	for _, f := range s.files[i+1:] {
		later += int(f.Count)
	}
	return later >= MinIDs
}

// forget deletes a file whose events are dated up to a time.
func (s *Store) forget(i int, upTo event.Time) error {
	f := s.files[i]
	if err := s.Forget(max(upTo, s.files[i+1].Earlier)); err != nil && !disk.IsFull(err) { // the next file's header says nearly as much
		return err
	}
	if err := s.opt.FS.Remove(f.path); err != nil && !isMissing(err) {
		return err
	}
	_ = f.Close() // nothing is left to write
	s.files = slices.Delete(s.files, i, i+1)
	return s.opt.FS.SyncDir(s.opt.Dir)
}

package retryid

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// Horizon is how far back from now every id is remembered: MaxLate, unless the budget has run out.
func (s *Store) Horizon(now event.Time) time.Duration {
	return min(s.opt.MaxLate, max(now.Sub(s.start+1), MinLate))
}

// Expire forgets the files that are older than MaxLate. The time must be believed.
func (s *Store) Expire(now event.Time) error {
	s.date(now)
	cutoff := now.Add(-s.opt.MaxLate)
	for i := 0; s.spared(i); {
		if f := s.files[i]; max(f.Age.Saved, f.Age.Dated) >= cutoff || s.merge.reads(f) {
			i++
		} else if err := s.forget(i); err != nil {
			return err
		}
	}
	return nil
}

// Crowded reports whether the ids are so near their budget that Shorten should make room.
func (s *Store) Crowded() bool { return s.Bytes() > s.roomyBudget() }

func (s *Store) roomyBudget() int64 { return s.opt.Budget - s.opt.Budget/8 }

// Shorten forgets the oldest file early, if the minimum allows, and reports whether it did. The time
// must be believed.
func (s *Store) Shorten(now event.Time) bool {
	s.date(now)
	return s.spared(0) && s.files[0].Age.reach() < now.Add(-MinLate) && !s.merge.reads(s.files[0]) && s.forget(0) == nil
}

// date gives the ids that were saved with no good clock the next time that is known.
func (s *Store) date(now event.Time) {
	known := now
	for _, c := range slices.Backward(s.table.chunks) {
		c.Saved = min(c.Saved, known)
		c.first = min(c.first, c.Saved)
		known = c.first
	}
	s.earlier = min(s.earlier, known.Add(maxAhead))
	for _, f := range slices.Backward(s.files) {
		f.Age.Saved = min(f.Age.Saved, known)
		f.First = min(f.First, f.Age.Saved)
		f.Earlier = min(f.Earlier, f.First.Add(maxAhead))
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

func (s *Store) forget(i int) error {
	f := s.files[i]
	if err := s.opt.FS.Remove(f.path); err != nil && !isMissing(err) {
		return err
	}
	_ = f.Close() // nothing is left to write
	s.files = slices.Delete(s.files, i, i+1)
	s.start = max(s.start, s.files[i].Earlier)
	return s.opt.FS.SyncDir(s.opt.Dir)
}

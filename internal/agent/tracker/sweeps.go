package tracker

import (
	"slices"
	"time"
)

// sweeps groups a tracker's sandboxes, so that each group is asked about at one moment and renewed in one append.
// The Python and TypeScript clients follow the same rules:
//
//  1. A sandbox joins a sweep that has room, and so is first due within a period.
//  2. A new sweep is first due after a random half to whole period, which keeps hosts that started together apart.
//  3. A sweep is due again a period after it was due, however late it ran, so hosts that were paused together stay apart.
//  4. A sweep that has just run joins another if both fit in one, and the other is at least half a period away.
type sweeps struct {
	period time.Duration
	all    []*sweep
}

// sweep has up to MaxBatch sandboxes. With more, the last renews would miss the journal's grace.
type sweep struct {
	due       time.Duration
	sandboxes []*sandbox // some may have stopped since it last ran
}

func (w *sweeps) add(s *sandbox, now Now) {
	to := w.withRoom(1, now.Steady)
	if to == nil {
		// The clock's last three digits are random enough, and a test on a fake clock then repeats.
		to = &sweep{due: now.Steady + w.period - w.period/2000*time.Duration(uint64(now.Time)%1000)}
		w.all = append(w.all, to)
	}
	to.sandboxes = append(to.sandboxes, s)
}

// withRoom returns a sweep that can take n more sandboxes and is not due before a time, or nil.
func (w *sweeps) withRoom(n int, from time.Duration) *sweep {
	for _, other := range slices.Backward(w.all) {
		if other.due >= from && len(other.sandboxes)+n <= MaxBatch {
			return other
		}
	}
	return nil
}

// take returns the sandboxes of the sweep that has been due longest, and false if none is due. Those that have stopped leave it.
func (w *sweeps) take(now time.Duration) ([]*sandbox, bool) {
	first := -1
	for i, s := range w.all {
		if s.due <= now && (first < 0 || s.due < w.all[first].due) {
			first = i
		}
	}
	if first < 0 {
		return nil, false
	}
	taken := w.all[first]
	w.all = slices.Delete(w.all, first, first+1)
	taken.sandboxes = slices.DeleteFunc(taken.sandboxes, func(s *sandbox) bool {
		s.scheduled = s.mayRun()
		return !s.scheduled
	})
	if other := w.withRoom(len(taken.sandboxes), now+w.period/2); other != nil {
		other.sandboxes = append(other.sandboxes, taken.sandboxes...)
	} else if len(taken.sandboxes) > 0 {
		taken.due = now + w.period - (now-taken.due)%w.period
		w.all = append(w.all, taken)
	}
	return taken.sandboxes, true
}

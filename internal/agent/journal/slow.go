package journal

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// slowSync is how long a sync may take before it holds the bound back: the ceiling then runs out.
const slowSync = time.Second

// syncWatch follows the age of the disk work that is under way.
type syncWatch struct {
	commit   *Commit // the one last seen being written
	seenAt   time.Duration
	slowest  time.Duration // of the slow syncs that are remembered
	forgetAt time.Duration
}

// SyncAge returns for how long the oldest sync that is under way has lasted, or zero.
// It knows only what it sees, so it must be called several times a second.
func (j *Journal) SyncAge(now clock.Now) time.Duration {
	w, age := &j.syncs, time.Duration(0)
	if j.committing {
		if w.commit != j.queue[0] {
			w.commit, w.seenAt = j.queue[0], now.Boot
		}
		age = now.Boot - w.seenAt
	}
	if j.marking {
		age = max(age, now.Boot-j.markedAt)
	}
	return age
}

// SlowSync returns how long a recent sync has taken, if that was slow enough to hold the bound back,
// and else zero. It must be called as often as SyncAge.
func (j *Journal) SlowSync(now clock.Now) time.Duration {
	w, age := &j.syncs, j.SyncAge(now)
	if now.Boot > w.forgetAt {
		w.slowest = 0
	}
	if age > slowSync { // remembered until the next sync can have shown itself slow
		w.slowest, w.forgetAt = max(w.slowest, age), now.Boot+2*slowSync
	}
	return w.slowest
}

package flow

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Hosts send on a common beat, and one entry should take the whole burst of their batches.
const (
	// A burst has ended once nothing has come for gatherLull.
	gatherLull = 2 * time.Millisecond
	// GatherFor is the longest that the first batch of a burst waits for the rest.
	GatherFor = 10 * time.Millisecond
)

// Burst is the batches that have come, with no lull among them, since an entry last took any.
type Burst struct {
	// first and last are the boot times at which the first and the latest batch came.
	first, last time.Duration
}

// Arrived notes a batch, which begins a burst or adds to one. anyQueued says whether earlier batches wait for an entry, and
// urgent says whether any of those is more than a bound. Events that are already waiting are never made to wait for a new burst.
func (b *Burst) Arrived(anyQueued, urgent bool, now clock.Now) {
	if !urgent && (!anyQueued || now.Boot-b.last >= gatherLull) {
		b.first = now.Boot
	}
	b.last = now.Boot
}

// Gathering reports whether more of the burst is likely to come soon, so that the next entry should wait.
func (b *Burst) Gathering(now clock.Now) bool {
	return now.Boot-b.last < gatherLull && now.Boot-b.first < GatherFor
}

package ballot

import (
	"slices"
	"time"
)

const (
	// LongestGrace limits how much longer than usual a silent replica is waited for.
	LongestGrace = 3 * time.Second
	// A tick counts as late from leastDelay, and is remembered for delaysLast.
	leastDelay, delaysLast = 20 * time.Millisecond, 5 * time.Second
	// The longest delay is left out, since a single pause says nothing of the next one.
	delaysIgnored = 1
	// On a saturated machine, the longest stall is seldom more than this many times the recent ones.
	stallTimes = 10
)

// Delays remembers how late a replica's own ticks have lately been. They are late when its machine is short of cores.
type Delays struct {
	recent  []delay
	typical time.Duration
}

type delay struct{ at, by time.Duration }

// Weigh returns how much a tick's delay counts, given the processor time that the process used meanwhile. A process that kept
// several cores busy was held up by its own work, usually a garbage collection. The next such delay will be about as long.
func Weigh(delay, cpu time.Duration) time.Duration {
	const busyCores, ownStallTimes = 3, 2
	if cpu >= busyCores*delay {
		return delay * ownStallTimes / stallTimes
	}
	return delay
}

// Note takes the delay of the tick at a boot time.
func (d *Delays) Note(by, now time.Duration) {
	before := len(d.recent)
	d.recent = slices.DeleteFunc(d.recent, func(old delay) bool { return now-old.at > delaysLast })
	if by >= leastDelay {
		d.recent = append(d.recent, delay{now, by})
	} else if len(d.recent) == before {
		return
	}
	slices.SortFunc(d.recent, func(a, b delay) int { return int(b.by - a.by) })
	d.typical = 0
	if len(d.recent) > delaysIgnored {
		d.typical = d.recent[delaysIgnored].by
	}
}

// Typical is the length of the replica's recent stalls, or zero if it has had at most one.
func (d *Delays) Typical() time.Duration { return d.typical }

// Grace is how much longer than the usual timeout to wait for a silent replica. stalls is the longer of the two
// replicas' typical stalls. livedOn is how far into the silence the other's process still gave signs of life.
// A process that is dead, frozen or cut off gives none, so on an idle machine it gets no grace.
func Grace(usual, stalls, livedOn time.Duration) time.Duration {
	return min(max(stallTimes*stalls-usual, 0)+max(livedOn, 0), LongestGrace)
}

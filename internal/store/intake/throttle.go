package intake

import (
	"container/heap"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Backlog in flight is all that a live entry can find in front of it, on a link or a disk. Between
// its limits, the allowance is as much as commits within backlogQueueing of the quickest commit.
// An entry may also wait out the sync before its own, which on a slow disk takes longer than that.
const (
	leastInFlight, mostInFlight = 4 << 20, 16 << 20
	backlogQueueing             = 7 * time.Millisecond
	// Blocks that the followers have from hosts queue on none of the leader's links, so more may be in flight.
	copiedInFlight = 4 << 20
	// The pace is this much above an allowance a round trip, so that it is the allowance that limits.
	paceGain = 1.25
	// Time that went unused is made up for, up to this much, since polls are a little irregular.
	paceSlack = 2 * time.Millisecond
	// After this long with the least allowance, the quickest commit is that of this time alone: the
	// disks or links have become slower, and it is not the backlog that makes them so.
	relearnAfter = time.Second
)

// throttle lets backlog into the log, spread evenly over a round trip. A sync frees much of the allowance
// at once. Refilled at once, that would travel as one lump, for which each stage would stand idle
// in turn, and behind which live entries would wait.
type throttle struct {
	inFlight  int
	extra     int           // how much may be in flight beyond the least
	forCopies int           // and beyond that, during fan-out
	roundTrip time.Duration // smoothed; zero until a commit has shown it
	quickest  time.Duration
	nextAt    time.Duration

	leastSince, quickestSince time.Duration // of the present run of commits with the least allowance
}

func (t *throttle) size() int { return leastInFlight + t.extra + t.forCopies }

func (t *throttle) open(now time.Duration) bool { return t.inFlight < t.size() && now >= t.nextAt }

func (t *throttle) sent(bytes int, now time.Duration) {
	t.inFlight += bytes
	t.nextAt = max(t.nextAt, now-paceSlack) + time.Duration(float64(t.roundTrip)*float64(bytes)/float64(t.size())/paceGain)
}

// committed adjusts the allowance, by up to a quarter in one round trip.
func (t *throttle) committed(bytes int, took, now time.Duration) {
	if bytes == 0 {
		return
	}
	if t.roundTrip == 0 || took < t.quickest {
		t.quickest = took
	}
	t.relearn(took, now)
	step := bytes / 4
	if took > t.quickest+max(backlogQueueing, t.quickest*5/4) {
		step = -step
	}
	t.inFlight, t.extra = t.inFlight-bytes, min(max(t.extra+step, 0), mostInFlight-leastInFlight)
	// One stall must not slow what follows it, so the estimate rises slowly.
	t.roundTrip += (min(took, 2*t.roundTrip+time.Millisecond) - t.roundTrip) / 8
}

func (t *throttle) relearn(took, now time.Duration) {
	t.quickestSince = min(t.quickestSince, took)
	if t.extra == 0 && t.roundTrip > 0 && now-t.leastSince < relearnAfter {
		return
	}
	if t.extra == 0 && t.roundTrip > 0 {
		t.quickest = t.quickestSince
	}
	t.leastSince, t.quickestSince = now, took
}

func (c *Core) offersBacklog(s *Session, now clock.Now) bool {
	return c.mayLand(s) && s.queue[0].Backlog && !c.awaitsCopies(s.queue[0], now)
}

// takeBacklog fills the draft's share of backlog, in the order of compareBacklogs.
func (c *Core) takeBacklog(d *filling) {
	t := c.term
	if !t.throttle.open(d.Now.Boot) {
		return
	}
	var offers byBound
	for _, s := range t.ready {
		if c.offersBacklog(s, d.Now) {
			offers = append(offers, s)
		}
	}
	for heap.Init(&offers); len(offers) > 0 && !d.fullOfBacklog(); {
		if s := offers[0]; c.offersBacklog(s, d.Now) {
			c.take(d, s)
			heap.Fix(&offers, 0)
		} else {
			heap.Pop(&offers)
		}
	}
	t.throttle.sent(d.backlogBytes, d.Now.Boot)
}

// byBound is a heap of sessions.
type byBound []*Session

func (h byBound) Len() int           { return len(h) }
func (h byBound) Less(i, j int) bool { return compareBacklogs(h[i], h[j]) < 0 }
func (h byBound) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byBound) Push(s any)        { *h = append(*h, s.(*Session)) }

func (h *byBound) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

package flow

import (
	"time"
)

// Backlog in flight is all that a live entry can find in front of it, on a link or a disk. Between
// its limits, the allowance is as much as commits within backlogQueueing of the quickest commit.
// An entry may also wait for the sync before its own, so on a slow disk the margin is longer than backlogQueueing.
const (
	leastInFlight, mostInFlight = 4 << 20, 16 << 20
	backlogQueueing             = 7 * time.Millisecond
	// Blocks that the followers have from hosts queue on none of the leader's links, so more may be in flight.
	copiedInFlight = 4 << 20
	// The pace is this much above an allowance a round trip, so that it is the allowance that limits.
	paceGain = 1.25
	// Time that went unused is made up for, up to this much, since polls are a little irregular.
	paceSlack = 2 * time.Millisecond
	// After this long with the least allowance, the quickest commit is measured afresh: the
	// disks or links have become slower, and the backlog is not the cause.
	relearnAfter = time.Second
)

// throttle lets backlog into the log, spread evenly over a round trip. One sync frees much of the allowance at once. If the leader
// refilled that much at once, the backlog would travel as one lump. Each stage would stand idle in turn, and live entries would wait behind the lump.
type throttle struct {
	inFlight  int           // bytes of backlog that have been proposed and have not committed
	extra     int           // bytes that may be in flight beyond leastInFlight
	forCopies int           // further bytes that may be in flight while followers have copies
	roundTrip time.Duration // the smoothed time of a commit; zero until there has been one
	quickest  time.Duration // the shortest time of a commit
	nextAt    time.Duration // the boot time before which no more backlog may be proposed

	leastSince    time.Duration // the boot time since which extra has been zero
	quickestSince time.Duration // the shortest time of a commit since leastSince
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

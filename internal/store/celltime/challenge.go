package celltime

import (
	"maps"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A pause of every replica leaves their time too low, and nothing on them shows it. So a host whose clock is
// ahead may be the first sign of one. It is not told that the time is proven, which would outvote it, until
// the hosts that have carried the time could have dissented.

const (
	// queuedFor is how long reports from before a pause can go on being read after it.
	queuedFor = time.Second
	// challengeLasts is how long a challenge is remembered after its host last made it.
	challengeLasts = time.Minute
	// challengeStep is less than any pause that matters, so a clock that is seen after one makes a new challenge.
	challengeStep = clock.Offset(Tolerance / 2 / time.Microsecond)
)

// challenger is a host's clock that is ahead of the cell's.
type challenger struct {
	host string
	step clock.Offset
}

type challenge struct{ first, last time.Duration }

// challenges has the challengers, and the evidence against them by the boot-time clock.
type challenges struct {
	open        map[challenger]challenge
	witnessedAt time.Duration // a host that has carried the proven time agreed
	allHeardAt  time.Duration // every host in the minimum has reported since
	acceptedAt  time.Duration // an operator vouched for the time
}

// DoubtFor is the doubt to tell a host that has shown this clock. Even a cell's only host waits a
// moment, in which a replica that was not paused can dissent.
func (k *Keeper) DoubtFor(host string, shown clock.Offset, now clock.Now) clock.Doubt {
	if judged := k.survey.readings != nil; !judged || shown <= k.verdict.Offset || agree(shown, k.verdict.Offset) {
		return k.Doubt(now)
	}
	c := &k.challenges
	first := c.note(challenger{host, shown / challengeStep}, now)
	since := max(first, k.dissentUntil)
	// One witness may have been paused with the replicas, so the others get time to connect.
	if c.acceptedAt >= first || c.allHeardAt >= since+queuedFor || c.witnessedAt >= since+dissentLasts {
		return k.Doubt(now)
	}
	return max(k.Doubt(now), clock.Agreed)
}

// note returns when the challenge was first made.
func (c *challenges) note(by challenger, now clock.Now) time.Duration {
	made, known := c.open[by]
	if !known {
		made.first = now.Boot
	}
	if c.open == nil {
		c.open = map[challenger]challenge{}
	}
	c.open[by] = challenge{made.first, now.Boot}
	return made.first
}

// RollCall forgets the challenges that have ended. While any is left, it asks since when every host in the minimum has reported.
func (k *Keeper) RollCall(allHeardAt func() time.Duration, now clock.Now) {
	c := &k.challenges
	if maps.DeleteFunc(c.open, func(_ challenger, made challenge) bool { return now.Boot-made.last > challengeLasts }); len(c.open) > 0 {
		c.allHeardAt = max(c.allHeardAt, allHeardAt())
	}
}

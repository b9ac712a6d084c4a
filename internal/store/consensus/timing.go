package consensus

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
)

// Time limits follow what the replicas measure, so that a slow disk or a long link is not taken
// for a dead replica. With quick disks and round trips under 200 ms, they are at their least.
const (
	// One tick of Raft's clock lasts at least this part of a round trip.
	ticksPerRoundTrip = 8
	// A peer's distance is the shortest of this many round trips, since a pause lengthens a few.
	roundTripsKept = 8
	// A disk counts as slower than another if its writes take this many times as long, and this much longer.
	slowerTimes, slowerBy = 3, 100 * time.Millisecond
	// An election waits at most this long for other replicas' disks, which may have hung.
	longestSave = 30 * time.Second
)

// roundTrips is the latest round trips to a peer, newest first. Zero is no sample.
type roundTrips [roundTripsKept]time.Duration

func (r roundTrips) with(sample time.Duration) roundTrips {
	copy(r[1:], r[:])
	r[0] = sample
	return r
}

func (r roundTrips) shortest() (least time.Duration) {
	for _, sample := range r {
		if sample > 0 && (least == 0 || sample < least) {
			least = sample
		}
	}
	return least
}

// ofMajority returns the least value of a measure that enough of the other voters meet to make a
// majority with this replica. If too few are up, it is the highest among those that are.
func (c *Core) ofMajority(measure func(*peer) time.Duration) time.Duration {
	values := make([]time.Duration, 0, datadir.MaxVoters)
	for _, m := range c.roster.Members {
		if p := c.heard(m); p != nil && c.roster.Votes(m.ID) {
			values = append(values, measure(p))
		}
	}
	needed := min(len(c.roster.Voters)/2, len(values))
	if needed == 0 {
		return 0
	}
	slices.Sort(values)
	return values[needed-1]
}

// distance is the round trip to a majority, with no disk in it.
func (c *Core) distance() time.Duration {
	return c.ofMajority(func(p *peer) time.Duration { return p.trips.shortest() })
}

// stretch lengthens a time limit of Raft's for replicas that are far apart.
func (c *Core) stretch(limit time.Duration) time.Duration {
	tick := max(TickEvery, c.distance()/ticksPerRoundTrip)
	return time.Duration(int64(limit/TickEvery) * int64(tick))
}

// noteWrite takes the time of a write that has ended. A slow one is forgotten over the next few.
func (w *writer) noteWrite(took time.Duration) { w.slowest = max(took, w.slowest*3/4) }

// writeTime is how long a write to this disk takes, judging by the recent ones and the one under way.
func (c *Core) writeTime() time.Duration { return max(c.slowest, c.waited()) }

func muchSlower(write, than time.Duration) bool { return write > max(slowerTimes*than, than+slowerBy) }

func (c *Core) slowerThan(p *peer) bool { return muchSlower(c.writeTime(), p.WriteTime) }

// outpaced reports whether a follower with a much quicker disk could lead.
func (c *Core) outpaced() bool {
	return slices.ContainsFunc(c.roster.Members, func(m datadir.Member) bool {
		p := c.heard(m)
		return p != nil && p.Fit && !p.Leader && c.slowerThan(p)
	})
}

// commitTime is how long an entry may take to commit and be applied here. On each disk it can
// find another write ahead of it.
func (c *Core) commitTime() time.Duration { return c.distance() + 2*c.majorityWriteTime() }

// majorityWriteTime is the slowest write in the quickest majority that has this replica.
func (c *Core) majorityWriteTime() time.Duration {
	others := c.ofMajority(func(p *peer) time.Duration { return p.WriteTime })
	return max(others, c.writeTime())
}

// saving reports whether a term, a vote or an entry has yet to reach the disk. No answer to a
// request for a vote leaves this replica until it has.
func (c *Core) saving() bool {
	return c.writeErr == nil && (c.dirty || c.writing != nil || len(c.queued.entries) > 0)
}

// electionAwaitsDisks reports whether the election under way waits for a disk to finish
// a write. A new campaign would throw that work away and need the same disks again. And campaigns
// that began meanwhile would all go on at the same moment, and split the vote.
// A disk that is much slower than a majority's is waited for only if the others are too few.
func (c *Core) electionAwaitsDisks() bool {
	if c.saving() {
		return true
	}
	usual := c.majorityWriteTime()
	stragglers, ready := 0, 1
	for _, m := range c.roster.Members {
		p := c.heard(m)
		switch {
		case p == nil || !c.roster.Votes(m.ID):
		case p.Leader: // the last word of a leader that has died is often of a write
		case !p.Saving && p.Fit:
			ready++
		case !p.Saving || p.WriteTime >= longestSave:
		case muchSlower(p.WriteTime, usual):
			stragglers++
		default:
			return true
		}
	}
	return stragglers > 0 && ready <= len(c.roster.Voters)/2
}

package lossy

import (
	"slices"
	"time"
)

const (
	// A leader with severeLoss gives way even while its commits keep up, since its hosts' connections suffer too.
	severeLoss = 0.02
	// That does not hold for a leader with a crowd of hosts. Their packets can cause the loss, and a change of leader costs them seconds.
	crowd = 4000
	// A link is shown to be clean once it would have lost evidence packets at the leader's rate, and has lost under 1/cleanerTimes of those.
	evidence, cleanerTimes = 10, 4
	// A follower must be the better for longer than a link stays lossy after its last loss. Otherwise the end of a loss on all links could pass for a fault of the leader's.
	proofLasts = (freshSamples + 1) * SampleEvery
	// A leader that sends this many bytes a second causes its own losses, and its successor would do the same.
	floodRate = 80 << 20
	// A replica that has given way is no successor for firstRest. The rest doubles each time, up to longestRest.
	firstRest, longestRest = time.Minute, time.Hour
)

// Cell is what a replica knows of the links between its cell's voters.
type Cell struct {
	Voters []string
	// Links is by sender, and then by recipient. It lacks the senders that are down.
	Links map[string]map[string]Link
}

// LossOf is the loss on the worst link that a replica needs in order to reach a majority, in the worse direction.
// Voters that are down are left out. It is zero if a majority can be reached on links that are not lossy.
func (c Cell) LossOf(addr string) float64 {
	var losses []float64
	for _, other := range c.Voters {
		if theirs, up := c.Links[other]; up && other != addr {
			losses = append(losses, max(c.Links[addr][other].Loss(), theirs[addr].Loss()))
		}
	}
	needed := len(c.Voters) / 2
	if needed == 0 || len(losses) < needed {
		return 0
	}
	slices.Sort(losses)
	return losses[needed-1]
}

// cleaner reports whether a follower is shown to reach a majority, without the leader, on links that lose far less than loss.
func (c Cell) cleaner(follower, leader string, loss float64) bool {
	isClean := func(l Link) bool { return l.Loss() == 0 && float64(l.Lost)*cleanerTimes < float64(l.Packets)*loss }
	clean := 0
	for _, other := range c.Voters {
		out, in := c.Links[follower][other], c.Links[other][follower]
		if other != leader && float64(out.Packets+in.Packets)*loss >= evidence && isClean(out) && isClean(in) {
			clean++
		}
	}
	return clean >= len(c.Voters)/2
}

func (c Cell) floods(addr string) bool {
	var all Traffic
	for _, l := range c.Links[addr] {
		all.Add(l.Traffic)
	}
	return float64(all.Bytes) > floodRate*(windowSamples*SampleEvery).Seconds()
}

// Lead describes a leader.
type Lead struct {
	Addr       string
	Hosts      int64    // that hold a connection to it
	Slow       bool     // its entries wait far longer for their commit than disks and distance explain
	Successors []string // the followers that could lead, and are not resting
}

// Verdict is what a leader must do about its links.
type Verdict int

// The verdicts.
const (
	Stay    Verdict = iota
	Probe           // the followers must send each other enough packets to measure their links, which are otherwise nearly idle
	GiveWay         // the leader must step down
)

// Judge is one replica's memory of its own verdicts. Its times are boot times.
type Judge struct {
	doubtAt   time.Duration // when a review last found no better follower
	reviewAt  time.Duration
	slowUntil time.Duration // until when the last slow commit counts
	rest      time.Duration
	restUntil time.Duration
}

// Review judges a leader's links. Call it at least every SampleEvery while the replica leads.
func (j *Judge) Review(c Cell, l Lead, now time.Duration) Verdict {
	loss := c.LossOf(l.Addr)
	if l.Slow {
		j.slowUntil = now + proofLasts/2
	}
	severe := loss >= severeLoss && (l.Hosts < crowd || now < j.slowUntil)
	harmed := (severe || loss > 0 && l.Slow) && !c.floods(l.Addr)
	bettered := harmed && slices.ContainsFunc(l.Successors, func(addr string) bool { return c.cleaner(addr, l.Addr, loss) })
	if !bettered || now-j.reviewAt > proofLasts/2 {
		j.doubtAt = now
	}
	j.reviewAt = now
	switch {
	case !harmed:
		return Stay
	case now-j.doubtAt <= proofLasts:
		return Probe
	}
	if now-j.restUntil > longestRest {
		j.rest = 0
	}
	j.rest = min(max(2*j.rest, firstRest), longestRest)
	j.restUntil = now + j.rest
	return GiveWay
}

// Resting reports whether the replica gave way a short while ago. If the loss follows the lead, as when the
// leader's own traffic causes it, the rest keeps the lead from going round for ever.
func (j *Judge) Resting(now time.Duration) bool { return now < j.restUntil }

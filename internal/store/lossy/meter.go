// Package lossy finds the links between replicas that lose packets, and decides whether the leader's own are the trouble.
//
// Each replica counts the TCP packets that it sends to each peer, and those that it must send again, and tells the others. A
// leader gives way only if it has no majority on clean links, and a follower is shown to have one. So when all links
// are bad the leader stays. The package holds no goroutine, clock or socket.
package lossy

import "time"

const (
	// SampleEvery is how often a Meter must be given a sample.
	SampleEvery = 250 * time.Millisecond
	// A link is judged by windowSamples samples, and its loss is over once freshSamples in a row have had none.
	windowSamples, freshSamples = 16, 4
	// A link is lossy if it has lost at least leastLoss of its packets, and at least leastLost of them.
	leastLoss, leastLost = 0.005, 5
)

// Traffic is what was sent to one peer over some time.
type Traffic struct {
	Bytes, Packets int64
	// Lost counts the packets that were sent again, less those that proved to have arrived. That proof can come in a later sample, so Lost can be negative.
	Lost int64
}

// Add adds other to t.
func (t *Traffic) Add(other Traffic) {
	t.Bytes, t.Packets, t.Lost = t.Bytes+other.Bytes, t.Packets+other.Packets, t.Lost+other.Lost
}

// Link is one direction between two replicas, over the last few seconds.
type Link struct {
	Traffic
	Latest Traffic // in the last second
}

// Loss is the share of its packets that a lossy link loses. It is zero for a link that is not lossy, or no longer is.
func (l Link) Loss() float64 {
	if l.Latest.Lost <= 0 {
		return 0
	}
	// A loss can cut the rate so far that the packets from before it outweigh the rest for seconds.
	return max(l.loss(), l.Latest.loss())
}

func (t Traffic) loss() float64 {
	loss := float64(t.Lost) / float64(max(t.Packets, t.Lost, 1))
	if t.Lost < leastLost || loss < leastLoss {
		return 0
	}
	return loss
}

// Meter keeps the latest samples of one link, newest first.
type Meter [windowSamples]Traffic

// Note takes the traffic since the last sample.
func (m *Meter) Note(sample Traffic) {
	copy(m[1:], m[:])
	m[0] = sample
}

// Link sums up the samples.
func (m *Meter) Link() (l Link) {
	for i, sample := range m {
		l.Add(sample)
		if i == freshSamples-1 {
			l.Latest = l.Traffic
		}
	}
	return l
}

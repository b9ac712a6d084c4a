package flow

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// UnpacedHosts is how many hosts may all send on every beat.
	UnpacedHosts = 640
	// Each further host lengthens the pace of every host by pacePerHost, so the leader gets at most about 17,000 messages a second.
	pacePerHost = 60 * time.Microsecond
	// maxPace is well within SilentAfter.
	maxPace = time.Second
)

// That rate is still too high for a leader that is short of packets or cores. The leader's messages to its followers wait in
// the same queues as the hosts' messages, so the leader stretches the pace while its round trips to the followers are slow.
// It does not go by the time to commit, since fewer messages would not help a slow disk.
const (
	judgeEvery = 300 * time.Millisecond
	// There is a standing queue if most round trips take this much longer than the term's quickest.
	// The mean is not used, since one garbage collection raises it.
	queueing             = 10 * time.Millisecond
	stretchUp, relaxDown = 1.2, 0.95
	// MaxStretch is the most by which the pace is multiplied.
	MaxStretch = 8
	// A new leader starts slow, since the whole cell is about to connect to it.
	firstStretch = 2
	// A host waits up to two paces for a silent leader, and up to three more before it tries another replica.
	reconnectPaces = 5
)

// pacer sets the gap that each host leaves between its live messages.
type pacer struct {
	pace     time.Duration
	stretch  float64       // multiplies the pace; from 1 to MaxStretch
	quickest time.Duration // the shortest round trip of the term
	judgedAt time.Duration // the boot time at which stretch was last reviewed
	samples  int           // counts the round trips since judgedAt
	slow     int           // counts the samples that showed a queue
}

func newPacer(producers int, now clock.Now) pacer {
	return pacer{pace: paceOf(producers, firstStretch), stretch: firstStretch, quickest: time.Second, judgedAt: now.Boot}
}

func paceOf(producers int, stretch float64) time.Duration {
	return min(time.Duration(float64(max(producers-UnpacedHosts, 0))*stretch*float64(pacePerHost)), maxPace)
}

// judge sets the pace. roundTrip is zero if it is unknown.
func (p *pacer) judge(producers int, roundTrip time.Duration, now clock.Now) {
	if roundTrip > 0 {
		p.quickest = min(p.quickest, roundTrip)
	}
	if p.samples++; roundTrip-p.quickest > queueing {
		p.slow++
	}
	if now.Boot-p.judgedAt >= judgeEvery {
		if 2*p.slow <= p.samples {
			p.stretch = max(p.stretch*relaxDown, 1)
		} else if p.pace > 0 && p.pace < maxPace {
			p.stretch = min(p.stretch*stretchUp, MaxStretch)
		}
		p.judgedAt, p.samples, p.slow = now.Boot, 0, 0
	}
	p.pace = paceOf(producers, p.stretch)
}

// LeastPace is the pace of a cell with so many producers whose leader has no queue.
func LeastPace(producers int) time.Duration { return paceOf(producers, 1) }

// ReconnectTime is how long the hosts of a cell with so many producers may take to find a new leader.
func ReconnectTime(producers int) time.Duration {
	return 2*SilentAfter + reconnectPaces*paceOf(producers, MaxStretch)
}

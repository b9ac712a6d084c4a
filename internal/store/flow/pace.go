package flow

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A replica's cost goes by messages and entries far more than by events, so hosts ship lazily. The price is that an event
// stays on its host's disk alone for up to a pace. A cell of a few hosts would gain nothing, and has no pace.
const (
	// beat is the period on which hosts send whatever cannot wait. Paces and strides are multiples of it.
	beat = 25 * time.Millisecond
	// UnpacedHosts is how many hosts may all send on every beat.
	UnpacedHosts = 64
	// Above that, the pace is a beat for each hostsPerBeat hosts, up to usualPace.
	hostsPerBeat, usualPace = 32, 250 * time.Millisecond
	// Each host beyond LargeCell lengthens the pace of every host by pacePerHost more.
	LargeCell   = 640
	pacePerHost = 50 * time.Microsecond
	// The hosts' turns are bunched, up to hostsPerStride at once, so that the log has few entries.
	hostsPerStride = 200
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
	// MaxStretch is the most by which pacePerHost is multiplied.
	MaxStretch = 8
)

// pacer sets the gap that each host leaves between its live messages.
type pacer struct {
	pace     time.Duration
	stride   time.Duration
	stretch  float64       // multiplies pacePerHost; from 1 to MaxStretch
	quickest time.Duration // the shortest round trip of the term
	judgedAt time.Duration // the boot time at which stretch was last reviewed
	samples  int           // counts the round trips since judgedAt
	slow     int           // counts the samples that showed a queue
}

func newPacer(producers int, now clock.Now) pacer {
	p := pacer{stretch: 1, quickest: time.Second, judgedAt: now.Boot}
	p.fit(producers)
	return p
}

// fit sets the pace and the stride for so many producers.
func (p *pacer) fit(producers int) {
	if producers <= UnpacedHosts {
		p.pace, p.stride = 0, 0
		return
	}
	usual := min(time.Duration(producers/hostsPerBeat)*beat, usualPace)
	crowd := time.Duration(float64(max(producers-LargeCell, 0)) * p.stretch * float64(pacePerHost))
	pace := min(usual+crowd, maxPace)
	strides := (producers + hostsPerStride - 1) / hostsPerStride
	p.stride = max((pace / time.Duration(strides)).Truncate(beat), beat)
	p.pace = pace.Truncate(p.stride)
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
		} else if producers > LargeCell && p.pace < maxPace {
			p.stretch = min(p.stretch*stretchUp, MaxStretch)
		}
		p.judgedAt, p.samples, p.slow = now.Boot, 0, 0
	}
	p.fit(producers)
}

// ReconnectTime is how long the hosts of a cell with so many producers may take to find a new leader, even with no announcement.
func ReconnectTime(producers int) time.Duration {
	const perHost, most = 300 * time.Microsecond, 5 * time.Second
	return 2*SilentAfter + min(time.Duration(max(producers-LargeCell, 0))*perHost, most)
}

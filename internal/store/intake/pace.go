package intake

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Up to unpacedHosts, every host may send on every beat. Each further one slows them all by
// pacePerHost, so the leader's messages fall towards 17,000 a second. maxPace is well within silentAfter.
const unpacedHosts, pacePerHost, maxPace = 640, 60 * time.Microsecond, time.Second

// That is still too many for a leader that is short of packets or cores. Its messages to its
// followers wait in the same queues as the hosts', so it stretches the pace while they are slow.
// The time to commit would not do: a slow disk is no better for fewer messages.
const (
	judgeEvery = 300 * time.Millisecond
	// There is a standing queue if most round trips take this much longer than the term's quickest.
	// The mean would not do: one collection raises it.
	queueing             = 10 * time.Millisecond
	stretchUp, relaxDown = 1.2, 0.95
	maxStretch           = 8
	// A new leader starts slow, since the whole cell is about to connect to it.
	firstStretch = 2
	// A host waits up to two paces for a silent leader, and three before it tries another.
	reconnectPaces = 5
)

// pacer sets the gap between each host's live messages.
type pacer struct {
	pace          time.Duration
	stretch       float64
	quickest      time.Duration // round trip of the term
	judgedAt      time.Duration
	samples, slow int // round trips since judgedAt, and those that queued
}

func newPacer(producers int, now clock.Now) pacer {
	return pacer{pace: paceOf(producers, firstStretch), stretch: firstStretch, quickest: time.Second, judgedAt: now.Boot}
}

func paceOf(producers int, stretch float64) time.Duration {
	return min(time.Duration(float64(max(producers-unpacedHosts, 0))*stretch*float64(pacePerHost)), maxPace)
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
			p.stretch = min(p.stretch*stretchUp, maxStretch)
		}
		p.judgedAt, p.samples, p.slow = now.Boot, 0, 0
	}
	p.pace = paceOf(producers, p.stretch)
}

package actor

import (
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
)

// crossings times how a host takes its bound over the end of each timed window.
type crossings struct {
	mu           sync.Mutex
	ends         []time.Duration // of the timed windows
	times        []report.Crossing
	sent, landed int // how many of the ends those bounds have reached
}

// timeCrossings begins with the windows that have not ended.
func (h *host) timeCrossings() {
	c := &h.crossings
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ends = report.TimedEnds(h.Workload, h.clocks.Timeline().Origin)
	c.times = make([]report.Crossing, len(c.ends))
	for c.sent < len(c.ends) && c.ends[c.sent] < h.elapsed() {
		c.sent++
	}
	c.landed = c.sent
}

// takeBounds is told the highest bounds that the host has sent, and has heard to be committed.
func (h *host) takeBounds(sent, landed event.Time) {
	c, origin := &h.crossings, h.clocks.Timeline().Origin
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; c.sent < len(c.ends) && origin.Add(c.ends[c.sent]) <= sent; c.sent++ {
		c.times[c.sent].Sent = h.elapsed() - c.ends[c.sent]
	}
	for ; c.landed < c.sent && origin.Add(c.ends[c.landed]) <= landed; c.landed++ {
		c.times[c.landed].Landed = h.elapsed() - c.ends[c.landed]
	}
}

// noteHeld is told of each saved event that had a hold, which has kept the bound at its time until now.
func (h *host) noteHeld(at event.Time) {
	c := &h.crossings
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sent < len(c.ends) && at < h.clocks.Timeline().Origin.Add(c.ends[c.sent]) {
		c.times[c.sent].Held = max(h.elapsed()-c.ends[c.sent], 0)
	}
}

func (c *crossings) result() []report.Crossing {
	c.mu.Lock()
	defer c.mu.Unlock()
	return append([]report.Crossing(nil), c.times...)
}

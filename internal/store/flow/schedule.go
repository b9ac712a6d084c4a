package flow

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// tickEvery is the time between the leader's looks at its alarms.
	tickEvery = 30 * time.Millisecond
	// UsualBoundsEvery is the least time between entries that have only bounds, while no host rests.
	UsualBoundsEvery = 25 * time.Millisecond
	// While hosts rest, these take the place of tickEvery and UsualBoundsEvery.
	restingTickEvery, restingBoundsEvery = 90 * time.Millisecond, 250 * time.Millisecond
)

// A bill waits for only one bound from each host: the first that is past the window's end. Until that end is near, the bounds
// of idle hosts only show that the hosts are there. So a cell lets idle hosts rest, which spares both the hosts and the leader.
const (
	// An idle host is heard once in restPerHost times the number of producers, within shortestQuiet and longestQuiet.
	restPerHost                 = 750 * time.Microsecond
	shortestQuiet, longestQuiet = time.Second, 3 * time.Second
	// usualQuiet is about the gap between the heartbeats of a host that is not resting.
	usualQuiet = 200 * time.Millisecond
	// WakeLead is how long before a window's end the rest ends. That is long enough for every host to be told, or to
	// find that the leader has gone silent.
	WakeLead = 8 * time.Second
)

// Cell is what a Schedule needs to know at each tick.
type Cell struct {
	// Producers counts the producers in the minimum.
	Producers int
	// RoundTrip is the time to the nearest follower and back, or zero if that is unknown.
	RoundTrip time.Duration
	// Clock is the cell clock, and Window is the length of the cell's windows.
	Clock  event.Time
	Window time.Duration
	// Watermark is the applied watermark. Published is the highest watermark of the cell's earlier lives.
	Watermark, Published event.Time
}

// Schedule sets how often a cell's hosts are heard, for one term of a leader.
type Schedule struct {
	pacer pacer
	// rest is how much later than usual an idle host's heartbeats may come, as of the last tick.
	rest time.Duration
	// tickedAt is the boot time of the last tick, or zero before the first.
	tickedAt time.Duration
}

// NewSchedule returns the schedule of a new leader whose cell has so many producers.
func NewSchedule(producers int, now clock.Now) Schedule {
	return Schedule{pacer: newPacer(producers, now)}
}

// Due reports whether it is time for Tick, and for the leader to ring its alarms.
func (s *Schedule) Due(now clock.Now) bool {
	if s.rest > 0 {
		return now.Boot-s.tickedAt >= restingTickEvery
	}
	return now.Boot-s.tickedAt >= tickEvery
}

// Tick sets the pace and the rest.
func (s *Schedule) Tick(c Cell, now clock.Now) {
	s.tickedAt = now.Boot
	s.pacer.judge(c.Producers, c.RoundTrip, now)
	s.rest = 0
	if awaited := c.Clock.Add(WakeLead).Window(c.Window); awaited <= c.Clock && c.Watermark >= max(awaited, c.Published) {
		quiet := min(max(time.Duration(c.Producers)*restPerHost, shortestQuiet), longestQuiet)
		s.rest = max(quiet-max(s.pacer.pace, usualQuiet), 0)
	}
}

// TickedAt is the boot time of the last Tick.
func (s *Schedule) TickedAt() time.Duration { return s.tickedAt }

// Pace is the gap that each host should leave between its live messages.
func (s *Schedule) Pace() time.Duration { return s.pacer.pace }

// Stride is the period, by the cell clock, to which hosts keep their paced messages. It divides the pace.
func (s *Schedule) Stride() time.Duration { return s.pacer.stride }

// Rest is how much later than usual an idle host's heartbeats may come. It is zero while bounds are awaited.
func (s *Schedule) Rest() time.Duration { return s.rest }

// BoundsEvery is the least time between entries that have only bounds.
func (s *Schedule) BoundsEvery() time.Duration {
	if s.rest > 0 {
		return restingBoundsEvery
	}
	return UsualBoundsEvery
}

// EventsEvery is the least time between entries that have live events. Every replica pays for each entry, so in a
// paced cell the stragglers of a burst share one.
func (s *Schedule) EventsEvery() time.Duration { return min(s.pacer.stride/2, beat) }

// GrantsEvery is the least time before an entry that only changes grants.
func (s *Schedule) GrantsEvery() time.Duration { return min(s.pacer.stride, beat) }

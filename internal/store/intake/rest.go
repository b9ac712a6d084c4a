package intake

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A bill waits for one bound of each host: the first past a window's end. Until that is near, the
// bounds of idle hosts only show that they are there, so a large cell takes fewer of them.
const (
	// Each idle host is heard once in restPerHost for every producer, and at least once in
	// longestQuiet. Its silence counts only after its rest.
	restPerHost, longestQuiet = 750 * time.Microsecond, 3 * time.Second
	// usualQuiet is about the gap between heartbeats with no rest.
	usualQuiet = 200 * time.Millisecond
	// Rest ends this long before a window does. That is enough for every host to be told, or to find
	// that the leader has gone silent.
	wakeLead = 8 * time.Second
	// While hosts rest, these take the place of boundsEvery and tickEvery.
	restingBoundsEvery, restingTickEvery = 250 * time.Millisecond, 90 * time.Millisecond
)

// rest is how much later an idle host's heartbeats may come at present.
func (c *Core) rest() time.Duration {
	t := c.term
	awaited := t.cellClock.Add(wakeLead).Window(c.id.Window)
	if c.applied.Watermark() < max(awaited, c.id.Published) {
		return 0
	}
	quiet := min(time.Duration(len(c.applied.Minimum()))*restPerHost, longestQuiet)
	return max(quiet-max(t.pacer.pace, usualQuiet), 0)
}

// boundsEvery is the least time between entries that have only bounds.
func (t *leaderTerm) boundsEvery() time.Duration {
	if t.rest > 0 {
		return restingBoundsEvery
	}
	return boundsEvery
}

// tickEvery is the time between visits to every session.
func (t *leaderTerm) tickEvery() time.Duration {
	if t.rest > 0 {
		return restingTickEvery
	}
	return tickEvery
}

// idle reports whether the host has nothing to land, and nothing is asked of it.
func (s *Session) idle() bool {
	quiet := s.report.Trouble == wire.Trouble_TROUBLE_NONE && s.unlanded() == 0 && s.head.Seq == s.applied.Seq
	return quiet && s.owns() && s.head.State == wire.State_STATE_LIVE && len(s.challenges) == 0
}

// heartbeatDue cuts a session's rest short once it is no longer idle.
func (s *Session) heartbeatDue() time.Duration {
	due := s.toldAt + heartbeatAfter + s.pace
	if s.resting > 0 && s.idle() {
		due += s.resting
	}
	return due
}

// heartbeat is for a host that has had no acknowledgement for a while. Any other message ends its rest.
func (c *Core) heartbeat(s *Session, now clock.Now) {
	if s.idle() {
		c.tellToRest(s, nil, c.term.rest, now)
	} else {
		c.tell(s, nil, now)
	}
}

// standsForProducer reports whether the session is connected, and the one to count its producer by.
func (s *Session) standsForProducer(now clock.Now) bool {
	return s.applied != nil && !s.applied.Left() && !s.silent(now) && s.presence.sessions[0] == s
}

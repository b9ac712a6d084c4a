package intake

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// reassure sends an empty message to a session whose welcome waits for a commit.
func (c *Core) reassure(s *Session, now clock.Now) {
	if s.pulse.Reassure(now) {
		s.send(new(wire.Down))
	}
}

// awaitsWelcome counts a session among those that have said hello and have no answer yet.
func (t *leaderTerm) awaitsWelcome(s *Session, host string) {
	s.greeting = host
	t.greetings[host] = append(t.greetings[host], s)
}

// answered ends awaitsWelcome.
func (t *leaderTerm) answered(s *Session) {
	if s.greeting == "" {
		return
	}
	t.greetings[s.greeting] = slices.DeleteFunc(t.greetings[s.greeting], func(other *Session) bool { return other == s })
	if len(t.greetings[s.greeting]) == 0 {
		delete(t.greetings, s.greeting)
	}
	s.greeting = ""
}

// Arriving notes that bytes have come of a message that is slow to arrive whole.
func (c *Core) Arriving(s *Session, now clock.Now) {
	if s.send != nil && s.applied != nil {
		s.heard = c.term.cellClock
		c.heardFrom(s, s.pulse.Arriving, now)
	}
}

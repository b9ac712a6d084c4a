package intake

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Two copies of a journal can be connected as one producer, and each promises only for itself. So
// the bound is the lowest of their promises, and one copy cannot carry the watermark past a hold
// of the other. A copy that hangs up counts until it would have been called silent, which gives it
// the time to enrol a branch.
//
// A connection that was given up during a cut delivers its last messages and its close together, just
// as the host connects again. That is no copy: one that hangs up within staleBurst of breaking a
// silence stays as silent as it was.
const staleBurst = 100 * time.Millisecond

// claim is how far a session lets its producer's bound rise, until a time on the boot clock.
type claim struct {
	bound event.Time
	until time.Duration
}

// cannotLand reports whether the host says that its epoch is forked or damaged.
func (s *Session) cannotLand() bool {
	return s.report.Trouble.Strands()
}

// claim leaves out the promise of a copy that cannot land, as its stall may never end.
func (s *Session) claim() claim {
	c := claim{s.promised, s.heardAt + silentAfter}
	if s.cannotLand() {
		if c.bound = event.Time(s.report.HeldAt); c.bound == event.Unset {
			return claim{}
		}
	}
	return c
}

// leave takes s out of its producer's sessions.
func (at *presence) leave(s *Session) {
	at.sessions = slices.DeleteFunc(at.sessions, func(other *Session) bool { return other == s })
	at.heard = max(at.heard, s.heard)
	if c := s.claim(); len(at.sessions) > 0 && c.until > 0 && s.heardAt >= s.burstEnd {
		at.departed = append(slices.DeleteFunc(at.departed, func(d claim) bool { return d.until <= s.heardAt || d.bound == c.bound && d.until <= c.until }), c)
	}
}

// limit is the highest bound that s may land.
func (at *presence) limit(s *Session, now clock.Now) event.Time {
	limit := event.MaxTime
	for _, c := range at.departed {
		if now.Boot < c.until {
			limit = min(limit, c.bound)
		}
	}
	for _, other := range at.sessions {
		if other == s {
			continue
		}
		if c := other.claim(); now.Boot < c.until {
			limit = min(limit, c.bound)
		}
	}
	return limit
}

// slowest returns the session that keeps the bound below the promise of s, or else s.
func (at *presence) slowest(s *Session, now clock.Now) *Session {
	lowest := s.claim()
	for _, other := range at.sessions {
		if c := other.claim(); now.Boot < c.until && c.bound < lowest.bound {
			s, lowest = other, c
		}
	}
	return s
}

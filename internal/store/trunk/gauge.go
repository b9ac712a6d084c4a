package trunk

import "time"

const (
	// A trunk is offered once a round trip on it has been this short. A longer one would delay the callers who wait for a landing.
	shortTrip = 2*gatherFor + 8*time.Millisecond
	// A trunk is withdrawn once every round trip in slowFor has been over longTrip. A burst or a garbage collection is briefer.
	longTrip, slowFor = 50 * time.Millisecond, 2 * time.Second
)

// gauge judges a trunk by its round trips. A ping is the time at which it was sent, and the relay echoes it.
type gauge struct {
	wasShort          bool
	pingedAt, quickAt time.Duration
}

// echoed takes a frame's ping, which is zero if the frame has none. It reports whether this is the trunk's first short trip.
func (g *gauge) echoed(ping, now time.Duration) (firstShort bool) {
	trip := now - ping
	if ping == 0 || trip > longTrip {
		return false
	}
	firstShort = !g.wasShort && trip <= shortTrip
	g.wasShort, g.quickAt = g.wasShort || firstShort, now
	return firstShort
}

// pingDue reports whether the caller must now send a ping.
func (g *gauge) pingDue(now time.Duration) bool {
	if now-g.pingedAt < pulseEvery {
		return false
	}
	g.pingedAt = now
	return true
}

func (g *gauge) isSlow(now time.Duration) bool { return g.wasShort && now-g.quickAt > slowFor }

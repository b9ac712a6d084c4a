package shipper

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// closing times the one bound that a bill waits for: the first at or past the end of a window.
// It does not wait for a heartbeat or for the pace.
type closing struct {
	window  time.Duration // zero if the store has not said
	end     event.Time    // the next end of a window that no bound has reached
	reached bool          // the journal could promise it
	held    bool          // the clock would allow that, and something else does not, such as a hold
	at      time.Duration // when to send the bound if so, and else when to look again
}

// untilClosing returns how long until a window's end needs attention. Zero or less means that its
// bound is due.
func (s *Shipper) untilClosing(now clock.Now) time.Duration {
	c := &s.closing
	if c.window == 0 || s.state == stalled || !s.owner {
		return Heartbeat
	}
	if !c.reached && (c.held || now.Boot >= c.at) {
		s.j.Advance(now)
		bound, err := s.j.Bound(s.j.Saved().Seq)
		grace, _ := s.j.Tolerances()
		switch byClock := s.j.Time(now).Add(-grace); {
		case err != nil: // the next batch reports it
			c.at = now.Boot + Heartbeat
		case bound >= c.end:
			c.reached, c.end = true, bound.Window(c.window).Add(c.window)
			if c.at = s.beatAfter(now.Boot); !c.held { // a host that was held has waited already
				c.at = s.beatAfter(now.Boot + s.turn(now))
			}
			c.held = false
		default:
			c.held = byClock >= c.end
			c.at = now.Boot + min(max(c.end.Sub(byClock), LiveEvery/2), 2*s.quiet())
			if c.held {
				c.at = now.Boot + s.quiet()
			}
		}
	}
	return c.at - now.Boot
}

// turn spreads a large cell's bounds over the time that its leader needs to read them. A host whose clock is slow has waited already.
func (s *Shipper) turn(now clock.Now) time.Duration {
	if s.crowd() == 0 {
		return 0
	}
	slow := now.Boot + s.cellAhead - time.Duration(s.j.Time(now))*time.Microsecond
	return max(s.opt.Jitter(s.crowd()/8)-max(slow, 0), 0)
}

// BoundIsHeld reports that a window's end waits for something other than the clock. Call Next after each commit
// and each sync of the holds meanwhile.
func (s *Shipper) BoundIsHeld() bool { return s.closing.held }

// sentBound notes a message that had the highest bound there was. Looking again after each spares an
// idle host a wake of its own for that.
func (s *Shipper) sentBound() {
	c := &s.closing
	if c.reached && s.promised < c.end.Add(-c.window) { // the rest of the events, which may wait for a grant, will bring the bound
		s.hurried = max(s.hurried, s.j.Saved().Seq)
	}
	c.reached, c.at = false, 0
	if c.window > 0 && s.promised >= c.end {
		c.held, c.end = false, s.promised.Window(c.window).Add(c.window)
	}
}

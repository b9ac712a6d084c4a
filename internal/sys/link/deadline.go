package link

import (
	"sync/atomic"
	"time"
)

// looseness is the part of its length by which a loose deadline may be late.
const looseness = 8

// looseDeadline is a deadline that ReadWithin or WriteWithin has set, or nil.
type looseDeadline struct{ atomic.Pointer[time.Time] }

// extend returns the deadline to set so that the limit is at least that far away, unless the present one will do.
func (d *looseDeadline) extend(limit time.Duration) (deadline time.Time, moved bool) {
	longest := limit + limit/looseness
	if present := d.Load(); present != nil {
		if left := time.Until(*present); limit <= left && left <= longest {
			return time.Time{}, false
		}
	}
	next := time.Now().Add(longest)
	d.Store(&next)
	return next, true
}

// SetReadDeadline limits receives.
func (c *Conn) SetReadDeadline(t time.Time) error {
	c.readBy.Store(nil)
	return c.socket.SetReadDeadline(t)
}

// SetWriteDeadline limits sends.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	c.writeBy.Store(nil)
	return c.socket.SetWriteDeadline(t)
}

// ReadWithin limits receives to a time from now, or up to an eighth more. So it seldom moves a timer, even if it is called for each message.
func (c *Conn) ReadWithin(limit time.Duration) error {
	if deadline, moved := c.readBy.extend(limit); moved {
		return c.socket.SetReadDeadline(deadline)
	}
	return nil
}

// WriteWithin is ReadWithin for sends.
func (c *Conn) WriteWithin(limit time.Duration) error {
	if deadline, moved := c.writeBy.extend(limit); moved {
		return c.socket.SetWriteDeadline(deadline)
	}
	return nil
}

package intake

import (
	"cmp"
	"errors"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/checked"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	// Queued batches, of one session and of all.
	maxSessionBytes, maxQueuedBytes = 32 << 20, 256 << 20
	// Batches that are held back must not keep out those that they wait for. So past the first size, credit goes only
	// to the hosts that hold the oldest window. Past the second, sessions that are held back make way for such a host.
	onlyHoldersBytes, makeWayBytes = maxQueuedBytes / 2, maxQueuedBytes * 3 / 4
)

var errQueueFull = errors.New("the leader's queue is full")

// enqueue queues all the parts of one batch, or else refuses the session.
func (c *Core) enqueue(s *Session, parts []*checked.Batch, now clock.Now) {
	t := c.term
	if b, n := parts[0], len(s.queue); n > 0 && len(parts) == 1 && b.Bare() {
		if last := s.queue[n-1]; b.Follows(last) {
			last.Bound = max(last.Bound, b.Bound)
			return
		}
	}
	size := 0
	for _, b := range parts {
		size += b.Size()
	}
	awaited := c.holdingBack() && (c.holdsWindow(s.head.Bound) || c.mayPrecedeHolder(s) && !c.heldBack(s))
	if awaited && t.queuedBytes+size > makeWayBytes {
		c.makeWay(size, now)
	}
	// Other holders can fill the queue too, so an awaited host may always queue one batch.
	crowded := t.queuedBytes+size > maxQueuedBytes && (!awaited || len(s.queue) > 0)
	if crowded {
		t.overloaded(now)
	}
	if crowded || s.queuedBytes+size > maxSessionBytes {
		c.refuse(s, wire.RefusalKind_REFUSAL_BUSY, errQueueFull)
		return
	}
	for _, b := range parts {
		b.QueuedAt = now.Boot
		t.burst.Arrived(t.anyQueued(), t.urgent, now)
		t.urgent = t.urgent || !b.Bare()
		if b.Backlog {
			s.account.Enqueue(b.Load())
		}
		if s.queue = append(s.queue, b); !s.listed {
			c.relist(s)
		}
	}
	s.queuedBytes, t.queuedBytes = s.queuedBytes+size, t.queuedBytes+size
}

func (t *leaderTerm) dequeue(s *Session) *checked.Batch {
	b := s.queue[0]
	s.queue[0], s.queue = nil, s.queue[1:]
	s.queuedBytes, t.queuedBytes = s.queuedBytes-b.Size(), t.queuedBytes-b.Size()
	return b
}

// holdingBack reports whether some batches may be waiting for the oldest window to seal.
func (c *Core) holdingBack() bool { return c.term.room != ample || c.pastHorizon(c.term.cellClock) }

// makeWay ends the held-back sessions that have queued the most, until size more bytes fit. Their hosts send those batches again.
func (c *Core) makeWay(size int, now clock.Now) {
	t := c.term
	waiting := slices.DeleteFunc(slices.Concat(t.deferred, t.ready), func(s *Session) bool {
		return len(s.queue) == 0 || c.holdsWindow(s.head.Bound) || !c.heldBack(s)
	})
	slices.SortStableFunc(waiting, func(a, b *Session) int { return cmp.Compare(b.queuedBytes, a.queuedBytes) })
	for _, s := range waiting {
		if t.queuedBytes+size <= makeWayBytes {
			return
		}
		t.overloaded(now)
		c.refuse(s, wire.RefusalKind_REFUSAL_BUSY, errQueueFull)
	}
}

// getsNoCredit reports whether more backlog from s could only wait in the queue.
func (c *Core) getsNoCredit(s *Session) bool {
	scarce := c.term.queuedBytes > onlyHoldersBytes && c.holdingBack()
	return c.heldBack(s) || scarce && !c.holdsWindow(s.head.Bound) && !c.mayPrecedeHolder(s)
}

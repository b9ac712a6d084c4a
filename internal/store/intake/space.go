package intake

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/checked"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// room is how much a store that is filling up still takes. Controls always fit.
type room int

const (
	ample room = iota
	tight      // only batches that help seal the oldest window
	full       // only seals, and bounds that pass the end of that window
)

// A reading of free space can be this old, and a backlog can fill a small store in less.
const spaceAge = 250 * time.Millisecond

// lastPart is the part of the reserve in which a store counts as full.
func lastPart(reserve int64) int64 { return reserve / 8 }

// Reserve implements consensus.App.
func (c *Core) Reserve() int64 { return c.cfg.Reserve }

// space tracks the room that is left.
type space struct {
	room          room
	free, reserve int64
	recent        [2]int64 // bytes proposed since turnedAt, and in the spaceAge before it
	turnedAt      time.Duration
	ampleAt       time.Duration // when the room was last ample
	lap           lap
	pile          pile
	passed        int // by countPassed
}

// gauge sets the room, taking it that free does not yet show what was proposed recently.
func (s *space) gauge(free, reserve int64, now clock.Now) {
	if now.Boot-s.turnedAt >= spaceAge {
		s.recent, s.turnedAt = [2]int64{0, s.recent[0]}, now.Boot
	}
	s.free, s.reserve = free-s.recent[0]-s.recent[1], reserve
	s.use(0)
}

// use takes room for a part of the entry being built.
func (s *space) use(bytes int) {
	switch s.free -= int64(bytes); {
	case s.free < lastPart(s.reserve):
		s.room = full
	case s.free < s.reserve:
		s.room = tight
	default:
		s.room = ample
	}
}

// mayLand reports whether s has a queued batch that the store has room for.
func (c *Core) mayLand(s *Session) bool {
	if len(s.queue) == 0 {
		return false
	}
	b := s.queue[0]
	return !c.heldBack(s) || b.Count == 0 && (b.Seal || c.holdsWindow(s.head.Bound) && !c.holdsWindow(event.Time(b.Bound)))
}

// heldBack reports whether the events of s must wait, for room or for the watermark.
func (c *Core) heldBack(s *Session) bool { return c.lacksRoom(s) || c.tooFarAhead(s) }

// lacksRoom reports whether the store is too full for the events of s.
func (c *Core) lacksRoom(s *Session) bool {
	t := c.term
	return t.room == full || t.room == tight && (!c.holdsWindow(s.head.Bound) || c.jams(s)) || len(s.queue) > 0 && int64(s.queue[0].Size()) > t.free
}

// holdsWindow reports whether the oldest unsealed window waits for a producer with this bound.
func (c *Core) holdsWindow(bound event.Time) bool {
	return bound.Window(c.id.Window) <= c.term.head.Watermark()
}

// awaitedIn returns the start of the window whose close waits for s, if one does. That is the oldest unsealed window,
// or else the next that a biller will close at the cutoff, while the store has room.
func (c *Core) awaitedIn(s *Session) (start event.Time, awaited bool) {
	head := c.term.head
	if c.holdsWindow(s.head.Bound) {
		return head.Watermark().Window(c.id.Window), true
	}
	start = s.head.Bound.Window(c.id.Window)
	return start, start <= head.Cutoff() && !head.Passes(s.head) && c.term.room == ample && head.BilledAtCutoff()
}

// liftBound puts the bound that a held-back queue implies in front of it, if that lets a window
// close. The bound could otherwise wait behind events that wait for that close.
func (c *Core) liftBound(s *Session) {
	if len(s.queue) == 0 || c.mayLand(s) || !s.owns() {
		return
	}
	start, awaited := c.awaitedIn(s)
	if !awaited {
		return
	}
	bound := s.impliedBound()
	if first := s.queue[0]; bound.Window(c.id.Window) > start {
		b := &checked.Batch{Earliest: event.MaxTime, Batch: &wire.Batch{FirstSeq: first.FirstSeq, SumBefore: first.SumBefore, Sum: first.SumBefore, Bound: int64(bound)}}
		s.queue = slices.Insert(s.queue, 0, b)
		s.queuedBytes, c.term.queuedBytes = s.queuedBytes+b.Size(), c.term.queuedBytes+b.Size()
	}
}

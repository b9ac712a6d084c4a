package intake

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A backlog drains through a small store because its windows seal as it lands. Late events defeat that in two ways.
// A backlog that was moved to one instant piles up in one window, and a late event at a backlog's end keeps the bound down.
//
// Such a backlog is kept out of the reserve, which the other hosts need to finish the open windows. Once retention
// has nothing left to free, its host is told of the jam, and moves the late events on under a new epoch.
// A host that has been told and stays in its epoch may use the reserve like any other.

// leastPile is the number of moved events below which they are not what fills a store.
const leastPile = 64

// A jam ends only after Retain. If that is longer than this, every backlog may use the reserve instead.
const longestJam = 24 * time.Hour

// jamPatience is how long the frontier waits for a host that has been told of a jam. Each welcome tells it again.
const jamPatience = 10 * time.Second

var errJammed = errors.New("the store has no room for this backlog until a window seals")

// pile describes the unsealed windows, if the store was short of room when it began the present entry.
type pile struct {
	measured   bool
	last       event.Time // the start of the latest that has events
	moved      bool       // most of their events were moved
	firstIndex uint64
}

func (c *Core) measurePile() (p pile) {
	if c.term.room == ample {
		return p
	}
	p.measured = true
	open := c.term.head.AllOpen()
	var moved uint64
	for i, w := range open {
		if p.last = w.Start; i == 0 || w.FirstIndex < p.firstIndex {
			p.firstIndex = w.FirstIndex
		}
		moved += w.Moved
	}
	p.moved = moved >= leastPile && mostlyMoved(open)
	return p
}

func mostlyMoved(windows []ledger.Window) bool {
	var all event.Tally
	for _, w := range windows {
		all.Add(w.Tally)
	}
	return 2*all.Moved > all.Events
}

// sendsMovedBacklog reports whether the queue begins with moved events that are old, or many.
func (s *Session) sendsMovedBacklog() bool {
	var events uint32
	for _, b := range s.queue {
		if !mostlyMoved(b.Windows) {
			break
		}
		if events += b.Count; b.Backlog || events >= leastPile {
			return true
		}
	}
	return false
}

// passesNextEvent reports whether the bound passes the first queued event within so many bytes of the queue.
// It does for a host that moves each late event as it comes, and does not for a backlog that was moved to one instant.
func (s *Session) passesNextEvent(bytes int64) bool {
	for _, b := range s.queue {
		if event.Time(b.Bound) > s.queue[0].Earliest {
			return true
		}
		if bytes -= int64(b.Size()); bytes < 0 {
			break
		}
	}
	return false
}

// jams reports whether the next batch of s would use the reserve, and bring no window nearer to its seal.
func (c *Core) jams(s *Session) bool {
	if len(s.queue) == 0 || s.queue[0].Count == 0 || s.toldOfJam || !s.owns() || c.cfg.Retain > longestJam {
		return false
	}
	p := c.term.pile
	if (p.moved || !p.measured) && s.sendsMovedBacklog() && !s.passesNextEvent(lastPart(c.term.reserve)) {
		return true
	}
	return (c.pastHorizon(p.last) || !p.measured) && c.pastHorizon(s.queue[0].Earliest) && c.holdsWindow(s.impliedBound())
}

// jam returns nil while waiting may yet bring room, or the last open window has not ended.
func (c *Core) jam() *wire.Jam {
	t := c.term
	end := t.pile.last.Add(c.id.Window)
	if t.pile.last == event.Unset || t.cellClock < end || t.head.KeepWithoutReaders(c.cfg.Retain) < t.pile.firstIndex {
		return nil
	}
	return &wire.Jam{Before: int64(end)}
}

// breakJam ends a session that jams the store, since only a welcome can lead to a new epoch.
func (c *Core) breakJam(s *Session) {
	if !c.jams(s) || !c.holdsWindow(s.head.Bound) {
		return
	}
	if jam := c.jam(); jam != nil {
		if c.term.pile.moved && s.sendsMovedBacklog() {
			most := slices.MaxFunc(s.queue[0].Windows, func(a, b ledger.Window) int { return cmp.Compare(a.Moved, b.Moved) })
			jam.MovedTo = int64(most.Start)
		}
		s.presence.jam, s.presence.jamAt = jam, s.head.Seq
		c.refuse(s, wire.RefusalKind_REFUSAL_RESYNC, errJammed)
	}
}

// tellOfJam adds to a welcome the jam that its producer has met, unless the producer has landed more since, or room has come.
func (c *Core) tellOfJam(s *Session, w *wire.Welcome, now clock.Now) {
	if at := s.presence; at.jam != nil && at.jamAt == s.head.Seq && c.term.room != ample {
		w.Jam = &wire.Jam{Before: at.jam.Before, MovedTo: at.jam.MovedTo, Floor: int64(c.term.head.Floor())}
		s.toldOfJam, at.leavesJamBy = true, now.Boot+jamPatience
	}
}

// isLeavingJam reports whether a producer may be about to ask for a new epoch. It can do so only once its floor has
// reached the frontier, which must therefore stand still.
func (c *Core) isLeavingJam(p *ledger.Producer, now clock.Now) bool {
	at := c.term.presence[p.Producer]
	return at != nil && now.Boot < at.leavesJamBy && at.jamAt == p.Seq
}

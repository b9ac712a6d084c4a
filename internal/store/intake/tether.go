package intake

import (
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// This file has the backlogs of passed hosts wait for billers. See flow.Tether.

// notePassed tells a session's account whether windows are being billed without its producer.
func (c *Core) notePassed(s *Session) {
	head := c.term.head
	s.account.SetPassed(head.Passes(s.head) && head.BilledAtCutoff())
}

// reviewPassed is notePassed for every session with a backlog.
func (c *Core) reviewPassed(now clock.Now) {
	waiting := 0
	for s := range c.term.backlog.Sessions {
		if c.notePassed(s); s.account.Yields() && len(s.queue) > 0 {
			waiting++
		}
	}
	c.term.cutter.tether.Wait(waiting, now)
}

// remainderOf goes by the host's word, which can only make its turns longer or shorter.
func (c *Core) remainderOf(s *Session) flow.Remainder {
	const mostEvents = 1 << 40
	landed := uint64(s.head.Seq)
	return flow.Remainder{Events: int(min(max(s.report.SavedSeq, landed+1)-landed, mostEvents)), Span: max(c.term.head.Cutoff().Sub(s.head.Bound), 0)}
}

// awaitsBiller reports whether the backlog of s would only keep a biller from the next cut. While the cutoff rests, that cut waits for the backlog.
func (c *Core) awaitsBiller(s *Session, now clock.Now) bool {
	return s.account.Yields() && !s.account.Turn.Lasts() && c.term.cutter.tether.Taut(now) && !c.cutoffRests()
}

// Progress takes the word of a registered reader that it has taken up the log before r.Cursor, and has room for so many
// events of passed hosts' backlog beyond that. The word lasts a few seconds.
func (c *Core) Progress(r Registration, room int, now clock.Now) (backlog cell.PassedBacklog, err error) {
	t := c.term
	if t == nil {
		return backlog, errNotLeader
	}
	name, _ := r.listedAs(t.head)
	if t.head.Reader(name) == nil {
		return backlog, cell.Errorf(cell.NotFound, "the reader %s is not registered", name)
	}
	for s := range t.backlog.Sessions {
		if !s.account.Yields() || !s.account.HasBacklog() {
			continue
		}
		remainder := c.remainderOf(s)
		backlog.Events += remainder.Events
		backlog.Waits = backlog.Waits || len(s.queue) > 0 && c.awaitsBiller(s, now)
		if backlog.From == event.Unset || s.head.Bound < backlog.From {
			backlog.From, backlog.Turn = s.head.Bound, remainder.Turn()
			if len(s.queue) > 0 {
				backlog.Turn = max(backlog.Turn, int(s.queue[0].Count))
			}
		}
	}
	backlog.Used, backlog.Cutoff = t.cutter.tether.Read(name, r.Cursor.Index, room, now), c.applied.Cutoff()
	return backlog, nil
}

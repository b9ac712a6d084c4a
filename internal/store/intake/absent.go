package intake

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// absentees has the rows in the applied ledger of the producers that are in the minimum and have no session that is heard.
// A session that falls silent is noticed at the next tick. Every other change shows at once.
type absentees map[event.Producer]*ledger.Producer

// allAbsent returns the absentees of a new leader.
func allAbsent(l *ledger.Ledger) absentees {
	absent := make(absentees, len(l.Minimum()))
	for _, p := range l.Minimum() {
		absent[p.Producer] = p
	}
	return absent
}

// noteAbsence looks again at whether a producer of the applied ledger is absent. It forgets one that has left and has no session.
func (c *Core) noteAbsence(p *ledger.Producer, now clock.Now) {
	t := c.term
	if p.Left() || t.connection(p.Producer, now) != nil {
		delete(t.absent, p.Producer)
	} else {
		t.absent[p.Producer] = p
	}
	if !p.Left() {
		return
	}
	if at := t.presence[p.Producer]; at != nil && len(at.sessions) == 0 {
		delete(t.presence, p.Producer)
	}
}

// heardFrom notes a sign of life from a welcomed session, by calling one of its pulse's methods.
func (c *Core) heardFrom(s *Session, note func(clock.Now), now clock.Now) {
	wasSilent := s.silent(now)
	note(now)
	c.term.cutter.hear(now)
	if wasSilent {
		c.noteAbsence(s.applied, now)
	}
}

// followMinimum keeps the absentees in step with an applied entry's enrolments and departures.
func (c *Core) followMinimum(notices []*wire.Notice) {
	if c.term == nil {
		return
	}
	for _, n := range notices {
		c.noteAbsence(c.applied.Producer(draft.ProducerOf(n)), clock.Now{Boot: c.appliedAt})
	}
}

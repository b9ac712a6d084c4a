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

// presence is what the leader knows of a producer beside the ledger.
type presence struct {
	sessions []*Session    // from their admission on, oldest first
	heard    event.Time    // the last word from a session that has ended
	risenAt  time.Duration // when a higher bound last landed; zero if none has in this term
	holdUp   holdUp
	// jam is the last that the producer has met, or nil, and jamAt is how far it had landed then.
	jam   *wire.Jam
	jamAt event.Seq
	// leavesJamBy is the boot time until which the frontier waits for the producer to leave that jam.
	leavesJamBy time.Duration
	// quietFrom is the boot time from which silence counts, going by hellos and by the sessions that have ended. It is zero if there were none.
	quietFrom time.Duration
	// greeter is the last session whose hello spoke for a producer that may be dropped. It may be nil.
	greeter *Session
	work    work
	// runsKnown says that an owner has listed the epoch's runs in this term, and has not reported damage, which can hide some.
	runsKnown bool
	// expectedBy is when an owner that could land, and was told to connect again, counts as silent.
	expectedBy time.Duration
	// newestOwner is the only one that may change grants. It is nil once that has ended.
	newestOwner *Session
}

func (t *leaderTerm) presenceOf(p *ledger.Producer) *presence {
	at := t.presence[p.Producer]
	if at == nil {
		at = new(presence)
		t.presence[p.Producer] = at
	}
	return at
}

// join puts an admitted session among those of its producer.
func (c *Core) join(s *Session) {
	at := c.term.presenceOf(s.head)
	if len(at.sessions) == maxProducerSessions {
		c.refuse(at.displacedBy(s), wire.RefusalKind_REFUSAL_BUSY, errors.New("this producer has too many connections"))
	}
	s.presence, at.sessions = at, append(at.sessions, s)
	if s.owns() {
		at.newestOwner = s
	}
}

// displacedBy picks the session that makes room for a new one. A silent session goes first. Otherwise the
// newest session with the newcomer's role goes: if the oldest went, journals that are all at work would be
// ended in turn before any had landed an event. A producer's owners can be several sealed copies of one run.
func (at *presence) displacedBy(newcomer *Session) *Session {
	var newestOwner, newestOther *Session
	for _, s := range at.sessions {
		switch {
		case newcomer.pulse.HeardAt() >= s.pulse.SilentAt():
			return s
		case s.owns():
			newestOwner = s
		default:
			newestOther = s
		}
	}
	if newcomer.owns() {
		return cmp.Or(newestOwner, newestOther)
	}
	return cmp.Or(newestOther, at.sessions[0])
}

func (at *presence) leave(s *Session) {
	at.sessions = slices.DeleteFunc(at.sessions, func(other *Session) bool { return other == s })
	at.heard = max(at.heard, s.heard)
	at.quietFrom = max(at.quietFrom, s.quietFrom())
	if at.newestOwner == s {
		at.newestOwner = nil
	}
}

// silentFrom is when the producer's silence begins to count, or zero if it has not been heard in this term. at may be nil.
func (at *presence) silentFrom() (from time.Duration) {
	if at == nil {
		return 0
	}
	for _, s := range at.sessions {
		from = max(from, s.quietFrom())
	}
	return max(from, at.quietFrom)
}

func (s *Session) owns() bool { return s.seat.Role == wire.Role_ROLE_OWNER }

func (s *Session) silent(now clock.Now) bool { return now.Boot >= s.pulse.SilentAt() }

// cannotLand reports whether the host says that its next events may never land.
func (s *Session) cannotLand() bool { return s.report.Trouble == wire.Trouble_TROUBLE_DAMAGED }

func (s *Session) noteRunsKnown() {
	if s.owns() {
		s.presence.runsKnown = !s.cannotLand()
	}
}

// connection returns the producer's newest session that is not silent, an owner's if there is one, or nil.
func (t *leaderTerm) connection(id event.Producer, now clock.Now) (newest *Session) {
	at := t.presence[id]
	if at == nil {
		return nil
	}
	for _, s := range at.sessions {
		if s.applied == nil || s.silent(now) {
			continue
		}
		if newest == nil || s.owns() || !newest.owns() {
			newest = s
		}
	}
	return newest
}

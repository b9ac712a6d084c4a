package intake

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/checked"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/enrol"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// admit has the registrar answer a session's hello, and seats the session among those of its producer.
func (c *Core) admit(d *draft.Draft, s *Session, hello *wire.Hello, by string) error {
	if s.send == nil {
		return nil
	}
	seat, err := c.term.registrar.Decide(d, hello, by)
	if err != nil {
		return err
	}
	s.head, s.seat, s.epochs = seat.Producer, seat, len(d.Head.Epochs(hello.Host))
	s.account = flow.NewAccount(s, s.head)
	c.join(s)
	c.term.watchSession(s, d.Now)
	return nil
}

// leaderSessions implements enrol.Sessions and recovery.Leader.
type leaderSessions struct{ *Core }

func (l leaderSessions) Owner(p *ledger.Producer, now clock.Now) enrol.Owner {
	for _, s := range l.term.presenceOf(p).sessions {
		if s.owns() && !s.silent(now) {
			return ownerSession{s}
		}
	}
	return nil
}

func (l leaderSessions) Expected(p *ledger.Producer, now clock.Now) bool {
	return now.Boot < l.term.presenceOf(p).expectedBy
}

func (l leaderSessions) LeaderIsNew(producers int, now clock.Now) bool {
	return l.term.young(producers, now)
}

func (l leaderSessions) End(p *ledger.Producer, why error) {
	for _, s := range slices.Clone(l.term.presenceOf(p).sessions) {
		l.refuse(s, wire.RefusalKind_REFUSAL_BUSY, why)
	}
}

func (l leaderSessions) Attended(p *ledger.Producer) bool {
	at := l.term.presence[p.Producer]
	return at != nil && len(at.sessions) > 0
}

func (l leaderSessions) Salvaged(p *ledger.Producer, b *checked.Batch) { l.warnRivals(p, b) }

func (l leaderSessions) RetireSettled(d *draft.Draft, host string) {
	l.term.registrar.RetireSettled(d, host)
}

// ownerSession implements enrol.Owner.
type ownerSession struct{ *Session }

func (s ownerSession) CannotLand() bool { return s.cannotLand() }

func (s ownerSession) Challenge(run runs.ID, index uint64) (answered bool) {
	if s.challenges == nil {
		s.challenges = map[runs.ID]uint64{}
	}
	if s.challenges[run] == 0 {
		s.challenges[run] = index
	}
	return s.seen >= s.challenges[run]
}

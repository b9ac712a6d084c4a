package shipper

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/release"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
)

// ErrDenied marks a refusal that retrying will not end.
var ErrDenied = errors.New("refused by the store")

var agentVersion = release.Version()

// Attempt is one try at a connection.
type Attempt struct {
	Addr  string
	Hello *wire.Up
	// Patience is how long to wait for the connection before another replica is tried.
	Patience time.Duration
}

// Connect begins an attempt.
func (s *Shipper) Connect(now clock.Now) Attempt {
	s.helloAt = now.Boot
	state := s.j.State()
	hello := &wire.Hello{Version: wire.ShipVersion, CellId: s.roster.Cell(), Host: state.Host, Fence: s.opt.Adopt && s.replay == nil}
	hello.AgentVersion = agentVersion
	hello.Ask = s.asks() // a journal enrols for good, so not at whichever address answers first
	enrolment := &state.Enrolment
	if state.Next != nil {
		hello.SearchedLife = state.Next.Life
		enrolment, hello.SearchedEpoch, hello.BranchAhead = state.Next, uint32(state.Next.Searched), state.Next.Ahead
		hello.KeepTimes, hello.KeepFrom = state.Next.KeepTimes, int64(state.Next.KeepFrom)
	} else {
		hello.Epoch, hello.EnrolFloor = uint32(state.Epoch), int64(state.EnrolFloor)
	}
	hello.JournalId = enrolment.JournalID
	if b := enrolment.Branch; b != nil {
		hello.Branch = &wire.Branch{Epoch: uint32(b.Epoch), Seq: uint64(b.Seq), Sum: uint64(b.Sum)}
	}
	hello.Gap = gapOf(enrolment, state.Next == nil)
	return Attempt{Addr: s.current, Hello: &wire.Up{Hello: hello}, Patience: s.dialPatience()}
}

func (s *Shipper) refused(r *wire.Refusal) error {
	if err := s.refusedBy(r); err != nil {
		return err
	}
	switch r.Kind {
	case wire.RefusalKind_REFUSAL_RESYNC:
		if next := s.j.State().Next; !s.welcomed && next != nil && next.Branch != nil {
			// Another copy has branched or landed more since the search.
			if err := s.j.Prepare(nil); err != nil {
				return err
			}
		}
		return fmt.Errorf("%s: %w", r.Message, ErrReconnect)
	case wire.RefusalKind_REFUSAL_RENUMBER:
		if s.replay != nil {
			return s.endReplay("was refused: " + r.Message)
		}
		return cmp.Or(s.renumber(r), fmt.Errorf("%s; going on under a new epoch: %w", r.Message, ErrReconnect))
	case wire.RefusalKind_REFUSAL_DENIED, wire.RefusalKind_REFUSAL_BAD_BATCH:
		if s.replay != nil {
			return s.endReplay("was refused: " + r.Message)
		}
		return fmt.Errorf("%w: %s", ErrDenied, r.Message)
	}
	return fmt.Errorf("%s does not take events now: %s", s.current, r.Message)
}

// Disconnected ends an attempt or a connection, and returns how long to wait before the next.
func (s *Shipper) Disconnected(cause error, now clock.Now) time.Duration {
	s.j.Disconnected()
	welcomed := s.welcomed
	s.session = session{}
	if s.left {
		return 0
	}
	s.problem = cause.Error()
	if stray := s.roster.Stray(); stray != nil && !welcomed && !errors.Is(cause, roster.ErrForeign) {
		s.problem += "; and " + stray.Error()
	}
	return s.moveOn(cause, welcomed, now.Boot)
}

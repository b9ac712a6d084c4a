package shipper

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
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
	// Read stands in place of Hello while the journal is being compared. Its frames go to Compare.
	Read *wire.ReadRequest
	// Step says that no connection is needed: the shipper's Step is the whole attempt.
	Step bool
	// Patience is how long to wait for the connection before another replica is tried.
	Patience time.Duration
}

// Crowding is the part of Patience that allows for a crowded replica. A connection that is already open gets more time
// on that account, since hanging up would only cost such a replica another handshake.
func (a Attempt) Crowding() time.Duration { return max(a.Patience-DialPatience, 0) }

// WorkWord returns the hello that tells the leader that an attempt's journal is still running.
func (a Attempt) WorkWord() *wire.Up {
	hello := a.Hello.Hello
	return &wire.Up{Hello: &wire.Hello{
		Version: hello.Version, CellId: hello.CellId, Host: hello.Host, Epochs: hello.Epochs[max(len(hello.Epochs)-1, 0):], Ask: true, Carry: hello.Carry,
	}}
}

// WorkWordEvery is how often a host that is too busy for its session sends that hello.
func WorkWordEvery(fenceAfter time.Duration) time.Duration {
	return min(cmp.Or(fenceAfter/attemptsBeforeDrop, time.Second), time.Second)
}

// Connect begins an attempt.
func (s *Shipper) Connect(now clock.Now) Attempt {
	s.own.RetryReads(now)
	s.own.BeginStep()
	s.followAnnouncement()
	if s.recalling.unfinished != nil {
		s.state = comparing
		return Attempt{Addr: s.current, Step: true}
	}
	if s.comparison != nil {
		s.state = comparing
		return Attempt{Addr: s.current, Read: s.comparison.Request, Patience: s.dialPatience()}
	}
	if s.recalling.Recall != nil && !s.recalling.beside || s.recalling.precedents != nil {
		s.state = comparing
		return Attempt{Addr: s.current, Read: s.recalling.request, Patience: s.dialPatience()}
	}
	s.helloAt = now.Boot
	state := s.own.State()
	hello := &wire.Hello{
		Version: wire.ShipVersion, AgentVersion: agentVersion, CellId: s.roster.Cell(), Host: state.Host,
		Ask:   s.Asks(), // a journal enrols for good, so not at whichever address answers first
		Fence: s.opt.Adopt, FenceReason: s.opt.FenceReason, Ceiling: int64(s.own.Promised()), Epochs: s.epochs(),
		Sealed: state.Seal != nil, Guesses: describeGuesses(s.unheard), CellLevel: wire.LevelField(s.own.Level()),
	}
	if next := state.Next; next != nil && next.Branch != nil {
		hello.Plan = &wire.Plan{Life: next.Life, KeepTimes: next.KeepTimes, KeepFrom: int64(next.KeepFrom)}
	}
	for _, run := range state.Forked {
		hello.ForkedRuns = append(hello.ForkedRuns, uint64(run))
	}
	if s.recalling.readings >= maxReadings {
		hello.Recalled = s.recalling.covered
	}
	grace, skew := s.own.Tolerances()
	hello.GraceMs, hello.MaxSkewMs = milliseconds(grace), milliseconds(skew)
	shown, _ := s.own.Testimony(now)
	hello.Clock = int64(shown)
	hello.MayInherit = s.mayInherit()
	hello.Carry = s.wantsCarrying(now.Boot)
	return Attempt{Addr: s.current, Hello: &wire.Up{Hello: hello, Listens: true}, Patience: s.dialPatience()}
}

func milliseconds(d time.Duration) uint32 {
	return uint32(min(max(d.Milliseconds(), 0), math.MaxUint32))
}

// epochs lists the journal's epochs, oldest first. The last is the one to ship.
func (s *Shipper) epochs() []*wire.JournalEpoch {
	state, saved := s.own.State(), s.own.Saved().Seq
	var all []*wire.JournalEpoch
	for _, past := range state.Past {
		e := s.describeEpoch(past.Epoch, past.Enrolment, past.EnrolFloor, past.Saved.Seq)
		e.GivenUp = s.givenUp[past.Epoch]
		all = append(all, e)
	}
	if state.Epoch != 0 {
		e := s.describeEpoch(state.Epoch, state.Enrolment, state.EnrolFloor, saved)
		e.GivenUp = true // if it is an earlier one, it can be sent again only once the next has begun
		all = append(all, e)
	}
	if next := state.Next; next != nil {
		all = append(all, s.describeEpoch(0, state.Requested(), event.Unset, next.Count(saved)))
	}
	return all
}

func (s *Shipper) describeEpoch(epoch event.Epoch, e journal.Enrolment, floor event.Time, saved event.Seq) *wire.JournalEpoch {
	described := &wire.JournalEpoch{
		Epoch: uint32(epoch), JournalId: e.JournalID, EnrolFloor: int64(floor), Runs: e.Runs.Wire(),
		Saved: uint64(saved), Copy: e.Shared != nil, OwesLoss: e.OwesLoss, Parent: uint32(e.Parent),
	}
	s.describeAck(described, e.Ack)
	if b := e.Branch; b != nil {
		described.Branch = &wire.Branch{Epoch: uint32(b.Epoch), Seq: uint64(b.Seq)}
	}
	for _, w := range e.Withdrawn {
		withdrawn := &wire.Withdrawal{JournalId: w.JournalID, Carried: uint64(w.Carried)}
		for _, span := range w.Runs {
			withdrawn.Runs = append(withdrawn.Runs, uint64(span.Run))
		}
		described.Withdrawn = append(described.Withdrawn, withdrawn)
	}
	return described
}

func (s *Shipper) refused(r *wire.Refusal) error {
	if err := s.refusedBy(r); err != nil {
		return err
	}
	switch r.Kind {
	case wire.RefusalKind_REFUSAL_RESYNC:
		return cmp.Or(s.withdrawPlan(), fmt.Errorf("%s: %w", r.Message, ErrReconnect))
	case wire.RefusalKind_REFUSAL_RENUMBER:
		s.findings = findingsOf(r.Findings)
		s.keepLacked(s.own.State().Epoch)
		s.own.Flush()
		if err := s.checkNames(r.Findings, journal.Position{}); err != nil {
			return err
		}
		return s.branch(errors.New(r.Message), false)
	case wire.RefusalKind_REFUSAL_DENIED, wire.RefusalKind_REFUSAL_BAD_BATCH:
		return fmt.Errorf("%w: %s", ErrDenied, r.Message)
	}
	return fmt.Errorf("%s does not take events now: %s", s.current, r.Message)
}

// withdrawPlan drops a request for a branch that the store has found out of date.
func (s *Shipper) withdrawPlan() error {
	if next := s.own.State().Next; s.state != connecting || next == nil || next.Branch == nil {
		return nil
	}
	return s.own.Withdraw(false)
}

// Disconnected ends an attempt or a connection, and returns how long to wait before the next.
func (s *Shipper) Disconnected(cause error, now clock.Now) time.Duration {
	s.own.Disconnected()
	s.own.GrantTable().Disconnected()
	if s.state == left {
		return 0
	}
	if errors.Is(cause, errStepped) {
		s.session = session{j: s.own}
		return 0
	}
	if s.state == comparing || s.recalling.beside && now.Boot >= s.recalling.keptUntil {
		s.comparison = nil
		s.recalling.end()
	}
	welcomed := s.welcomed()
	s.session = session{j: s.own}
	s.problem = cause.Error()
	if stray := s.roster.Stray(); stray != nil && !welcomed && !errors.Is(cause, roster.ErrForeign) {
		s.problem += "; and " + stray.Error()
	}
	return s.beforeDrop(s.moveOn(cause, welcomed, now.Boot))
}

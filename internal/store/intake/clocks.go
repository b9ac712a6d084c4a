package intake

import (
	"cmp"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// hostClock is the time that a session's host last reported.
type hostClock struct {
	offset clock.Offset
	shown  bool
	at     time.Duration
}

func newHostClock(reported int64, now clock.Now) hostClock {
	t := event.Time(reported)
	return hostClock{clock.OffsetOf(t, now.Boot), t.Valid(), now.Boot}
}

// hearClock notes a host's time, and passes it on at once if it is proven.
func (t *leaderTerm) hearClock(s *Session, r *wire.Report, now clock.Now) {
	s.clock = newHostClock(r.Clock, now)
	if s.clock.shown && r.ClockSteady {
		t.clocks.Testify(s.clock.offset, now)
	}
}

// doubtFor is what a welcomed session is told of the cell clock.
func (t *leaderTerm) doubtFor(s *Session, now clock.Now) clock.Doubt {
	last := cmp.Or(s.clock, s.helloClock)
	if !last.shown {
		return t.clocks.Doubt(now)
	}
	return t.clocks.DoubtFor(s.applied.Host, last.offset, now)
}

// clockBehind is how far the host's clock may be behind the cell's, which keeps its bounds back. A report that was slow to
// arrive makes the clock seem further behind than it is, so the answer is at most the skew that the host tolerates.
func (s *Session) clockBehind(cellClock event.Time, now clock.Now) time.Duration {
	if !s.clock.shown {
		return s.maxSkew()
	}
	return min(max(cellClock.Sub(s.clock.offset.At(now.Boot)), 0), s.maxSkew())
}

// maxSkew is the skew that the host tolerates.
func (s *Session) maxSkew() time.Duration { return draft.LeadOf(s.applied) / 2 }

// allHeardAt is the time since which every host in the minimum has reported, for any of its epochs.
func (t *leaderTerm) allHeardAt() time.Duration {
	heard := map[string]time.Duration{}
	for _, s := range t.sessions {
		if s.applied != nil {
			heard[s.applied.Host] = max(heard[s.applied.Host], s.clock.at)
		}
	}
	since := t.schedule.TickedAt()
	for _, p := range t.head.Minimum() {
		since = min(since, heard[p.Host])
	}
	return since
}

// doubtsAsCopy reports whether the session is a copy's that does not know the time. It holds no watermark, so no holder shows it.
func (s *Session) doubtsAsCopy() bool {
	return !s.owns() && s.report.Trouble == wire.Trouble_TROUBLE_TIME_UNKNOWN
}

// hostClocks gives the clock of every session of the producers in the minimum, and none for one that is away.
func (t *leaderTerm) hostClocks(yield func(clock.Offset, bool) bool) {
	for _, p := range t.head.Minimum() {
		at := t.presence[p.Producer]
		if at == nil || len(at.sessions) == 0 {
			yield(0, false)
			return
		}
		for _, s := range at.sessions {
			if !yield(s.clock.offset, s.clock.shown) {
				return
			}
		}
	}
}

func (c *Core) noteSurelyPast(now clock.Now) {
	final := max(c.applied.Cutoff(), c.applied.Frontier(c.id.Window))
	c.surelyPast = max(c.surelyPast, clock.OffsetOf(final, now.Boot))
}

// passUntil is how far the frontier and the cutoff may go without a host. Until the time is proven, all who vouch for it may be
// wrong alike, and the host that is away right. They then trail the clock by as long as the replicas were down.
func (c *Core) passUntil(now clock.Now) event.Time {
	if c.term.clocks.Verdict().Unproven {
		return min(c.term.cellClock, c.surelyPast.At(now.Boot))
	}
	return c.term.cellClock
}

// AcceptClocks takes an operator's word that the replicas' wall clocks are right.
func (c *Core) AcceptClocks() error {
	if c.term == nil {
		return errNotLeader
	}
	return c.term.clocks.Accept()
}

// mayAwaitConfirmation reports whether a host may be keeping back events for windows that closed
// before a recovery. One that does not know the time has not looked, and must not keep an operator
// from declaring its loss again.
func (c *Core) mayAwaitConfirmation(s *Session) bool {
	trouble := s.report.Trouble
	return trouble == wire.Trouble_TROUBLE_UNCONFIRMED || trouble == wire.Trouble_TROUBLE_TIME_UNKNOWN && c.applied.Unconfirmed()
}

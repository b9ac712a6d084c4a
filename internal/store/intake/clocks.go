package intake

import (
	"cmp"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/celltime"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// AheadAfter is how far the watermark may be ahead of the cell clock before that is reported.
const AheadAfter = 3 * time.Second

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

// allHeardAt is the time since which every host in the minimum has reported, for any of its epochs.
func (t *leaderTerm) allHeardAt() time.Duration {
	heard := map[string]time.Duration{}
	for _, s := range t.sessions {
		if s.applied != nil {
			heard[s.applied.Host] = max(heard[s.applied.Host], s.clock.at)
		}
	}
	since := t.tickedAt
	for _, p := range t.head.Minimum() {
		since = min(since, heard[p.Host])
	}
	return since
}

// watchDoubt notes a copy that does not know the time. It holds no watermark, so no holder shows it.
func (t *leaderTerm) watchDoubt(s *Session) {
	if s.applied != nil && !s.owns() && s.report.Trouble == wire.Trouble_TROUBLE_TIME_UNKNOWN {
		t.doubtingCopy = s.applied.Host
	}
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

// AcceptClocks takes an operator's word that the replicas' wall clocks are right.
func (c *Core) AcceptClocks() error {
	if c.term == nil {
		return errNotLeader
	}
	return c.term.clocks.Accept()
}

// ahead is how far the watermark is ahead of the cell clock, or of the wall clocks if they are lower.
func (c *Core) ahead() time.Duration {
	walls := min(c.term.clocks.Verdict().Walls, 0)
	return c.applied.Watermark().Sub(c.term.cellClock.Add(walls))
}

// cellTroubles lists what is wrong with the cell's time. With no producers, no holder could show it.
func (c *Core) cellTroubles(now clock.Now) (troubles []cell.Trouble) {
	add := func(cause cell.Cause, detail string) {
		troubles = append(troubles, cell.Trouble{Cause: cause, Detail: detail, Remedy: c.remedy(cell.Holder{Cause: cause})})
	}
	switch v := c.term.clocks.Verdict(); {
	case v.Walls.Abs() > celltime.Tolerance:
		add(cell.CauseCellClock, fmt.Sprintf("the replicas' wall clocks are %v from the time that their boot-time clocks have kept", v.Walls.Round(time.Second)))
	case v.Unsettled():
		add(cell.CauseCellClock, "the clocks disagree, or a replica has not been heard since the others booted")
	}
	if host := c.term.doubtingCopy; host != "" && len(troubles) == 0 {
		add(cell.CauseCellClock, fmt.Sprintf("a copy of the journal of %s does not know the time, and lands nothing", host))
	}
	if p := c.awaitsProof(now); p != nil && len(troubles) == 0 {
		add(cell.CauseCellClock, fmt.Sprintf("no machine has carried the time through a reboot, so every tenant waits for %s to agree with it", p.Host))
	}
	if ahead := c.ahead(); ahead > AheadAfter {
		add(cell.CauseWatermarkAhead, fmt.Sprintf("the watermark is %v ahead of the clocks", ahead.Round(time.Second)))
	}
	return troubles
}

// mayAwaitConfirmation reports whether a host may be keeping back events for windows that closed
// before a recovery. One that does not know the time has not looked, and must not keep an operator
// from declaring its loss again.
func (c *Core) mayAwaitConfirmation(s *Session) bool {
	trouble := s.report.Trouble
	return trouble == wire.Trouble_TROUBLE_UNCONFIRMED || trouble == wire.Trouble_TROUBLE_TIME_UNKNOWN && c.applied.Unconfirmed()
}

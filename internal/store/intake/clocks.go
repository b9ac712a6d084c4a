package intake

import (
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// AheadAfter is how far the watermark may be ahead of the cell clock before that is reported.
const AheadAfter = 3 * time.Second

// hearClock passes a host's testimony on.
func (t *tenure) hearClock(r *wire.Report, now clock.Now) {
	if at := event.Time(r.Clock); at.Valid() {
		t.clocks.Testify(at, r.ClockSteady, now)
	}
}

// AcceptClocks takes an operator's word that the replicas' wall clocks are right.
func (c *Core) AcceptClocks() error {
	if c.tenure == nil {
		return errNotLeader
	}
	return c.tenure.clocks.Accept()
}

// ahead is how far the watermark is ahead of the cell clock, or of the wall clocks if they are lower.
func (c *Core) ahead() time.Duration {
	walls := min(c.tenure.clocks.Verdict().Walls, 0)
	return c.applied.Watermark().Sub(c.tenure.cellClock.Add(walls))
}

// cellTroubles lists what is wrong with the cell's time. With no producers, no holder could show it.
func (c *Core) cellTroubles() (troubles []cell.Trouble) {
	add := func(cause cell.Cause, detail string) {
		troubles = append(troubles, cell.Trouble{Cause: cause, Detail: detail, Remedy: c.remedy(cell.Holder{Cause: cause})})
	}
	switch v := c.tenure.clocks.Verdict(); {
	case v.Doubt == clock.Contested:
		add(cell.CauseCellClock, fmt.Sprintf("the replicas' wall clocks are %v from the time that their boot-time clocks have kept", v.Walls.Round(time.Second)))
	case v.Doubt == clock.Unknown, v.Unsettled && len(c.applied.Minimum()) == 0:
		add(cell.CauseCellClock, "the replicas' clocks have not all agreed since they booted")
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

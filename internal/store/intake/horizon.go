package intake

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/checked"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Retention frees only a prefix of the log, and keeps the first event of every unsealed window. So
// once an event of a late window has landed, all that absent hosts bring for the windows up to it
// must fit behind it. The horizon is how far ahead of the watermark events may land.

// mostBytesPerSecond is the backlog that the absent hosts are allowed for, for each second of their
// absence. It is about thirty times a cell's traffic at its peak.
const mostBytesPerSecond = 32 << 20

// passedBytesPerSecond is the allowance for each host that the bills go on without: a whole cell's peak. Those
// bills wait for what the horizon keeps out, so such hosts are counted.
const passedBytesPerSecond = 1 << 20

// burstAtCutoff is set aside besides for the hosts that the cutoff has passed, since one host can briefly save far more than that.
// Any amount is a guess, and stops the bills of a smaller store sooner. See journal/2410-room-for-a-return.md.
const burstAtCutoff = 256 << 20

// pastHorizon reports whether a time is too far ahead of the watermark. Retain is never too far,
// since the store is sized for that much traffic.
func (c *Core) pastHorizon(at event.Time) bool {
	return c.outgrowsRoom(at, at.Sub(c.billedAhead()) <= max(c.cfg.Retain, c.id.Window)) ||
		at.Window(c.id.Window) > c.term.head.Cutoff() && c.cutoffRests()
}

// cutoffRests reports whether the horizon has stopped a cutoff that is billed ahead of the watermark. That then waits for the returning
// hosts, and no later window begins. If it kept ahead of them, retention could free nothing until the next cut, which needs
// room for the other hosts' events.
func (c *Core) cutoffRests() bool {
	head := c.term.head
	return head.Cutoff() > head.Watermark() && c.outgrowsRoom(c.term.cellClock, true) && head.BilledAtCutoff()
}

// outgrowsRoom is pastHorizon, given whether only the hosts that the bills go on without are to be allowed for.
func (c *Core) outgrowsRoom(at event.Time, onlyPassed bool) bool {
	t := c.term
	ahead := at.Sub(t.head.Watermark())
	if ahead <= c.cfg.Retain {
		return false
	}
	allowance := ahead.Seconds() * mostBytesPerSecond
	if t.passed > 0 && onlyPassed {
		allowance = min(allowance, c.burstBytes()+ahead.Seconds()*float64(t.passed*passedBytesPerSecond))
	}
	return allowance > float64(t.free-t.reserve)
}

func (c *Core) burstBytes() float64 {
	if c.term.head.BilledAtCutoff() {
		return burstAtCutoff
	}
	return 0
}

// billedAhead is how far windows can be billed: the frontier, or the window of a cutoff that is billed.
func (c *Core) billedAhead() event.Time {
	head := c.term.head
	if head.BilledAtCutoff() {
		return max(head.Frontier(c.id.Window), head.Cutoff().Window(c.id.Window))
	}
	return head.Frontier(c.id.Window)
}

// countPassed counts the producers behind billedAhead, until their allowances add up to mostBytesPerSecond.
func (c *Core) countPassed() int {
	return c.term.head.CountBehind(c.billedAhead(), mostBytesPerSecond/passedBytesPerSecond)
}

func (c *Core) reachesPastHorizon(b *checked.Batch) bool {
	return len(b.Windows) > 0 && c.pastHorizon(b.Windows[len(b.Windows)-1].Start)
}

// tooFarAhead reports whether the next batch of s waits for the watermark. Nothing waits that the watermark may be waiting
// for in turn. What the cutoff may be waiting for waits only if it would leave the passed hosts no room.
func (c *Core) tooFarAhead(s *Session) bool {
	if len(s.queue) == 0 || !c.reachesPastHorizon(s.queue[0]) || c.mayPrecedeHolder(s) && !c.wouldOverfill(s) {
		return false
	}
	start, awaited := c.awaitedIn(s)
	if !awaited {
		return true
	}
	end, windows := start.Add(c.id.Window), s.queue[0].Windows
	hasEvent := slices.ContainsFunc(s.queue, func(b *checked.Batch) bool { return b.Earliest < end })
	stuck := s.presence.holdUp.spentBy == s.head.Runs.Tip() && s.impliedBound() < end
	return !hasEvent && !stuck || !c.holdsWindow(s.head.Bound) && c.outgrowsRoom(windows[len(windows)-1].Start, true)
}

// mayPrecedeHolder reports whether the watermark may wait for the events of s, whatever its bound. An operator or the rescuer may
// finish an adoption or a recovery before turning to the holder. And a journal ships its own epoch only after another's.
func (c *Core) mayPrecedeHolder(s *Session) bool {
	return s.head.State == wire.State_STATE_FENCED || c.term.head.Unconfirmed() || !s.owns()
}

// wouldOverfill reports whether s is leaving, and the backlogs that hosts have reported would not fit behind its next batch.
// The store would then fill for good, so it is better to wait. The backlogs are taken to be up to twice as dense as their mean.
func (c *Core) wouldOverfill(s *Session) bool {
	t, windows := c.term, s.queue[0].Windows
	share := windows[len(windows)-1].Start.Sub(t.head.Watermark()).Seconds() / t.cellClock.Sub(t.head.Watermark()).Seconds()
	return s.head.State == wire.State_STATE_FENCED && !t.head.Unconfirmed() && min(2*share, 1)*t.backlog.Reported() > float64(t.free-t.reserve)
}

// boundPatience is more than a host that has just returned takes to raise its bound.
const boundPatience = 5 * time.Second

// holdUp is the wait of a producer that holds up a close, and has queued only later events.
// Its bound usually follows them. If none does, an early event may be waiting for their credit.
// A run waits only once in a backlog.
type holdUp struct {
	since   time.Duration // zero if it is not waiting
	spentBy runs.ID       // the run that has waited for boundPatience, or zero
}

func (c *Core) watchHoldUp(s *Session, now clock.Now) {
	if s.head == nil || s.presence == nil {
		return
	}
	_, awaited := c.awaitedIn(s)
	switch h := &s.presence.holdUp; {
	case !awaited && s.account.HasBacklog():
		h.since = 0
	case !awaited, !c.holdsWindow(s.head.Bound) && len(s.queue) == 0 && !s.account.HasBacklog(): // any healthy host may hold the cutoff
		*h = holdUp{}
	case h.since != 0:
		if now.Boot-h.since > boundPatience {
			h.spentBy = s.head.Runs.Tip()
		}
	case slices.ContainsFunc(s.queue, c.reachesPastHorizon):
		h.since = now.Boot
	}
}

// impliedBound is the bound that holds before the whole queue of s.
func (s *Session) impliedBound() (bound event.Time) {
	for i, b := range slices.Backward(s.queue) {
		if i+1 < len(s.queue) && !s.queue[i+1].Follows(b) {
			bound = event.Unset
		}
		bound = min(max(bound, event.Time(b.Bound)), b.Earliest)
	}
	return bound
}

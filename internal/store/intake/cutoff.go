package intake

import (
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// The leader chooses whom the cutoff passes. No choice can make a total wrong, since an event that is passed is only due
// later. But a passed host is named in the bills, so the leader waits for any host whose delay may be the cell's own fault.
const (
	// passAfter is how far a bound must trail the clock, and how long an absent host must have been silent.
	passAfter = 2500 * time.Millisecond
	// If more than one in stragglersOneIn of the hosts are connected and late, the cell is overloaded.
	stragglersOneIn = 4
	// A leader that has heard no host at all for deafAfter may be the one that is cut off.
	deafAfter = 1500 * time.Millisecond
	// Hosts may leave a leader whose commits take stumble.
	stumble = 400 * time.Millisecond
	// firstBoundWithin is how long a host that has just been welcomed has to raise its bound.
	firstBoundWithin = time.Second
	// Choosing looks at every producer, so it is done only this often, or that often while a window waits to be cut.
	chooseEvery, cutEvery = 100 * time.Millisecond, 20 * time.Millisecond
	// A large cell leaves chooseEach for each producer, so that choosing takes about a tenth of the loop even when all are late.
	chooseEach = 15 * time.Microsecond
)

// cutter is what a leader keeps for the cutoff.
type cutter struct {
	chosenAt time.Duration
	// heardAt is when the leader last heard any host. troubledAt is when it was last new, overloaded or deaf.
	heardAt, troubledAt time.Duration
	// jammed says that the store has lacked room since jamBegan, which only the next cut can free.
	jammed   bool
	jamBegan time.Duration
	tether   flow.Tether
}

func (c *cutter) hear(now clock.Now) {
	c.watch(false, now)
	c.heardAt = now.Boot
}

// noteJam gives a biller time to move its position after a close.
func (c *cutter) noteJam(awaitsCut bool, now clock.Now) {
	if !awaitsCut {
		c.jamBegan = 0
	} else if c.jamBegan == 0 {
		c.jamBegan = now.Boot
	}
	c.jammed = awaitsCut && now.Boot-c.jamBegan >= reportLag
}

// watch keeps troubledAt current. excused says that the leader is new, overloaded or slow to commit.
func (c *cutter) watch(excused bool, now clock.Now) {
	if excused || now.Boot-c.heardAt >= deafAfter {
		c.troubledAt = now.Boot
	}
}

// lapse says why a producer's bound trails the clock, as far as that matters to the cutoff.
type lapse int

const (
	// awaited is a producer that is healthy, or that may be waiting for the cell.
	awaited lapse = iota
	// straggling is one that is connected, and whose link or the leader's is slow.
	straggling
	// away is one that is gone, that reports a fault of its own, or that was passed and has yet to catch up.
	away
)

// nextCutoff returns the cutoff for an entry with the given clock, or Unset if it has nothing to add to the watermark.
func (c *Core) nextCutoff(entryClock event.Time, now clock.Now) event.Time {
	t, window := c.term, c.id.Window
	t.cutter.watch(t.drops.watch.Excused(now.Boot) || max(t.waiting(now), t.lastCommitTook) >= stumble, now)
	from, limit := t.head.Cutoff(), min(t.head.CutoffLimit(entryClock, window), c.passUntil(now))
	if since := now.Boot - t.cutter.chosenAt; since < max(cutEvery, time.Duration(len(t.head.Minimum()))*chooseEach) || since < chooseEvery && limit.Window(window) <= from {
		return event.Unset
	}
	t.cutter.chosenAt = now.Boot
	c.reviewPassed(now)
	if limit <= from || t.cellClock.Sub(t.head.Watermark()) < passAfter {
		return event.Unset
	}
	t.cutter.noteJam(t.room != ample && t.head.AwaitsCut(c.cfg.Retain, window), now)
	to, passed := c.lowestAwaited(now)
	if to == event.MaxTime { // no host vouches for the time
		to = min(entryClock, t.cellClock).Add(-ledger.IdleLag)
	}
	if to = min(to, limit); !passed || to <= from {
		return event.Unset
	}
	return to
}

// lowestAwaited returns where the producers that may not be passed hold the cutoff, and whether any other is below that.
// In an overloaded cell every producer is late, so it judges only those that would lower the result.
func (c *Core) lowestAwaited(now clock.Now) (to event.Time, passed bool) {
	t := c.term
	to, lowestPassed, lateBefore := event.MaxTime, event.MaxTime, t.cellClock.Add(-passAfter)
	overloaded := sync.OnceValue(func() bool { return c.countStragglers(lateBefore) > max(len(t.head.Minimum())/stragglersOneIn, 1) })
	for _, p := range t.head.Minimum() {
		if p.Bound >= to {
			continue
		}
		kind := awaited
		if p.Bound <= lateBefore {
			kind = c.lapseOf(p, now)
		}
		if kind == awaited || kind == straggling && overloaded() {
			to = p.Bound
		} else {
			lowestPassed = min(lowestPassed, p.Bound)
		}
	}
	return to, lowestPassed < to
}

// countStragglers counts the connected producers that have not been passed, and whose bounds are no later than a time.
func (c *Core) countStragglers(lateBefore event.Time) (n int) {
	t := c.term
	for _, p := range t.head.Minimum() {
		if p.Bound <= lateBefore && !t.head.Passes(p) && t.absent[p.Producer] == nil {
			n++
		}
	}
	return n
}

// steadyCauses can keep a bound behind for good, in a host that has landed all its events. Its bound would never reach a cutoff
// that went on without it, so such a host has caught up once it has no backlog.
var steadyCauses = []cell.Cause{cell.CauseHold, cell.CauseHostClock, cell.CauseStoreBusy, cell.CauseStoreSlow}

// lapseOf judges a producer of the head ledger whose bound is at least passAfter behind the clock.
func (c *Core) lapseOf(p *ledger.Producer, now clock.Now) lapse {
	t := c.term
	s := t.connection(p.Producer, now)
	if s == nil {
		if t.head.Passes(p) || c.isGone(p, now) {
			return away
		}
		return awaited
	}
	v := c.view(now)
	switch h := v.Explain(s.applied); {
	case h.Reason == cell.Healthy:
		return awaited
	case t.cutter.jammed && c.heldBack(s):
		return away
	case h.Cause == cell.CauseStoreFull: // even if it has been passed, or the bills would go on with no host
		return awaited
	case h.Reason == cell.Backlog && s.account.HasBacklog() && c.cutoffRests():
		return awaited
	case t.head.Passes(p) && (s.account.HasBacklog() || !slices.Contains(steadyCauses, h.Cause)):
		return away
	case t.drops.watch.Excused(now.Boot):
		return awaited
	case (h.Cause == cell.CauseNotArriving || h.Cause == cell.CauseSlowLink) && now.Boot-s.welcomeTime >= firstBoundWithin:
		return straggling
	case h.Cause == cell.CauseHostDisk, h.Cause == cell.CauseHostDescriptors, h.Cause == cell.CauseAwaitsRetries,
		h.Reason == cell.Fenced, h.Reason == cell.Damaged:
		return away
	}
	return awaited
}

// isGone reports whether a producer with no session that is heard has been silent for long enough, while the leader was listening.
func (c *Core) isGone(p *ledger.Producer, now clock.Now) bool {
	t := c.term
	if t.drops.watch.Excused(now.Boot) || len(t.greetings[p.Host]) > 0 {
		return false
	}
	at := t.presence[p.Producer]
	if at.journalAtWork(now) {
		return true
	}
	quietFrom := at.silentFrom()
	if quietFrom <= t.cutter.troubledAt { // the host may have left this leader, and be trying other replicas
		from := max(quietFrom, t.began, t.woke)
		return now.Boot >= max(from+searchTime+passAfter, t.searchEnds(from))
	}
	return now.Boot >= quietFrom+passAfter
}

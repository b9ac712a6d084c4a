package intake

import (
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/celltime"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// connectWithin is how long a new leader's frontier waits for the hosts that have kept up with it.
const connectWithin = 2 * time.Second

// nextFrontier returns the frontier for an entry with the given clock, or Unset if it has nothing to
// add to the watermark. Passing a host breaks no promise. Waiting for one spares its events a move.
func (c *Core) nextFrontier(entryClock event.Time, now clock.Now) event.Time {
	t, window := c.term, c.id.Window
	from, to := t.head.Frontier(window), min(entryClock, c.passUntil(now)).Window(window)
	if to <= from || !t.head.FrontierMayRise() || now.Boot < t.nextFrontierAt {
		return event.Unset
	}
	passed := 0
	for p := range t.head.Behind(to) {
		if !c.mayPass(p, from, now) {
			to = p.Bound.Window(window)
			break
		}
		passed++
	}
	// After an outage thousands are passed. To judge them for each entry would leave the loop no time for their backlogs.
	t.nextFrontierAt = now.Boot + time.Duration(passed)*chooseEach
	if passed == len(t.head.Minimum()) { // no host vouches for the time
		to = min(to, min(entryClock, t.cellClock).Add(-ledger.IdleLag).Window(window))
	}
	if passed == 0 || to <= from || t.head.LowestBound() >= to {
		return event.Unset
	}
	return to
}

// passesOnTime reports whether the frontier goes on without a producer, and is no later for that.
func (c *Core) passesOnTime(p *ledger.Producer, frontier event.Time, now clock.Now) bool {
	return !c.term.clocks.Verdict().Unproven && c.mayPass(p, frontier, now)
}

// HoldsOnlyItsTenants reports whether the tenants for which a producer has no grant go on without it.
func (c *Core) HoldsOnlyItsTenants(p *ledger.Producer, now clock.Now) bool {
	return c.applied.FrontierMayRise() && c.passesOnTime(p, c.applied.Frontier(c.id.Window), now)
}

// awaitsProof returns a producer that the frontier, or a cutoff that is billed, would pass sooner if the time were proven, or nil.
func (c *Core) awaitsProof(now clock.Now) *ledger.Producer {
	if t := c.term; t.clocks.Verdict().Unproven && now.Boot-t.began >= connectWithin {
		for p := range t.head.Behind(t.cellClock.Add(-celltime.Tolerance)) {
			if c.mayPass(p, event.Unset, now) || t.head.BilledAtCutoff() && c.lapseOf(p, now) == away {
				return p
			}
		}
	}
	return nil
}

// mayPass reports whether the frontier goes on without a producer.
func (c *Core) mayPass(p *ledger.Producer, frontier event.Time, now clock.Now) bool {
	if p.Grants.HasAll() || c.isLeavingJam(p, now) {
		return false
	}
	if now.Boot-c.term.began < connectWithin && p.Bound >= frontier {
		return false
	}
	v := c.view(now)
	h := v.Explain(p)
	switch h.Reason {
	case cell.Unreachable, cell.Fenced, cell.Forked, cell.Damaged:
		return true
	case cell.Backlog: // a healthy host is not to blame for a slow store
		return h.Cause != cell.CauseStoreSlow && h.Cause != cell.CauseStoreBusy
	}
	return false
}

// TenantWatermark is Watermark for one tenant. It lists the producers that keep the tenant's next
// window from being final: those with a grant for it, and those that the frontier waits for.
func (c *Core) TenantWatermark(tenant string, now clock.Now) (cell.Watermark, error) {
	l, window := c.applied, c.id.Window
	at, frontier := l.TenantWatermark(tenant, window), l.Frontier(window)
	end := at.Window(window).Add(window)
	w, err := c.watermarkHeldBy(func(p *ledger.Producer) bool {
		if max(p.Bound, p.Grants.From(tenant)) < end {
			return true
		}
		return p.Bound < end && frontier < end && !c.passesOnTime(p, frontier, now)
	}, now)
	w.Watermark = at
	return w, err
}

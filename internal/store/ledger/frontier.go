package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// The frontier is a window's end behind which a producer may land only what it has been granted. So a
// tenant's window is final once the frontier has passed it, and so has every producer that holds a
// grant for that tenant. No tenant's watermark is stored, and none can fall, because:
//
//  1. The frontier never falls, within a life of the cell.
//  2. A grant starts at the frontier or later, and so does an epoch.
//  3. The frontier does not pass a producer that has the grant for all tenants.
//
// A new life forgets the frontier, and gives every producer that grant again, as the survivor may
// lack some of the others.

// Frontier is never below the last sealed window's end, and is above it only while it has passed an absent host.
func (l *Ledger) Frontier(window time.Duration) event.Time {
	return max(l.frontier, l.watermark.Window(window))
}

// FrontierMayRise is false until a recovered cell is confirmed, and back where it was.
func (l *Ledger) FrontierMayRise() bool {
	return !l.unconfirmed && l.watermark >= event.Time(l.life.GetPublished())
}

// raiseFrontier takes an entry's frontier, which is Unset in most.
func (l *Ledger) raiseFrontier(to, clock event.Time, window time.Duration) error {
	if to == event.Unset {
		return nil
	}
	if !l.FrontierMayRise() || to < l.frontier || to > max(l.clock, clock) || to != to.Window(window) {
		return fmt.Errorf("the frontier cannot go from %d to %d", l.frontier, to)
	}
	for p := range l.Behind(to) {
		if p.Grants.AllFrom() < to {
			return fmt.Errorf("the frontier cannot pass %v, which has the grant for all tenants", p.Producer)
		}
	}
	l.frontier = to
	return nil
}

func (l *Ledger) forgetGrants() {
	l.frontier = event.Unset
	for _, p := range l.minimum {
		p.Grants = Grants{}
	}
}

// firstGrants is those of a producer that enrols. Only one that has no journal, or that a recovery
// had forgotten, enrols behind the frontier.
func (l *Ledger) firstGrants(floor event.Time) Grants {
	if floor < l.frontier {
		return Grants{allFrom: l.frontier}
	}
	return Grants{}
}

// FloorFor is the earliest time at which p may land an event of the tenant, whatever its bound.
func (l *Ledger) FloorFor(p *Producer, tenant string) event.Time {
	return min(l.FloorForAll(p), p.Grants.From(tenant))
}

// FloorForAll is the time from which p needs no grant for a particular tenant.
func (l *Ledger) FloorForAll(p *Producer) event.Time { return min(l.frontier, p.Grants.AllFrom()) }

// TenantWatermark is a time before which no event of the tenant will ever land.
func (l *Ledger) TenantWatermark(tenant string, window time.Duration) event.Time {
	final := l.frontier
	for p := range l.Behind(l.frontier) {
		final = min(final, max(p.Bound, p.Grants.From(tenant)))
	}
	return max(l.watermark, final.Window(window))
}

// Holdings gives the watermark of each tenant whose watermark is behind the frontier.
func (l *Ledger) Holdings(window time.Duration) map[string]event.Time {
	return l.HoldingsLater(window)()
}

// HoldingsLater costs nothing for each grant. Its result works out the present Holdings, on any goroutine.
func (l *Ledger) HoldingsLater(window time.Duration) func() map[string]event.Time {
	watermark, frontier := l.watermark, l.frontier
	var behind []Producer
	for p := range l.Behind(frontier) {
		behind = append(behind, *p)
	}
	return func() map[string]event.Time {
		held := map[string]event.Time{}
		for _, p := range behind {
			for g := range p.Grants.Tenants() {
				at := max(watermark, max(p.Bound, g.Start).Window(window))
				if known, ok := held[g.Tenant]; at < frontier && (!ok || at < known) {
					held[g.Tenant] = at
				}
			}
		}
		return held
	}
}

// HeldTenants lists, in order, the tenants that may still get events before end, which must not be
// after the frontier.
func (l *Ledger) HeldTenants(end event.Time) []string {
	var held []string
	for p := range l.Behind(end) {
		held = slices.AppendSeq(held, p.Holding(end))
	}
	slices.Sort(held)
	return slices.Compact(held)
}

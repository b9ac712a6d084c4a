package store

import (
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// mostNamedTenants is how many of each holder's tenants are named.
const mostNamedTenants = 100

// nameTenants says whom each holder keeps waiting, unless that is every tenant. It
// runs on the loop.
func (s *server) nameTenants(holders *cell.Holders) {
	l, _ := s.core.Ledger()
	window, now := s.core.Identity().Window, s.Clock.Now()
	if frontier := l.Frontier(window); frontier > l.Watermark() {
		holders.Frontier = frontier
	}
	waiting := map[event.Producer]*cell.Holder{}
	for i := range holders.HeldBy {
		if h := &holders.HeldBy[i]; h.Reason != cell.Healthy {
			waiting[h.Producer] = h
		}
	}
	for p := range l.ByBound() {
		if len(waiting) == 0 {
			return
		}
		h := waiting[p.Producer]
		delete(waiting, p.Producer)
		if h != nil && s.core.HoldsOnlyItsTenants(p, now) {
			names := slices.AppendSeq([]string{}, p.Holding(event.MaxTime))
			h.Tenants = &cell.HeldTenants{Count: len(names), Names: names[:min(len(names), mostNamedTenants)]}
		}
	}
}

package ledger

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// never is the start of a grant that is not held.
const never = event.MaxTime

// Grant lets a producer land a tenant's events from Start on, even behind the frontier.
type Grant struct {
	Tenant string
	Start  event.Time
}

// Grants is what a producer has been granted. The zero value is the grant for all tenants, with which
// every epoch begins.
type Grants struct {
	// Tenants is in order of name. It is replaced and never changed, so copies of the row share it.
	Tenants []Grant
	allFrom event.Time // never if the producer lacks the grant for all tenants
}

// HasAll reports whether the producer has the grant for all tenants, and so holds the frontier itself.
func (g Grants) HasAll() bool { return g.allFrom != never }

// AllFrom is the start of the grant for all tenants, or MaxTime.
func (g Grants) AllFrom() event.Time { return g.allFrom }

// From is the start of the tenant's own grant, or MaxTime.
func (g Grants) From(tenant string) event.Time {
	if at, found := g.search(tenant); found {
		return g.Tenants[at].Start
	}
	return never
}

func (g Grants) search(tenant string) (int, bool) {
	return slices.BinarySearchFunc(g.Tenants, tenant, func(g Grant, name string) int { return strings.Compare(g.Tenant, name) })
}

// with returns the grants after a change. One that is already held keeps its start.
func (g Grants) with(c *wire.GrantChange, start event.Time) Grants {
	released := map[string]bool{}
	for _, tenant := range c.Releases {
		released[tenant] = true
	}
	if released[wire.AllTenants] {
		g.allFrom = never
	}
	tenants := make([]Grant, 0, len(g.Tenants)+len(c.Asks))
	rest := g.Tenants
	keepNext := func() {
		if !released[rest[0].Tenant] {
			tenants = append(tenants, rest[0])
		}
		rest = rest[1:]
	}
	for _, tenant := range slices.Sorted(slices.Values(c.Asks)) {
		for len(rest) > 0 && rest[0].Tenant <= tenant {
			keepNext()
		}
		switch {
		case tenant == wire.AllTenants:
			g.allFrom = min(g.allFrom, start)
		case len(tenants) == 0 || tenants[len(tenants)-1].Tenant != tenant:
			tenants = append(tenants, Grant{tenant, start})
		}
	}
	for len(rest) > 0 {
		keepNext()
	}
	g.Tenants = tenants
	return g
}

func (g Grants) bytes() (n int) {
	for _, grant := range g.Tenants {
		n += wire.GrantBytes(grant.Tenant)
	}
	return n
}

// Wire returns nil for the zero value.
func (g Grants) Wire() *wire.Grants {
	if g.allFrom == event.Unset && len(g.Tenants) == 0 {
		return nil
	}
	w := new(wire.Grants)
	if g.HasAll() {
		w.Grants = append(w.Grants, &wire.Grant{Tenant: wire.AllTenants, Start: int64(g.allFrom)})
	}
	for _, grant := range g.Tenants {
		w.Grants = append(w.Grants, &wire.Grant{Tenant: grant.Tenant, Start: int64(grant.Start)})
	}
	return w
}

func grantsOf(w *wire.Grants) Grants {
	if w == nil {
		return Grants{}
	}
	g := Grants{allFrom: never}
	for _, grant := range w.Grants {
		if grant.Tenant == wire.AllTenants {
			g.allFrom = event.Time(grant.Start)
		} else {
			g.Tenants = append(g.Tenants, Grant{grant.Tenant, event.Time(grant.Start)})
		}
	}
	return g
}

// GrantStart is the start of a grant that is asked for now.
func (l *Ledger) GrantStart(window time.Duration) event.Time {
	return max(l.Frontier(window), event.Time(l.life.GetPublished()))
}

// ChangeGrants takes a producer's releases and asks.
func (l *Ledger) ChangeGrants(c *wire.GrantChange, window time.Duration) error {
	p, err := l.member(event.Producer{Host: c.Host, Epoch: event.Epoch(c.Epoch)})
	if err != nil {
		return err
	}
	grants := p.Grants.with(c, l.GrantStart(window))
	if limit := 2 * wire.MaxGrantBytes; grants.bytes() > limit { // a host stops at half of that
		return fmt.Errorf("the grants of %v would take more than %d bytes", p.Producer, limit)
	}
	p.Grants = grants
	return nil
}

// Holding yields, in order, the tenants whose own grants let p land events before end.
func (p *Producer) Holding(end event.Time) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, g := range p.Grants.Tenants {
			if max(g.Start, p.Bound) < end && !yield(g.Tenant) {
				return
			}
		}
	}
}

package ledger

import (
	"fmt"
	"iter"
	"slices"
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
	tenants grantList
	allFrom event.Time // never if the producer lacks the grant for all tenants
}

// HasAll reports whether the producer has the grant for all tenants, and so holds the frontier itself.
func (g Grants) HasAll() bool { return g.allFrom != never }

// AllFrom is the start of the grant for all tenants, or MaxTime.
func (g Grants) AllFrom() event.Time { return g.allFrom }

// Tenants yields the grants for particular tenants, in order of name.
func (g Grants) Tenants() iter.Seq[Grant] { return g.tenants.all() }

// Len counts the grants for particular tenants.
func (g Grants) Len() int { return len(g.tenants.items) }

// From is the start of the tenant's own grant, or MaxTime.
func (g Grants) From(tenant string) event.Time {
	if at, found := g.tenants.search(tenant); found {
		return g.tenants.at(at).Start
	}
	return never
}

// with returns the grants after a change. One that is already held keeps its start.
func (g Grants) with(c *wire.GrantChange, start event.Time) Grants {
	if slices.Contains(c.Releases, wire.AllTenants) {
		g.allFrom = never
	}
	asks := slices.Compact(slices.Sorted(slices.Values(c.Asks)))
	if len(asks) > 0 && asks[0] == wire.AllTenants {
		g.allFrom, asks = min(g.allFrom, start), asks[1:]
	}
	g.tenants = g.tenants.without(c.Releases).with(asks, start)
	return g
}

func (g Grants) bytes() int { return g.Len()*wire.GrantBytes("") + len(g.tenants.names) }

// Wire returns nil for the zero value.
func (g Grants) Wire() *wire.Grants { return g.wireIn(new(grantMessages)) }

// grantMessages is the memory of a wire.Grants.
type grantMessages struct {
	grants []wire.Grant
	list   wire.Grants
}

// wireIn is Wire, with a result that lasts until room is used again.
func (g Grants) wireIn(room *grantMessages) *wire.Grants {
	if g.allFrom == event.Unset && g.Len() == 0 {
		return nil
	}
	if len(room.grants) <= g.Len() {
		room.grants = make([]wire.Grant, g.Len()+1)
	}
	list := slices.Grow(room.list.Grants[:0], g.Len()+1)
	add := func(grant Grant) {
		w := &room.grants[len(list)]
		w.Tenant, w.Start = grant.Tenant, int64(grant.Start)
		list = append(list, w)
	}
	if g.HasAll() {
		add(Grant{wire.AllTenants, g.allFrom})
	}
	for grant := range g.Tenants() {
		add(grant)
	}
	room.list.Grants = list
	return &room.list
}

func grantsOf(w *wire.Grants) Grants {
	if w == nil {
		return Grants{}
	}
	allFrom, tenants := never, newGrantLister(len(w.Grants), 0)
	for _, grant := range w.Grants {
		if grant.Tenant == wire.AllTenants {
			allFrom = event.Time(grant.Start)
		} else {
			tenants.add(Grant{grant.Tenant, event.Time(grant.Start)})
		}
	}
	return Grants{tenants.list(), allFrom}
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
		for g := range p.Grants.Tenants() {
			if max(g.Start, p.Bound) < end && !yield(g.Tenant) {
				return
			}
		}
	}
}

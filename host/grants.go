package host

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
)

type (
	// Grant lets this host save a tenant's events, from its start on, even while it is cut off.
	Grant = producer.Grant
	// Grants is those that this host has.
	Grants = producer.Grants
)

// Grant asks ahead for a tenant's grant, so that a claim need not wait. If the store gives none within
// 2 s, it returns a *cell.Error with the code NoGrant. The grant lasts for at least Options.GrantIdle.
func (j *Journal) Grant(ctx context.Context, tenant string) (Grant, error) {
	return j.p.Grant(ctx, tenant)
}

// Grants lists the tenants that this host can take at once. A scheduler should prefer such a host.
func (j *Journal) Grants() Grants { return j.p.Grants() }

// HoldFor is Hold for an event of the given tenant. It first gets the grant, as Grant does, and keeps
// it for as long as the hold lasts.
func (j *Journal) HoldFor(ctx context.Context, tenant string, ttl time.Duration) (Hold, error) {
	return j.p.HoldFor(ctx, tenant, ttl)
}

// AppendUngranted is Append, except that a claim, wake or adopt with no grant is saved at once. It
// may then land later than the time that is returned, with that in its reported time. That is why
// Append does not do so. Use it for a change that has already happened. See journal/172-grants.md.
func (j *Journal) AppendUngranted(ctx context.Context, events []event.Event) ([]Saved, error) {
	return j.p.AppendUngranted(ctx, events)
}

// AppendPackedUngranted is AppendUngranted for the input of AppendPacked.
func (j *Journal) AppendPackedUngranted(ctx context.Context, events *event.Packed) ([]Saved, error) {
	return j.appendPacked(ctx, &journal.Call{SaveUngranted: true}, events)
}

package outbox

import (
	"context"

	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

// Route is a lane, with the meter that had its event name.
type Route struct {
	Lane
	MeterID string
}

// RoutesOf returns those on which a tenant's usage has lately been sent. No index has tenants, so it reads only the last events.
func (o *Outbox) RoutesOf(ctx context.Context, tenant string) ([]Route, error) {
	const query = `SELECT DISTINCT customer, event_name, meter FROM (SELECT * FROM stripe_events WHERE sent ORDER BY number DESC LIMIT 200000)
		WHERE tenant = ? ORDER BY 1, 2, 3`
	return state.QueryAll(ctx, o.store.DB(), func(r *Route) []any { return []any{&r.Customer, &r.EventName, &r.MeterID} }, query, tenant)
}

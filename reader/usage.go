package reader

import (
	"context"
	"net/url"
	"strconv"
	"strings"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/event"
)

// Usage returns what a tenant has used, up to about the present. Its open part is an estimate, so never invoice that.
func (b *Biller) Usage(ctx context.Context, q bills.UsageQuery) (*bills.Usage, error) {
	query := url.Values{"tenant": {q.Tenant}, "by": {string(q.By)}, "cursor": {q.Cursor}}
	for name, t := range map[string]event.Time{"from": q.From, "to": q.To} {
		if t != event.Unset {
			query.Set(name, t.String())
		}
	}
	for name, value := range map[string]string{"period": q.Period, "tz": q.TZ, "group_by": strings.Join(q.GroupBy, ",")} {
		if value != "" { // a biller of release 0.5 refuses these, even if they are empty
			query.Set(name, value)
		}
	}
	if q.Limit != 0 {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	usage := new(bills.Usage)
	if err := b.get(ctx, "/v1/usage?"+query.Encode(), 0, usage); err != nil {
		return nil, err
	}
	return usage, nil
}

// TenantsUsage returns a page of the tenants whose usage so far is at least some amount. Pass its Cursor back until a page has none.
func (b *Biller) TenantsUsage(ctx context.Context, q bills.TenantsQuery) (*bills.TenantsUsage, error) {
	query := url.Values{"min": {q.Min}, "cursor": {q.Cursor}}
	if q.From != event.Unset {
		query.Set("from", q.From.String())
	}
	page := new(bills.TenantsUsage)
	if err := b.get(ctx, "/v1/usage/tenants?"+query.Encode(), 0, page); err != nil {
		return nil, err
	}
	return page, nil
}

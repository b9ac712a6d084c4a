package reader

import (
	"context"
	"net/url"
	"strconv"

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
	if q.Limit != 0 {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	usage := new(bills.Usage)
	if err := b.get(ctx, "/v1/usage?"+query.Encode(), 0, usage); err != nil {
		return nil, err
	}
	return usage, nil
}

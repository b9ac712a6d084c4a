package reader

import (
	"context"
	"strconv"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
)

// Amendments returns all the cell's amendments that follow the first so many. Page.Amendments says when there are more.
func (c *Client) Amendments(ctx context.Context, after int) (all bills.AmendmentPage, err error) {
	for {
		page, err := get[bills.AmendmentPage](ctx, c, "/v1/amendments?after="+strconv.Itoa(after+len(all.Amendments)))
		switch {
		case cell.CodeOf(err) == cell.NotFound: // a replica of release 0.5, whose cell has none
			return all, nil
		case err != nil:
			return all, err
		case len(all.Amendments) > 0 && page.Life != all.Life:
			all.Amendments = nil
			continue
		}
		page.Amendments = append(all.Amendments, page.Amendments...)
		all = page
		if after+len(all.Amendments) >= all.Total {
			return all, nil
		}
	}
}

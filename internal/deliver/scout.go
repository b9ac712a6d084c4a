package deliver

import (
	"context"
	"errors"

	"github.com/larchpoint/plimsoll/bills"
)

// A receiver that fails for every row of a page may be down, or the page's tenants may all be bad ones. Only
// another tenant's row can show which. Each such tenant's first row is sent early, so its rows stay in order.

const (
	scoutRows  = 32 // the most that are sent early
	scoutPages = 16 // the most that one step reads for them
)

// scout is a search past the page at one cursor.
type scout struct {
	from, reached bills.Cursor
	tenants       map[string]bool // that have a row between the two
	rows          []bills.Row
}

// tryLaterRows sends rows from beyond a page that failed with ErrRefusesAll. They are sent again in their turn.
func (c *Courier) tryLaterRows(ctx context.Context, failed *bills.Page) error {
	if c.scout == nil || c.scout.from != c.place.Cursor {
		c.scout = &scout{from: c.place.Cursor, reached: failed.Cursor, tenants: map[string]bool{}}
		for i := range failed.Rows {
			c.scout.tenants[failed.Rows[i].Tenant] = true
		}
	}
	for pages, more := 0, true; more && pages < scoutPages && len(c.scout.rows) < scoutRows; pages++ {
		page, err := c.read(ctx, c.scout.reached, pageRows, 0)
		if err != nil {
			return err
		}
		if c.scout.add(page) {
			if err := c.offer(ctx, page); err != nil {
				c.scout = nil
				return err
			}
		}
		more = page.More
	}
	if len(c.scout.rows) == 0 {
		return nil
	}
	if _, err := c.Receiver.SendRows(ctx, c.scout.rows); !errors.Is(err, ErrRefusesAll) {
		return err
	}
	return nil
}

// add passes a page, and reports whether it took a row from it.
func (s *scout) add(page *bills.Page) bool {
	had := len(s.rows)
	for _, row := range page.Rows {
		if !s.tenants[row.Tenant] && len(s.rows) < scoutRows {
			s.rows, s.tenants[row.Tenant] = append(s.rows, row), true
		}
	}
	s.reached = page.Cursor
	return len(s.rows) > had
}

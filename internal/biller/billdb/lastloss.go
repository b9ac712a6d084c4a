package billdb

import (
	"context"

	"github.com/larchpoint/plimsoll/event"
)

// LastLoss returns when a window with a declared loss was last closed, or Unset if none was. No index
// finds such windows, so it looks among the last 10,000, which span more than the alert's two hours.
func (db *DB) LastLoss(ctx context.Context) (at event.Time, err error) {
	const query = `SELECT coalesce(max(closed_at), 0)
		FROM (SELECT closed_at, losses FROM windows ORDER BY window_start DESC LIMIT 10000) AS recent WHERE losses LIKE '[{%'`
	err = db.sql.QueryRowContext(ctx, query).Scan(&at)
	return at, err
}

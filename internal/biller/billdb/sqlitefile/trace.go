package sqlitefile

import (
	"context"
	"database/sql"
	"fmt"
)

// Another client that opens a mixture first (see overwrite.go) empties the log into it, and the header
// then looks sound. So the commits also leave a trace in table `biller_trace`, which only SQLite has. Each
// row has a page of its own, and the range of the commits that one log has held. A log writes only its
// own row, so in a mixture the row before that is the backup's, and the ranges do not meet.

// TraceRows is more than two, since a reader can keep a log going after it has been emptied.
const TraceRows = 8

// TraceTable is the statement that creates the table, after a semicolon.
var TraceTable = fmt.Sprintf(`; CREATE TABLE biller_trace AS WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < %d)
	SELECT n AS first, n AS last, zeroblob(page_size * 5 / 8) AS filler FROM numbers, pragma_page_size`, TraceRows)

// leaveTrace adds a commit to the latest range. The first commit of a log takes over the oldest row.
func leaveTrace(ctx context.Context, tx *sql.Tx, beginsLog bool) error {
	const next = "(SELECT max(last) + 1 FROM biller_trace)"
	update := "UPDATE biller_trace SET last = last + 1 WHERE last = (SELECT max(last) FROM biller_trace)"
	if beginsLog {
		update = "UPDATE biller_trace SET first = " + next + ", last = " + next + " WHERE last = (SELECT min(last) FROM biller_trace)"
	}
	_, err := tx.ExecContext(ctx, update)
	return err
}

// traceIsWhole reports whether the ranges meet, or there are none yet.
func traceIsWhole(ctx context.Context, q *sql.DB) (whole bool, err error) {
	err = q.QueryRowContext(ctx, "SELECT count(*) < 2 FROM sqlite_schema WHERE name IN ('biller', 'biller_trace')").Scan(&whole)
	if whole || err != nil {
		return whole, err
	}
	err = q.QueryRowContext(ctx, "SELECT count(*) = $1 FROM biller_trace AS a, biller_trace AS b WHERE a.last + 1 = b.first", TraceRows-1).Scan(&whole)
	return whole, err
}

package billdb

import (
	"context"
	"fmt"

	"github.com/larchpoint/plimsoll/event"
)

// lack says that one table must reach every window in which another has a row that meets a condition. Only the
// tables' ends are compared, which finds a table that is empty or from an older backup.
type lack struct {
	since        int // the format
	short, other string
	condition    string
}

// lacks returns those of a format.
func (d *dialect) lacks(format int) []lack {
	if !d.hasPages(format) {
		return append([]lack{{levelsVersion, "line_pieces", "line_batches", "true"}}, commonLacks...)
	}
	const hasNoPages = "NOT EXISTS (SELECT 1 FROM bill_pages WHERE bill_pages.window_start = line_batches.window_start)"
	return append([]lack{
		{format, "bill_pages", "sheets", "lines = ''"}, {format, "line_batches", "sheets", "lines = ''"},
		{format, "line_pieces", "line_batches", hasNoPages},
	}, commonLacks...)
}

var commonLacks = []lack{
	{releasedVersion + 1, "adjustment_sheets", "windows", "adjustments > 0"},
	{releasedVersion + 1, "unresolved", "windows", "unresolved > 0"},
	{levelsVersion, "line_batches", "line_pieces", "piece = 0 AND " + hasStoredLines},
}

// hasStoredLines says that a row on a piece's sheet, or an adjustment in its window, refers to pieces. The piece alone
// proves nothing, since it may have been staged for a commit that never came.
const hasStoredLines = `coalesce(
	(SELECT true FROM sheets, {lines} WHERE window_start = line_pieces.window_start AND sheet = line_pieces.sheet
		AND {field 7 of line} IS NOT NULL LIMIT 1),
	(SELECT true FROM adjustment_sheets, {lines} WHERE window_start = line_pieces.window_start AND {field 7 of line} IS NOT NULL LIMIT 1))`

// checkLastLines refuses a database of format 5 whose last rows have lost their lines. It reads all those rows.
func (d *dialect) checkLastLines(ctx context.Context, q querier) error {
	const query = `SELECT EXISTS (SELECT 1 FROM sheets, {lines} WHERE window_start = (SELECT max(window_start) FROM sheets)
		AND window_start > (SELECT coalesce(max(window_start), 0) FROM line_batches) AND {field 7 of line} IS NOT NULL)`
	var lost bool
	if err := q.QueryRowContext(ctx, d.schema.Expand(query)).Scan(&lost); err != nil || !lost {
		return err
	}
	return contradiction("table `line_batches` lacks the lines of the last window in table `sheets`")
}

// checkDetails is check, for the tables that only readers need. It may read all of table windows from a time on.
// If that time is Unset, it also counts the rows of some tables.
func (d *dialect) checkDetails(ctx context.Context, q querier, format int, from event.Time, counted []string) error {
	if from == event.Unset {
		if err := checkCounts(ctx, q, format, counted); err != nil {
			return err
		}
	}
	// The windows have one lower bound. Of two, SQLite would search by the first, and so read the whole table.
	const query = `SELECT coalesce((SELECT window_start FROM %s WHERE %s AND window_start >= (
		SELECT CASE WHEN reach < $1 THEN $1 ELSE reach + 1 END FROM (SELECT coalesce(max(window_start), 0) AS reach FROM %s) AS short
	) ORDER BY window_start LIMIT 1), 0)`
	for _, l := range d.lacks(format) {
		if format < l.since {
			continue
		}
		var window event.Time
		if err := q.QueryRowContext(ctx, fmt.Sprintf(query, l.other, d.schema.Expand(l.condition), l.short), int64(from)).Scan(&window); err != nil {
			return err
		}
		if window != event.Unset {
			return contradiction("table `%s` lacks window %v, although table `%s` says that it has rows there", l.short, window, l.other)
		}
	}
	return nil
}

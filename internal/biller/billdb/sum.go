package billdb

import (
	"context"
	"database/sql"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/schema"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/sums"
)

// A tenant stays on one sheet, so its sum needs one sheet of each window, and a few sheets can be summed without the others.
// The windows are read in batches. Each batch is one short transaction of two queries: the sheets, and then the pieces that
// have the lines of the wanted rows. Nothing is decoded twice, and no row is kept.

// Into says which Total a tenant's row of the window at start counts in, or nil for none. It must not keep the name.
type Into func(tenant string, start event.Time) *sums.Total

// Span is the windows that start in [From, To). Before ByDayUntil, a whole day may be given to an Into as one row at its start.
type Span struct{ From, To, ByDayUntil event.Time }

// A batch for one tenant, and one for a run of sheets, has so many windows.
const windowsOfOne, windowsOfMany = 1024, 64

// Sheets is those with the numbers from First to Last.
type Sheets struct{ First, Last int64 }

// adding is one goroutine's reading of sheets into Totals.
type adding struct {
	db     *DB
	tenant string // if set, the only one whose rows are wanted
	window time.Duration
	// A batch has so many windows. pause, if set, is called before each.
	windowsAtOnce int
	pause         func()

	page   billtext.Page
	row    billing.Line
	parser billtext.LineParser
	// wanted has the pieces that the batch's rows need, and places the index of each.
	wanted []wantedPiece
	places map[pieceKey]int
}

type wantedPiece struct {
	start event.Time
	pieceKey
	parts []wantedPart
}

// wantedPart is so many lines of a tenant's row.
type wantedPart struct {
	tenant string
	count  int
	total  *sums.Total
}

// AddTenantRows adds up one tenant's rows.
func (db *DB) AddTenantRows(ctx context.Context, tenant string, span Span, into Into) error {
	numbers, err := readAll(ctx, db, "SELECT sheet FROM tenants WHERE name = $1", []any{billtext.Escape(tenant)}, scanOne[int64])
	if len(numbers) == 0 {
		return err
	}
	a := adding{db: db, tenant: tenant, windowsAtOnce: windowsOfOne}
	return a.addRows(ctx, numbers[0], span, into)
}

// addRows takes a sheet's subtotals, and then the rows of the other windows.
func (a *adding) addRows(ctx context.Context, sheet int64, span Span, into Into) error {
	pin, err := a.db.Pinned(ctx)
	if err != nil {
		return err
	}
	first, err := a.db.firstRow(ctx, span.From, span.To)
	if err != nil || first >= span.To {
		return err
	}
	a.window = pin.Window()
	run := sheet - sheet%a.db.sheetsPerRun(a.window)
	days, err := a.addSubtotals(ctx, run, max(span.From, first.Window(Day)), min(span.To, span.ByDayUntil), into)
	if err != nil {
		return err
	}
	return a.addWindows(ctx, Sheets{sheet, sheet}, first, span.To, into, days...)
}

// addWindows adds the rows of the windows in [from, to), but for those of some days, which are in order.
func (a *adding) addWindows(ctx context.Context, sheets Sheets, from, to event.Time, into Into, skipped ...event.Time) error {
	for start := from; start < to; {
		var starts []int64
		for start < to && len(starts) < a.windowsAtOnce {
			if len(skipped) > 0 && start >= skipped[0] {
				start, skipped = skipped[0].Add(Day), skipped[1:]
			} else {
				starts, start = append(starts, int64(start)), start.Add(a.window)
			}
		}
		if len(starts) == 0 {
			break
		}
		if a.pause != nil {
			a.pause()
		}
		condition := a.db.isAnyOf("window_start", "$1") + " AND sheet BETWEEN $2 AND $3"
		if err := a.addBatch(ctx, condition, []any{jsonText(starts), sheets.First, sheets.Last}, into); err != nil {
			return err
		}
	}
	return nil
}

// firstRow returns the start of the first window in [from, to) that has a row, or else to.
func (db *DB) firstRow(ctx context.Context, from, to event.Time) (first event.Time, err error) {
	const query = "SELECT coalesce((SELECT min(window_start) FROM sheets WHERE window_start >= $1), $2)"
	err = db.reading(ctx)(func(q querier) error { return q.QueryRowContext(ctx, query, int64(from), int64(to)).Scan(&first) })
	return min(first, to), err
}

// isAnyOf is a condition that an index can serve: a column has one of the numbers in a parameter that is a JSON array.
func (d *dialect) isAnyOf(column, parameter string) string {
	if d == postgres {
		return column + " = ANY (ARRAY(" + fmt.Sprintf(d.numbersIn, parameter) + "))"
	}
	return column + " IN (" + fmt.Sprintf(d.numbersIn, parameter) + ")"
}

// addBatch adds the sheets that meet a condition, and their lines.
func (a *adding) addBatch(ctx context.Context, condition string, args []any, into Into) error {
	query := fmt.Sprintf("SELECT window_start, commit_number, %s, %s FROM sheets AS s WHERE %s",
		schema.PagedSheet("sheets"), a.db.storedSheet(a.db.format(), "sheets"), condition)
	a.wanted, a.places = a.wanted[:0], map[pieceKey]int{}
	return a.db.readByIndexes(ctx, func(q querier) error {
		_, err := all(ctx, q, query, args, func(rows *sql.Rows) (struct{}, error) { return struct{}{}, a.addSheet(rows, into) })
		if err != nil {
			return err
		}
		return a.addLines(ctx, q)
	})
}

func (a *adding) addSheet(rows *sql.Rows, into Into) error {
	var start event.Time
	var commit, sheet int64
	var data sql.RawBytes
	if err := rows.Scan((*int64)(&start), &commit, &sheet, &data); err != nil {
		return err
	}
	if err := a.page.Parse(data); err != nil {
		return err
	}
	for i, tenant := range a.page.Tenants {
		if a.tenant != "" && tenant != a.tenant {
			continue
		}
		total := into(tenant, start)
		if total == nil {
			continue
		}
		stored, err := a.page.Row(i, &a.row)
		if err != nil {
			return err
		}
		total.AddRow(&a.row, stored.Count > 0)
		if stored.Count > 0 && total.WantsLines() {
			a.want(start, pieceKey{commit, firstPiece(&a.page, sheet, stored)}, stored.Count, total)
		}
	}
	return nil
}

// want notes the pieces that have the lines of the present row.
func (a *adding) want(start event.Time, key pieceKey, count int, total *sums.Total) {
	if total.OmitIfOver(count); !total.WantsLines() {
		return
	}
	for ; count > 0; count, key.number = count-LinesPerPart, key.number+1 {
		at := len(a.wanted) - 1
		if at < 0 || a.wanted[at].pieceKey != key {
			var known bool
			if at, known = a.places[key]; !known {
				at, a.places[key] = len(a.wanted), len(a.wanted)
				a.wanted = append(a.wanted, wantedPiece{start: start, pieceKey: key})
			}
		}
		a.wanted[at].parts = append(a.wanted[at].parts, wantedPart{a.row.Tenant, min(count, LinesPerPart), total})
	}
}

// addLines reads the wanted pieces. One that is missing comes as NULL, and so is noticed.
func (a *adding) addLines(ctx context.Context, q querier) error {
	if len(a.wanted) == 0 {
		return nil
	}
	keys := make([]listedPiece, len(a.wanted))
	for i, w := range a.wanted {
		keys[i] = w.in(w.start)
	}
	_, err := all(ctx, q, a.db.selectListedPieces(a.db.format()), []any{jsonText(keys)}, func(rows *sql.Rows) (struct{}, error) {
		var place int
		var words, text sql.RawBytes
		if err := rows.Scan(&place, &words, &text); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, a.addPiece(&a.wanted[place], words, text)
	})
	return err
}

func (a *adding) addPiece(wanted *wantedPiece, words, text []byte) error {
	if text == nil {
		return lacksLines(wanted.parts[0].tenant, wanted.start)
	}
	piece, err := billtext.ParsePiece(words, text)
	if err != nil {
		return err
	}
	for _, part := range wanted.parts {
		count, err := a.parser.Each(piece, part.tenant, part.total.AddLine)
		if err != nil {
			return err
		}
		if count != part.count {
			return lacksLines(part.tenant, wanted.start)
		}
	}
	return nil
}

// selectListedPieces is a query for the pieces in $1, a JSON array of [window, commit, number]. It gives each one's index in
// that, its words and its lines. The subqueries leave the planner no choice but a lookup for each.
func (d *dialect) selectListedPieces(format int) string {
	const (
		listed = `(SELECT {index} AS place, CAST({field 0 of line} AS BIGINT) AS w, CAST({field 1 of line} AS BIGINT) AS c, CAST({field 2 of line} AS BIGINT) AS n
			FROM (SELECT CAST($1 AS TEXT) AS lines) AS list, {lines}) AS listed`
		inBatch = " WHERE window_start = w AND batch = (SELECT batch FROM line_batches WHERE window_start = w AND commit_number = c) AND "
	)
	column := func(name string) string { return "(SELECT " + name + " FROM line_pieces" + inBatch + "piece = n)" }
	words, lines := column("words"), column("lines")
	if d.hasPages(format) {
		words = fmt.Sprintf("CASE n & %d WHEN 0 THEN %s END", int64(pagedBit), words)
		lines = fmt.Sprintf("CASE n & %d WHEN 0 THEN %s ELSE (SELECT %s FROM bill_pages AS p %s sheet = n >> 32 AND page = n & %d) END",
			int64(pagedBit), column("convert_to(lines, 'UTF8')"), schema.WholePage(), inBatch, pagedBit-1)
	}
	return d.schema.Expand("SELECT place, " + words + ", " + lines + " FROM " + listed)
}

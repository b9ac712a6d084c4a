package billdb

import (
	"context"
	"database/sql"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/schema"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// storedRow is a row that has yet to be decoded.
type storedRow struct {
	tenant string
	commit int64
	page   *billtext.Page
	index  int32
	sheet  int32 // as in table bill_pages
}

// storedRows tells apart the rows of what a sheet is stored as. If a tenant is given, it leaves out the others.
func storedRows(data []byte, commit, sheet int64, tenant string) (rows []storedRow, err error) {
	page := new(billtext.Page)
	if err := page.Parse(data); err != nil {
		return nil, err
	}
	for i, name := range page.Tenants {
		if tenant == "" || name == tenant {
			rows = append(rows, storedRow{name, commit, page, int32(i), int32(sheet)})
		}
	}
	return rows, nil
}

func (s *storedRow) line() billtext.Line { return s.page.Line(int(s.index)) }

// decode returns the row, for the window from start to end. Only a provisional row has Lines.
func (s *storedRow) decode(start, end event.Time, released bool) (row billing.Row, err error) {
	if released {
		if err := s.line().EscapeMeters(); err != nil {
			return row, err
		}
	}
	var line billing.Line
	stored, err := s.page.Row(int(s.index), &line)
	row = line.Row(start, end)
	if row.Commit = s.commit; stored.Count > 0 {
		row.Stored = billing.StoredLines{FirstPiece: int(firstPiece(s.page, int64(s.sheet), stored)), Count: stored.Count}
	}
	if err == nil && s.commit == 0 && row.Stored.Count > 0 {
		if row.Lines, err = s.line().DraftLines(); row.Lines != nil {
			row.Stored = billing.StoredLines{}
		}
	}
	return row, err
}

// firstPiece returns the number of the first piece of a row on some sheet.
func firstPiece(page *billtext.Page, sheet int64, stored billing.StoredLines) int64 {
	if page.IsPacked() {
		return pieceNumber(sheet, int64(stored.FirstPiece))
	}
	return int64(stored.FirstPiece)
}

// sheet is rows of one window, or of its adjustments for one other.
type sheet struct {
	start, other event.Time // other is the window's end, or the start of the one that is adjusted
	rows         []storedRow
}

// sheetQuery says which sheets to read.
type sheetQuery struct {
	*dialect
	format       int
	table, other string
	number       string // if set, only the sheets with this number are read
	tenant       string // if set, other tenants' rows are left out
}

func (db *DB) sheetQuery(table, other, tenant string) sheetQuery {
	return sheetQuery{dialect: db.dialect, format: db.format(), table: table, other: other, tenant: tenant}
}

// sheets yields whole windows' rows, by window and then by other.
func (s sheetQuery) sheets(ctx context.Context, read reading, from, to event.Time) iter.Seq2[sheet, error] {
	where, together := " FROM "+s.table+" AS s WHERE window_start >= $1 AND window_start < $2", 64
	if s.number != "" {
		where, together = where+" AND sheet = "+s.number, 1024
	}
	numbers := s.other + ", 0" // which numbers the rows of format 2
	if s.format > releasedVersion {
		numbers = fmt.Sprintf("CASE commit_number WHEN 0 THEN %d ELSE commit_number END, %s", releasedCommit, schema.PagedSheet(s.table)) // format 3 may have 0
	}
	query := fmt.Sprintf(`SELECT window_start, %[1]s, %s, %s %[4]s
		AND window_start <= coalesce((SELECT window_start %[4]s ORDER BY window_start LIMIT 1 OFFSET %d), $2) ORDER BY window_start, %[1]s`,
		s.other, numbers, s.storedSheet(s.format, s.table), where, together-1)
	return batches(func() (joined []sheet, err error) {
		err = read(func(q querier) error {
			for part, err := range each(ctx, q, query, between(from, to), s.scan) {
				if err != nil {
					return err
				}
				if n := len(joined) - 1; n >= 0 && joined[n].start == part.start && joined[n].other == part.other {
					joined[n].rows = append(joined[n].rows, part.rows...)
				} else {
					joined = append(joined, part)
				}
				from = part.start + 1
			}
			return nil
		})
		return joined, err
	})
}

func (s sheetQuery) scan(rows *sql.Rows) (part sheet, err error) {
	var data sql.RawBytes
	var commit, number int64
	if err := rows.Scan(&part.start, &part.other, &commit, &number, &data); err != nil {
		return part, err
	}
	part.rows, err = storedRows(data, commit, number, s.tenant)
	return part, err
}

// rows yields the rows of some sheets, each sheet's by tenant. End is the sheet's other.
func (db *DB) rows(sheets iter.Seq2[sheet, error]) iter.Seq2[billing.Row, error] {
	return func(yield func(billing.Row, error) bool) {
		for s, err := range sheets {
			slices.SortFunc(s.rows, func(a, b storedRow) int { return strings.Compare(a.tenant, b.tenant) })
			for i := 0; i < len(s.rows) && err == nil; i++ {
				var row billing.Row
				if row, err = s.rows[i].decode(s.start, s.other, db.released); err == nil && !yield(row, nil) {
					return
				}
			}
			if err != nil {
				yield(billing.Row{}, err)
				return
			}
		}
	}
}

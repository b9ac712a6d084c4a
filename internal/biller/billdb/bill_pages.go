package billdb

import (
	"database/sql"
	"fmt"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/schema"
)

// PostgreSQL keeps the rows and lines of format 7 as the pages of package billtext, in table bill_pages. Page 0 of a sheet has
// its rows, and the pages after that are the pieces of their lines. The sheet's row in table sheets or adjustment_sheets has no text.
// Package schema says how a page is cut into the table's rows.
// Only the pages of a batch in table line_batches count; see stage.go. The views read the pages, so a bill is stored once.
//
// SQLite could read them only slowly, and so keeps the JSON. So do the windows that an earlier release has closed.
const (
	// pagedTenants is how many tenants share a sheet. With fewer, a commit has more sheets to add, and each piece repeats
	// the sets of dimensions for fewer lines. With more, one tenant's month takes longer to read.
	pagedTenants = 256

	// pagedBit marks the number of a piece that is a page. The bits above it are the sheet, and those below it the page.
	pagedBit = 1 << 31
)

func pieceNumber(sheet, page int64) int64 { return sheet<<32 | pagedBit | page }

// hasPages reports whether a database of some format may have bills as pages.
func (d *dialect) hasPages(format int) bool { return d == postgres && format >= witnessedVersion }

// storedSheet is an expression for what a sheet `s` is stored as: a page, or else JSON. It is NULL if the page is missing.
func (d *dialect) storedSheet(format int, table string) string {
	if !d.hasPages(format) {
		return "s.lines"
	}
	return "CASE s.lines WHEN '' THEN (SELECT " + schema.WholePage() + " " + pageOfSheet(table) + ") ELSE convert_to(s.lines, 'UTF8') END"
}

// jsonPerPage is about how many times longer a page's rows are as JSON.
const jsonPerPage = 3

// sheetSize is an expression for Sheet.Size, of a row `s` of table sheets. It reads no text.
func (d *dialect) sheetSize(format int) string {
	if !d.hasPages(format) {
		return "octet_length(s.lines)"
	}
	return fmt.Sprintf("CASE s.lines WHEN '' THEN coalesce((SELECT %d * %s %s), 0) ELSE octet_length(s.lines) END",
		jsonPerPage, schema.PageLength(), pageOfSheet("sheets"))
}

func pageOfSheet(table string) string {
	return `FROM line_batches AS b JOIN bill_pages AS p USING (window_start, batch)
		WHERE window_start = s.window_start AND b.commit_number = s.commit_number AND p.sheet = ` + schema.PagedSheet(table) + " AND page = 0"
}

// selectPagedPieces is a query like those of table line_pieces, for the pages of the batches `b` that meet a condition.
// The pages' numbers as pieces are from one parameter to another.
func selectPagedPieces(condition string, first, last int) string {
	place := func(parameter int) string {
		return fmt.Sprintf("(CAST($%d AS BIGINT) >> 32, (CAST($%[1]d AS BIGINT) & %d) - %d)", parameter, int64(1<<32-1), int64(pagedBit))
	}
	return fmt.Sprintf(`SELECT commit_number, (CAST(sheet AS BIGINT) << 32) + %d + page, NULL, %s FROM line_batches AS b CROSS JOIN bill_pages AS p
		WHERE p.window_start = b.window_start AND p.batch = b.batch AND page > 0 AND (sheet, page) >= %s AND (sheet, page) <= %s AND %s`,
		int64(pagedBit), schema.WholePage(), place(first), place(last), condition)
}

// storedPiece is a row of line_pieces, or else a page, which has no words.
type storedPiece struct {
	pieceKey
	words, lines []byte
}

func scanPiece(rows *sql.Rows) (p storedPiece, err error) {
	err = rows.Scan(&p.commitNumber, &p.number, &p.words, &p.lines)
	return p, err
}

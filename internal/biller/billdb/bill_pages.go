package billdb

import (
	"database/sql"
	"fmt"
)

// PostgreSQL keeps the rows and lines of format 7 as the pages of package billtext, in table bill_pages. Page 0 of a sheet has
// its rows, and the pages after that are the pieces of their lines. The sheet's row in table sheets or adjustment_sheets has no text.
// Only the pages of a batch in table line_batches count; see stage.go. The views read the pages, so a bill is stored once.
//
// SQLite could read them only slowly, and so keeps the JSON. So do the windows that an earlier release has closed.
const (
	// Column sheet has the number of a sheet of rows, or -1 minus that of a sheet of adjustments.
	pagesTable = `CREATE TABLE bill_pages (
	window_start BIGINT NOT NULL, batch BIGINT NOT NULL, sheet INTEGER NOT NULL, page INTEGER NOT NULL, data BYTEA NOT NULL,
	PRIMARY KEY (window_start, batch, sheet, page));
ALTER TABLE bill_pages ALTER data SET STORAGE EXTERNAL, SET (toast_tuple_target = 8160);
INSERT INTO row_counts (name) VALUES ('bill_pages')`

	// pagedTenants is how many tenants share a sheet. With fewer, a commit has more sheets to add, and each piece repeats
	// the sets of dimensions for fewer lines. With more, one tenant's month takes longer to read.
	pagedTenants = 256

	// pagedBit marks the number of a piece that is a page. The bits above it are the sheet, and those below it the page.
	pagedBit = 1 << 31
)

func pieceNumber(sheet, page int64) int64 { return sheet<<32 | pagedBit | page }

// pagedSheet returns column sheet for a row of one of the two tables of sheets, named `s`.
func pagedSheet(table string) string {
	if table == "adjustment_sheets" {
		return "-1 - s.sheet"
	}
	return "s.sheet"
}

// hasPages reports whether a database of some format may have bills as pages.
func (d *dialect) hasPages(format int) bool { return d == postgres && format >= witnessedVersion }

// storedSheet is an expression for what a sheet `s` is stored as: a page, or else JSON. It is NULL if the page is missing.
func (d *dialect) storedSheet(format int, table string) string {
	if !d.hasPages(format) {
		return "s.lines"
	}
	return "CASE s.lines WHEN '' THEN (SELECT data " + pageOfSheet(table) + ") ELSE convert_to(s.lines, 'UTF8') END"
}

// jsonPerPage is about how many times longer a page's rows are as JSON.
const jsonPerPage = 3

// sheetSize is an expression for Sheet.Size, of a row `s` of table sheets. It reads no text.
func (d *dialect) sheetSize(format int) string {
	if !d.hasPages(format) {
		return "octet_length(s.lines)"
	}
	return fmt.Sprintf("CASE s.lines WHEN '' THEN coalesce((SELECT %d * octet_length(data) %s), 0) ELSE octet_length(s.lines) END", jsonPerPage, pageOfSheet("sheets"))
}

func pageOfSheet(table string) string {
	return `FROM line_batches AS b JOIN bill_pages AS p USING (window_start, batch)
		WHERE window_start = s.window_start AND b.commit_number = s.commit_number AND p.sheet = ` + pagedSheet(table) + " AND page = 0"
}

// selectPagedPieces is a query like those of table line_pieces, for the pages of the batches `b` that meet a condition.
// The pages' numbers as pieces are from one parameter to another.
func selectPagedPieces(condition string, first, last int) string {
	place := func(parameter int) string {
		return fmt.Sprintf("(CAST($%d AS BIGINT) >> 32, (CAST($%[1]d AS BIGINT) & %d) - %d)", parameter, int64(1<<32-1), int64(pagedBit))
	}
	return fmt.Sprintf(`SELECT commit_number, (CAST(sheet AS BIGINT) << 32) + %d + page, NULL, data FROM line_batches AS b CROSS JOIN bill_pages AS p
		WHERE p.window_start = b.window_start AND p.batch = b.batch AND page > 0 AND (sheet, page) >= %s AND (sheet, page) <= %s AND %s`,
		int64(pagedBit), place(first), place(last), condition)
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

// pagedViews is the statements that have the four views show the pages too.
func pagedViews() string {
	const (
		// Each OFFSET has a value worked out once, and not at each use.
		records = ` AS s JOIN line_batches USING (window_start, commit_number) JOIN bill_pages AS p USING (window_start, batch),
	LATERAL (SELECT data || '' AS data, CAST(CAST('x' || encode(substring(data FROM 2 FOR 4), 'hex') AS BIT(32)) AS INTEGER) AS size OFFSET 0) AS fetched,
	LATERAL (SELECT CAST(convert_from(substring(fetched.data FROM 6 FOR size), 'UTF8') AS jsonb) AS words,
		encode(substring(fetched.data FROM 6 + size FOR length(fetched.data) - size - 9), 'hex') AS digits OFFSET 0) AS opened,
	LATERAL (SELECT words -> 1 AS sets, words -> 2 AS names, words ->> 3 AS unit OFFSET 0) AS lists,
	ROWS FROM (jsonb_array_elements_text(words -> 0), unnest(string_to_array(replace(rtrim(digits, 'f'), 'd', '-'), 'c')))
		WITH ORDINALITY AS entry (tenant, records, place),
	LATERAL (SELECT string_to_array(%s, 'a') AS f OFFSET 0) AS record`
		factor = "CAST(CASE f[1] WHEN '0' THEN unit ELSE f[1] END AS NUMERIC)"
		sums   = "CAST(f[2] AS NUMERIC) * " + factor + ", CAST(f[3] AS NUMERIC) * " + factor + ", CAST(f[4] AS NUMERIC) * " + factor
		named  = `(SELECT '{' || coalesce(string_agg(CAST(names -> (CAST(f[i] AS INTEGER) / 2) AS TEXT) || ':' || %s, ','), '') || '}'
		FROM generate_series(%d, cardinality(f), 2) AS i WHERE CAST(f[i] AS INTEGER) %% 2 = %d)`
		rowAmounts, lineAmounts = 8, 6 // where the pairs begin
		ofTenant                = " AND tenants.sheet = s.sheet AND name = tenant"
	)
	meters := func(first int) string { return fmt.Sprintf(named, "f[i + 1]", first, 1) }
	sizes := func(first int) string { return fmt.Sprintf(named, "CAST(f[i + 1] AS NUMERIC) * "+factor, first, 0) }
	rows := func(table string) string {
		return table + fmt.Sprintf(records, "records") + " WHERE p.sheet = " + pagedSheet(table) + " AND page = 0"
	}
	lines := func(table string) string {
		const eachLine = "unnest(string_to_array(records, 'b'))"
		return table + fmt.Sprintf(records, eachLine) + " WHERE p.sheet = " + pagedSheet(table) + " AND page > 0"
	}
	row := sums + ", " + meters(rowAmounts) + ", commit_number, " + sizes(rowAmounts)
	line := "sets ->> CAST(f[5] AS INTEGER), " + sums + ", " + meters(lineAmounts) + ", " + sizes(lineAmounts) + ", commit_number"
	wholeRow := "'{}', " + sums + ", " + meters(rowAmounts) + ", " + sizes(rowAmounts) + ", commit_number"
	const hasNoLines = " AND f[6] = '0'"
	billLines, adjustmentLines := postgres.lineViews()
	return postgres.types.Replace(billsView + `
UNION ALL SELECT window_start, CAST(s.sheet AS BIGINT) * 65536 + place, window_end, name, CAST(f[5] AS BIGINT), ` + row + `
	FROM tenants, ` + rows("sheets") + ofTenant + ";" + adjustmentsView + `
UNION ALL SELECT window_start, for_window_start, tenant, ` + row + " FROM " + rows("adjustment_sheets") + `;
CREATE OR REPLACE ` + billLines + `
UNION ALL SELECT window_start, window_end, name, ` + line + " FROM tenants, " + lines("sheets") + ofTenant + `
UNION ALL SELECT window_start, window_end, name, ` + wholeRow + " FROM tenants, " + rows("sheets") + ofTenant + hasNoLines + `;
CREATE OR REPLACE ` + adjustmentLines + `
UNION ALL SELECT window_start, for_window_start, tenant, ` + line + " FROM " + lines("adjustment_sheets") + `
UNION ALL SELECT window_start, for_window_start, tenant, ` + wholeRow + " FROM " + rows("adjustment_sheets") + hasNoLines)
}

package billdb

import (
	"fmt"
	"strings"

	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
)

// The lines of a window's rows are stored apart from the sheets, in numbered pieces. A piece has at most
// LinesPerPart lines. Rows that have no more than that share pieces with others of their sheet, and are never divided. A row
// with more has consecutive pieces to itself. A row's entry on its sheet has its first piece and its
// number of lines, so part n of a row is one read by the primary key. A row with no dimensions has no stored line.
// Package billtext gives the text of a piece.

// LinesPerPart is the most lines in a piece, and so in a part of a row.
const LinesPerPart = lines.PerPart

const (
	// A row's own lines have its window for a for_window_start. Those of adjustments are on no sheet.
	// Only the pieces of a batch in line_batches count; see stage.go.
	linesTable = `;
CREATE TABLE line_batches (window_start BIGINT NOT NULL, commit_number BIGINT NOT NULL, batch BIGINT NOT NULL, PRIMARY KEY (window_start, commit_number));
CREATE TABLE line_pieces (
	window_start BIGINT NOT NULL, batch BIGINT NOT NULL, piece INTEGER NOT NULL, window_end BIGINT NOT NULL,
	for_window_start BIGINT NOT NULL, sheet INTEGER NOT NULL, words TEXT NOT NULL, lines TEXT NOT NULL,
	PRIMARY KEY (window_start, batch, piece));
CREATE INDEX line_pieces_by_sheet ON line_pieces (sheet, window_start)`
	noSheet = -1
)

// lineSQL is what differs between the databases in the views of lines. Each string is a format for fmt.
type lineSQL struct {
	pieces  string // a table of the lines in line_pieces, as `line`
	field   string // of that line, by index
	members string // a table `member` of the object in such a field
	word    string // by index
	product string // of an amount and a factor
	joined  string // an aggregate that puts commas between texts
}

var (
	sqliteLines = lineSQL{
		pieces:  "json_each(lines) AS line",
		field:   "json_extract(line.value, '$[%d]')",
		members: "json_each(line.value, '$[%d]') AS member",
		word:    "json_extract(words, '$[' || %s || ']')",
		product: "CAST(CASE %[2]s WHEN 1 THEN %[1]s ELSE %[1]s * %[2]s END AS TEXT)",
		joined:  "group_concat(%s, ',')",
	}
	postgresLines = lineSQL{
		// OFFSET keeps the words from being parsed again for each line.
		pieces:  "LATERAL (SELECT CAST(words AS jsonb) AS list OFFSET 0) AS word, json_array_elements(CAST(lines AS json)) AS line",
		field:   "(line.value ->> %d)",
		members: "json_each_text(line.value -> %d) AS member",
		word:    "(word.list ->> CAST(%s AS INTEGER))",
		product: "(CAST(%s AS NUMERIC) * CAST(%s AS NUMERIC))",
		joined:  "string_agg(%s, ',')",
	}
)

// linesSchema is the statements that make the table of lines and its views.
func (d *dialect) linesSchema() string {
	bills, adjustments := d.lineViews()
	return linesTable + d.types.Replace("; CREATE "+bills+"; CREATE "+adjustments)
}

// lineViews returns the views of the lines that are stored as JSON, from the word VIEW on.
func (d *dialect) lineViews() (bills, adjustments string) {
	const (
		rowAmounts = `'{}', CAST({field 2 of line} AS {number}), CAST({field 3 of line} AS {number}), CAST({field 4 of line} AS {number}),
	{field 5 of line}, coalesce({field 6 of line}, '{}'), commit_number`
		hasNoLines = "{field 7 of line} IS NULL"
	)
	s := &d.lineSQL
	tenant := fmt.Sprintf(s.word, s.fieldAt(0))
	return `VIEW bill_lines AS SELECT window_start, window_end, name AS tenant, ` + s.amounts() + `
	FROM line_batches JOIN line_pieces USING (window_start, batch), ` + s.pieces + `, tenants WHERE ` + strings.ReplaceAll(d.types.Replace("{same sheet}"), "sheets.", "line_pieces.") + ` AND name = ` + tenant + `
UNION ALL SELECT window_start, window_end, name, ` + rowAmounts + `
	FROM sheets, {lines}, tenants WHERE {same sheet} AND name = {field 0 of line} AND ` + hasNoLines,
		`VIEW adjustment_lines AS SELECT window_start, for_window_start, ` + tenant + ` AS tenant, ` + s.amounts() + `
	FROM line_batches JOIN line_pieces USING (window_start, batch), ` + s.pieces + ` WHERE sheet = ` + fmt.Sprint(noSheet) + `
UNION ALL SELECT window_start, for_window_start, {field 0 of line}, ` + rowAmounts + ` FROM adjustment_sheets, {lines} WHERE ` + hasNoLines
}

func (s *lineSQL) fieldAt(index int) string { return fmt.Sprintf(s.field, index) }

// amounts is the columns of a stored line, from its dimensions on.
func (s *lineSQL) amounts() string {
	factor := s.fieldAt(2)
	return strings.Join([]string{
		fmt.Sprintf(s.word, s.fieldAt(1)) + " AS dimensions",
		fmt.Sprintf(s.product, s.fieldAt(3), factor) + " AS running_us",
		fmt.Sprintf(s.product, s.fieldAt(4), factor) + " AS vcpu_milli_us",
		fmt.Sprintf(s.product, s.fieldAt(5), factor) + " AS memory_mib_us",
		s.object(7, "1") + " AS meters",
		s.object(6, factor) + " AS sizes_us",
		"commit_number",
	}, ",\n\t")
}

// object is the JSON of the named amounts in one field of a stored line.
func (s *lineSQL) object(index int, factor string) string {
	member := fmt.Sprintf(s.word, "member.key") + " || ':' || " + fmt.Sprintf(s.product, "member.value", factor)
	return "(SELECT '{' || coalesce(" + fmt.Sprintf(s.joined, member) + ", '') || '}' FROM " + fmt.Sprintf(s.members, index) + ")"
}

package schema

import (
	"fmt"
	"strings"
)

// The views of the rows that are stored as JSON.
const (
	billsView = `
CREATE {replace} VIEW bills AS SELECT
	window_start, CAST(sheets.sheet AS BIGINT) * 65536 + {index} + 1 AS line, window_end, name AS tenant, CAST({field 1 of line} AS BIGINT) AS events,
	CAST({field 2 of line} AS {number}) AS running_us, CAST({field 3 of line} AS {number}) AS vcpu_milli_us,
	CAST({field 4 of line} AS {number}) AS memory_mib_us, {field 5 of line} AS meters, commit_number, coalesce({field 6 of line}, '{}') AS sizes_us
	FROM sheets, {lines}, tenants WHERE {same sheet} AND name = {field 0 of line}`
	adjustmentsView = `
CREATE {replace} VIEW adjustments AS SELECT
	window_start, for_window_start, {field 0 of line} AS tenant,
	CAST({field 2 of line} AS {number}) AS running_us, CAST({field 3 of line} AS {number}) AS vcpu_milli_us,
	CAST({field 4 of line} AS {number}) AS memory_mib_us, {field 5 of line} AS meters, commit_number, coalesce({field 6 of line}, '{}') AS sizes_us
	FROM adjustment_sheets, {lines}`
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
func (d *Dialect) linesSchema() string {
	bills, adjustments := d.lineViews()
	return linesTable + d.types.Replace("; CREATE "+bills+"; CREATE "+adjustments)
}

// lineViews returns the views of the lines that are stored as JSON, from the word VIEW on.
func (d *Dialect) lineViews() (bills, adjustments string) {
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
	FROM line_batches JOIN line_pieces USING (window_start, batch), ` + s.pieces + ` WHERE sheet = ` + fmt.Sprint(NoSheet) + `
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

// PagedSheet is an expression for column sheet of table bill_pages, given a row `s` of one of the two tables of sheets.
func PagedSheet(table string) string {
	if table == "adjustment_sheets" {
		return "-1 - s.sheet"
	}
	return "s.sheet"
}

// pagedViews is the statements that have the four views show the pages too.
func (d *Dialect) pagedViews() string {
	const (
		// Each OFFSET has a value worked out once, and not at each use. The first also has the pages looked up for each sheet:
		// in a plain join the planner would expect almost no rows, and so read all sheets for one tenant, or all tenants for each page.
		records = `LATERAL (
		SELECT %s AS data, CAST(CAST('x' || encode(substring(data FROM 2 FOR 4), 'hex') AS BIT(32)) AS INTEGER) AS size
		FROM bill_pages AS p WHERE p.window_start = s.window_start AND p.sheet = %s AND %s
		AND batch = (SELECT batch FROM line_batches AS b WHERE b.window_start = s.window_start AND b.commit_number = s.commit_number) OFFSET 0) AS fetched,
	LATERAL (SELECT CAST(convert_from(substring(fetched.data FROM 6 FOR size), 'UTF8') AS jsonb) AS words,
		encode(substring(fetched.data FROM 6 + size FOR length(fetched.data) - size - 9), 'hex') AS digits OFFSET 0) AS opened,
	LATERAL (SELECT words -> 1 AS sets, words -> 2 AS names, words ->> 3 AS unit OFFSET 0) AS lists,
	ROWS FROM (jsonb_array_elements_text(words -> 0), unnest(string_to_array(replace(rtrim(digits, 'f'), 'd', '-'), 'c')))
		WITH ORDINALITY AS entry (tenant, records, place),
	LATERAL (SELECT string_to_array(%s, 'a') AS f OFFSET 0) AS record WHERE s.lines = ''`
		factor = "CAST(CASE f[1] WHEN '0' THEN unit ELSE f[1] END AS NUMERIC)"
		sums   = "CAST(f[2] AS NUMERIC) * " + factor + ", CAST(f[3] AS NUMERIC) * " + factor + ", CAST(f[4] AS NUMERIC) * " + factor
		// Each field is read beside the next. A subscript would walk the array from its start each time.
		named = `(SELECT '{' || coalesce(string_agg(CAST(names -> (CAST(word AS INTEGER) / 2) AS TEXT) || ':' || %[1]s, ','), '') || '}'
		FROM unnest(f[%[2]d:], f[%[2]d + 1:]) WITH ORDINALITY AS pair (word, amount, i) WHERE CASE i %% 2 WHEN 1 THEN CAST(word AS INTEGER) %% 2 = %[3]d END)`
		rowAmounts, lineAmounts = 8, 6 // where the pairs begin
		ofTenant                = "tenants.sheet = s.sheet AND name = tenant"
	)
	meters := func(first int) string { return fmt.Sprintf(named, "amount", first, 1) }
	sizes := func(first int) string { return fmt.Sprintf(named, "CAST(amount AS NUMERIC) * "+factor, first, 0) }
	pageRows := func(table string) string {
		return fmt.Sprintf(records, WholePage(), PagedSheet(table), "page = 0", "records")
	}
	rows := func(table string) string { return table + " AS s, " + pageRows(table) }
	lines := func(table string) string {
		return table + " AS s, " + fmt.Sprintf(records, WholePage(), PagedSheet(table), "page > 0", "unnest(string_to_array(records, 'b'))")
	}
	// The two forms meet within each sheet. If the whole view were a union, a join or a LIMIT could use no index, and would decode every sheet.
	anyRows := func(table string) string {
		return table + ` AS s, LATERAL (
	SELECT ordinality AS place, {field 0 of line} AS tenant, CAST({field 1 of line} AS BIGINT) AS events,
		CAST({field 2 of line} AS NUMERIC) AS running_us, CAST({field 3 of line} AS NUMERIC) AS vcpu_milli_us,
		CAST({field 4 of line} AS NUMERIC) AS memory_mib_us, {field 5 of line} AS meters, coalesce({field 6 of line}, '{}') AS sizes_us FROM {lines}
	UNION ALL SELECT place, tenant, CAST(f[5] AS BIGINT), ` + sums + ", " + meters(rowAmounts) + ", " + sizes(rowAmounts) + " FROM " + pageRows(table) + ") AS shown"
	}
	const amounts = "running_us, vcpu_milli_us, memory_mib_us, meters, commit_number, sizes_us"
	line := "sets ->> CAST(f[5] AS INTEGER), " + sums + ", " + meters(lineAmounts) + ", " + sizes(lineAmounts) + ", commit_number"
	wholeRow := "'{}', " + sums + ", " + meters(rowAmounts) + ", " + sizes(rowAmounts) + ", commit_number"
	const hasNoLines = " AND f[6] = '0'"
	billLines, adjustmentLines := d.lineViews()
	return d.types.Replace(`
CREATE OR REPLACE VIEW bills AS SELECT window_start, CAST(s.sheet AS BIGINT) * 65536 + place AS line, window_end, name AS tenant, events, ` + amounts + `
	FROM tenants, ` + anyRows("sheets") + " WHERE " + ofTenant + `;
CREATE OR REPLACE VIEW adjustments AS SELECT window_start, for_window_start, tenant, ` + amounts + " FROM " + anyRows("adjustment_sheets") + `;
CREATE OR REPLACE ` + billLines + `
UNION ALL SELECT window_start, window_end, name, ` + line + " FROM tenants, " + lines("sheets") + " AND " + ofTenant + `
UNION ALL SELECT window_start, window_end, name, ` + wholeRow + " FROM tenants, " + rows("sheets") + " AND " + ofTenant + hasNoLines + `;
CREATE OR REPLACE ` + adjustmentLines + `
UNION ALL SELECT window_start, for_window_start, tenant, ` + line + " FROM " + lines("adjustment_sheets") + `
UNION ALL SELECT window_start, for_window_start, tenant, ` + wholeRow + " FROM " + rows("adjustment_sheets") + hasNoLines)
}

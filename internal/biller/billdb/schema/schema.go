// Package schema has the SQL that makes a billing database's tables and views, and that takes each format to the next.
// Package billdb runs it, and says what the tables mean. Times are microseconds since 1970.
package schema

import (
	"fmt"
	"strings"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/sqlitefile"
)

// Dialect is what differs between the two databases.
type Dialect struct {
	// Lock, if set, makes billers that start together create or upgrade the tables in turn.
	Lock string

	types     *strings.Replacer
	tune      string
	setAside  string // renames the sheets of format 2, and makes way for a new bills view unless {replace} does
	dropViews string // makes way for new views of rows, unless {replace} does
	ownSince3 string // what format 4 adds in this database alone
	ownSince4 string // likewise for format 5
	hasPages  bool   // from format 7 on
	lineSQL   lineSQL
}

// The two dialects.
var (
	SQLite = &Dialect{
		types: strings.NewReplacer("{number}", "TEXT", "{bytes}", "BLOB",
			"{lines}", "json_each(lines)", "{index}", "key", "{replace}", "", "{by name}", "UNIQUE INDEX tenants_by_name ON tenants",
			// Without the hint and the plus, which rules out an index, a query of all tenants reads each sheet once for every tenant on it.
			"{same sheet}", "likelihood(+tenants.sheet = sheets.sheet, 0.01)",
			"{field ", "json_extract(value, '$[", " of line}", "]')"), // ->> would keep clients before 3.38 from the whole file
		// Otherwise a rename checks every view, and a user's own on bills is broken for the moment.
		setAside:  "DROP VIEW bills; PRAGMA legacy_alter_table = on; ALTER TABLE sheets RENAME TO released_sheets; PRAGMA legacy_alter_table = off;",
		dropViews: "DROP VIEW bills; DROP VIEW adjustments;",
		ownSince3: sqlitefile.TraceTable + "; DROP VIEW bills;" + billsView,
		lineSQL:   sqliteLines,
	}
	Postgres = &Dialect{
		Lock: "SELECT pg_advisory_xact_lock(hashtext('plimsoll schema'))",
		types: strings.NewReplacer("{number}", "NUMERIC", "{bytes}", "BYTEA",
			"{lines}", "json_array_elements(CAST(nullif(lines, '') AS json)) WITH ORDINALITY", "{index}", "ordinality - 1",
			"{same sheet}", "tenants.sheet = sheets.sheet",
			"{replace}", "OR REPLACE", "{by name}", "INDEX tenants_by_name ON tenants USING hash", // a B-tree refuses long names
			"{field ", "value ->> ", " of line}", ""),
		// Compressing these would take most of the time that they take to write.
		tune: `; ALTER TABLE sheets ALTER lines SET STORAGE EXTERNAL;
			ALTER TABLE pages ALTER data SET STORAGE EXTERNAL; ALTER TABLE drafts ALTER lines SET STORAGE EXTERNAL`,
		setAside:  "ALTER TABLE sheets RENAME TO released_sheets;",
		ownSince3: "; ALTER TABLE closed_tenants REPLICA IDENTITY FULL", // to publish it with no key: a B-tree refuses long names
		ownSince4: rosterTable,
		hasPages:  true,
		lineSQL:   postgresLines,
	}
)

// Expand replaces the words in braces, such as {lines} and {field 0 of line} for the JSON of a sheet.
func (d *Dialect) Expand(sql string) string { return d.types.Replace(sql) }

// Create makes the tables of the present format, which has a number. A name that is already taken is an error: that table is someone else's.
func (d *Dialect) Create(format int) string {
	tables := strings.ReplaceAll(lastingTables+newColumns+newTables, "{replace}", "")
	return d.Expand(tables) + d.tune + d.since3() + "; " + d.since4() + "; " + Since5() + "; " + d.Since6() + "; " + d.Since7() +
		fmt.Sprintf("; INSERT INTO biller (id, version, pin, closed_through) VALUES (1, %d, '', 0)", format)
}

// BeginSince2 makes the tables of format 3. Those of format 2 stay for their content to be moved, and its sheets become released_sheets.
func (d *Dialect) BeginSince2() string { return d.setAside + d.Expand(newColumns+newTables) + d.tune }

// EndSince2 drops the tables of format 2, given how many cells the database bills.
func EndSince2(cells int) string {
	finish := `UPDATE biller SET first_window = coalesce((SELECT min(window_start) FROM windows), 0), tenants = (SELECT count(*) FROM tenants), commit_number = closed_through + 1;
		DROP TABLE released_sheets; DROP TABLE provisional; DROP TABLE shards; DROP TABLE archive`
	if cells == 1 { // the sum of the manifests is then that cell's
		finish += `; UPDATE windows SET cells = '[{"events":' || events || ',"moved":' || moved || ',"digest":"' || digest || '"}]'`
	}
	return finish
}

// Since3 turns format 3 into format 4. Release 0.2 gave commit number 0 to the rows that it upgraded, and no follower
// asks for that, so they get another.
func (d *Dialect) Since3(commitNumber int) string {
	return fmt.Sprint("UPDATE biller SET version = 4, writer = ''; UPDATE sheets SET commit_number = ", commitNumber, " WHERE commit_number = 0", d.since3())
}

func (d *Dialect) since3() string {
	return guardColumn + followColumns + d.Expand(earlierTables+runHostsTable+d.ownSince3)
}

// Since4 is what format 5 adds and changes.
func (d *Dialect) Since4() string {
	return d.dropViews + d.Expand(billsView+";"+adjustmentsView+";") + d.since4()
}

func (d *Dialect) since4() string {
	return levelsTable + recoveriesTable + dropsColumn + fingerprintColumns + d.ownSince4 + d.linesSchema()
}

// Since5 is what format 6 adds.
func Since5() string { return partLossesTable + "; " + droppedLeasesIndex + "; " + rowCountsTable() }

// Since6 is what format 7 adds and changes.
func (d *Dialect) Since6() string {
	both := d.Expand(tailsTable + "; " + lostHostsTable + "; " + droppedHostsTable +
		"; INSERT INTO row_counts (name) VALUES ('tails'), ('lost_hosts'), ('dropped_hosts'); " + streamsTable + cutoffColumns)
	if !d.hasPages {
		return both
	}
	return both + "; " + pagesTable
}

// Since7 is what format 8 adds and changes.
func (d *Dialect) Since7() string {
	statements := []string{
		passingColumn,
		subtotalsTable,
		adjustedColumns,
	}
	if d.hasPages {
		statements = append(statements, passingTable(), d.pagedViews())
	}
	return d.Expand(strings.Join(statements, "; "))
}

// Package billdb keeps closed windows, their rows and the biller's state in SQLite or PostgreSQL.
// A window commits in one transaction, which succeeds only if it starts where the last one ended.
// The state is written apart from that, as pages, and a checkpoint says which of those count.
package billdb

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/sqlitefile"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// The formats of the database. Each is named for what it was the first to have.
const (
	followVersion     = 4 // release 0.3
	levelsVersion     = 5 // release 0.4; also lines, steps with boots and sets, and edition 2 of the rules
	transcriptVersion = 6 // release 0.5; also the losses of parts, and counts of rows
	witnessedVersion  = 7 // what the cells witness of the database
	schemaVersion     = witnessedVersion
)

// Times are microseconds since 1970. See package billtext for the lines.
const (
	// lastingTables are as in format 2, and newColumns what they have gained since.
	lastingTables = `
CREATE TABLE biller (
	id INTEGER PRIMARY KEY CHECK (id = 1), version INTEGER NOT NULL,
	pin TEXT NOT NULL, closed_through BIGINT NOT NULL);
CREATE TABLE resumes (since BIGINT PRIMARY KEY, cursors TEXT NOT NULL);
CREATE TABLE windows (
	window_start BIGINT PRIMARY KEY, window_end BIGINT NOT NULL, events BIGINT NOT NULL, moved BIGINT NOT NULL,
	digest TEXT NOT NULL, losses TEXT NOT NULL, closed_at BIGINT NOT NULL);`
	newColumns = `
ALTER TABLE biller ADD first_window BIGINT NOT NULL DEFAULT 0;
ALTER TABLE biller ADD tenants BIGINT NOT NULL DEFAULT 0;
ALTER TABLE biller ADD commit_number BIGINT NOT NULL DEFAULT 0;
ALTER TABLE biller ADD writer TEXT NOT NULL DEFAULT '';
ALTER TABLE windows ADD lapsed BIGINT NOT NULL DEFAULT 0;
ALTER TABLE windows ADD ignored BIGINT NOT NULL DEFAULT 0;
ALTER TABLE windows ADD unsized BIGINT NOT NULL DEFAULT 0;
ALTER TABLE windows ADD unresolved BIGINT NOT NULL DEFAULT 0;
ALTER TABLE windows ADD adjustments BIGINT NOT NULL DEFAULT 0;
ALTER TABLE windows ADD cells TEXT NOT NULL DEFAULT '';`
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
	newTables = `
CREATE TABLE tenants (number BIGINT PRIMARY KEY, sheet INTEGER NOT NULL, name TEXT NOT NULL);
CREATE {by name} (name);
CREATE TABLE sheets (
	window_start BIGINT NOT NULL, sheet INTEGER NOT NULL, commit_number BIGINT NOT NULL, window_end BIGINT NOT NULL, lines TEXT NOT NULL,
	PRIMARY KEY (window_start, sheet, commit_number));
CREATE INDEX sheets_by_sheet ON sheets (sheet, window_start);` + billsView + `;
CREATE TABLE adjustment_sheets (
	window_start BIGINT NOT NULL, for_window_start BIGINT NOT NULL, sheet INTEGER NOT NULL, commit_number BIGINT NOT NULL, lines TEXT NOT NULL,
	PRIMARY KEY (window_start, for_window_start, sheet, commit_number));` + adjustmentsView + `;
CREATE TABLE unresolved (
	window_start BIGINT NOT NULL, number BIGINT NOT NULL, for_window_start BIGINT NOT NULL, reason TEXT NOT NULL,
	tenant TEXT NOT NULL, sandbox TEXT NOT NULL, cell TEXT NOT NULL, detail TEXT NOT NULL, PRIMARY KEY (window_start, number));
CREATE INDEX resealed ON unresolved (for_window_start) WHERE reason = 'resealed';
CREATE TABLE names (
	slot INTEGER NOT NULL, window_start BIGINT NOT NULL, window_end BIGINT NOT NULL, names {bytes} NOT NULL, PRIMARY KEY (slot, window_start));
CREATE TABLE checkpoints (as_of BIGINT PRIMARY KEY, state TEXT NOT NULL);
CREATE TABLE pages (file BIGINT NOT NULL, last BIGINT NOT NULL, data {bytes} NOT NULL, PRIMARY KEY (file, last));
CREATE TABLE drafts (window_start BIGINT PRIMARY KEY, window_end BIGINT NOT NULL, lines {bytes} NOT NULL)` + earlyTables
)

// dialect is what differs between the two databases.
type dialect struct {
	types        *strings.Replacer
	lockSchema   string // makes billers that start together create the tables in turn
	tuneSchema   string
	hasSchema    string
	numbersIn    string // a query for the numbers in a parameter that is a JSON array
	setAside     string // renames the sheets of format 2, and makes way for a new bills view unless {replace} does
	ownSince3    string // what format 4 adds in this database alone
	ownSince4    string // likewise for format 5
	beginRead    string // only a biller runs it
	beginWrite   string
	breakLock    string // ends the session of a biller that has stopped in the middle of a statement
	insertInto   string
	numbered     bool // whether parameters are $1, $2, … rather than ?
	rowsPerQuery int
	dropViews    string // makes way for new views of rows, unless {replace} does
	lineSQL      lineSQL
}

var (
	sqlite = &dialect{
		types: strings.NewReplacer("{number}", "TEXT", "{bytes}", "BLOB",
			"{lines}", "json_each(lines)", "{index}", "key", "{replace}", "", "{by name}", "UNIQUE INDEX tenants_by_name ON tenants",
			// Without the hint and the plus, which rules out an index, a query of all tenants reads each sheet once for every tenant on it.
			"{same sheet}", "likelihood(+tenants.sheet = sheets.sheet, 0.01)",
			"{field ", "json_extract(value, '$[", " of line}", "]')"), // ->> would keep clients before 3.38 from the whole file
		hasSchema: "SELECT count(*) > 0 FROM sqlite_schema WHERE name = 'biller'",
		numbersIn: "SELECT value FROM json_each(%s)",
		// Otherwise a rename checks every view, and a user's own on bills is broken for the moment.
		setAside:     "DROP VIEW bills; PRAGMA legacy_alter_table = on; ALTER TABLE sheets RENAME TO released_sheets; PRAGMA legacy_alter_table = off;",
		beginWrite:   "PRAGMA wal_autocheckpoint = 1000", // the default; see bulk.go
		insertInto:   "INSERT OR FAIL INTO ",             // needs no journal for each statement; a failure ends the transaction anyway
		rowsPerQuery: 32,
		dropViews:    "DROP VIEW bills; DROP VIEW adjustments;",
		lineSQL:      sqliteLines,
		ownSince3:    sqlitefile.TraceTable + "; DROP VIEW bills;" + billsView,
	}
	postgres = &dialect{
		types: strings.NewReplacer("{number}", "NUMERIC", "{bytes}", "BYTEA",
			"{lines}", "json_array_elements(CAST(nullif(lines, '') AS json)) WITH ORDINALITY", "{index}", "ordinality - 1",
			"{same sheet}", "tenants.sheet = sheets.sheet",
			"{replace}", "OR REPLACE", "{by name}", "INDEX tenants_by_name ON tenants USING hash", // a B-tree refuses long names
			"{field ", "value ->> ", " of line}", ""),
		lockSchema: "SELECT pg_advisory_xact_lock(hashtext('plimsoll schema'))",
		// Compressing these would take most of the time that they take to write.
		tuneSchema: `; ALTER TABLE sheets ALTER lines SET STORAGE EXTERNAL;
			ALTER TABLE pages ALTER data SET STORAGE EXTERNAL; ALTER TABLE drafts ALTER lines SET STORAGE EXTERNAL`,
		numbersIn: "SELECT CAST(value AS BIGINT) AS value FROM json_array_elements_text(CAST(CAST(%s AS TEXT) AS json))",
		hasSchema: `SELECT count(*) > 0 FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
			WHERE nspname = current_schema() AND relname = 'biller'`,
		beginRead: endIfFrozen,
		// A server that is set to acknowledge commits early must not lose a closed window.
		beginWrite: endIfFrozen + `,
			set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'), true)`,
		// None of the server's timeouts covers a statement that has been sent in part.
		breakLock: `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
			WHERE datname = current_database() AND wait_event = 'ClientRead' AND query_start < now() - make_interval(secs => $1)
			AND pid IN (` + writingSessions + `)
			AND state = 'active'`,
		setAside:     "ALTER TABLE sheets RENAME TO released_sheets;",
		ownSince3:    "; ALTER TABLE closed_tenants REPLICA IDENTITY FULL", // to publish it with no key: a B-tree refuses long names
		ownSince4:    rosterTable,
		insertInto:   "INSERT INTO ",
		numbered:     true,
		rowsPerQuery: 4096,
		lineSQL:      postgresLines,
	}
)

// endIfFrozen has PostgreSQL end the transaction of a biller that freezes inside it. A write would keep its locks from a standby.
// A read would keep them from an upgrade, and keep every row that is deleted meanwhile from being vacuumed.
const endIfFrozen = "SELECT set_config('idle_in_transaction_session_timeout', '30s', true)"

// since6 is what format 7 adds.
func (db *DB) since6() string {
	own := ""
	if db.dialect == postgres {
		own = "; " + pagesTable + ";" + pagedViews()
	}
	return db.types.Replace("; "+tailsTable+"; "+lostHostsTable+"; "+droppedHostsTable+
		"; INSERT INTO row_counts (name) VALUES ('tails'), ('lost_hosts'), ('dropped_hosts'); "+streamsTable+cutoffColumns) + own
}

// createSchema makes the tables. A name that is already taken is an error: that table is someone else's.
func (db *DB) createSchema(ctx context.Context, tx *transaction) error {
	tables := strings.ReplaceAll(lastingTables+newColumns+newTables, "{replace}", "")
	_, err := tx.ExecContext(ctx, db.types.Replace(tables)+db.tuneSchema+db.since3()+"; "+levelsTable+recoveriesTable+dropsColumn+fingerprintColumns+db.ownSince4+db.linesSchema()+"; "+since5()+db.since6()+
		fmt.Sprintf("; INSERT INTO biller (id, version, pin, closed_through) VALUES (1, %d, '', 0)", schemaVersion))
	return err
}

// checkVersion refuses tables that this release cannot use. A writer upgrades those of earlier formats, and
// a reader takes them as they are.
func (db *DB) checkVersion(ctx context.Context, writer bool) error {
	version, err := readVersion(ctx, db.sql)
	switch {
	case err != nil:
		return err
	case version < releasedVersion || version > schemaVersion:
		return unknownVersion(version)
	case !writer:
		db.released = version == releasedVersion
		if version < schemaVersion {
			db.earlier = version
		}
	case version < schemaVersion:
		if err := db.transact(ctx, nil, func(tx *transaction) error { return db.migrate(ctx, tx) }); err != nil {
			return fmt.Errorf("upgrading it from format version %d, which it still has: %w", version, err)
		}
	}
	return nil
}

// format returns the one that the database had when it was opened, after any upgrade.
func (db *DB) format() int { return cmp.Or(db.earlier, schemaVersion) }

// precedes reports whether a reader found a format before some version.
func (db *DB) precedes(version int) bool { return db.earlier != 0 && db.earlier < version }

// unknownVersion is the error for a format that this release cannot use. Trying again does not help.
type unknownVersion int

func (v unknownVersion) Error() string {
	return fmt.Sprintf("it has format version %d, and this release reads versions %d to %d", int(v), releasedVersion, schemaVersion)
}

func (unknownVersion) Unwrap() error { return billing.ErrBadState }

func readVersion(ctx context.Context, q querier) (version int, err error) {
	if err := q.QueryRowContext(ctx, "SELECT version FROM biller").Scan(&version); err != nil {
		return 0, fmt.Errorf("reading the format version from its table `biller`: %w", err)
	}
	return version, nil
}

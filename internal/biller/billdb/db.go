// Package billdb keeps closed windows, their usage rows and the biller's resume state in SQLite
// or PostgreSQL. Everything about a close commits in one transaction, which succeeds only if it
// starts where the last one ended.
package billdb

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
)

const schemaVersion = 2

// The tables. Times are microseconds since 1970. See sheets.go for the lines.
const schema = `
CREATE TABLE biller (
	id INTEGER PRIMARY KEY CHECK (id = 1), version INTEGER NOT NULL,
	pin TEXT NOT NULL, closed_through BIGINT NOT NULL);
CREATE TABLE resumes (since BIGINT PRIMARY KEY, cursors TEXT NOT NULL);
CREATE TABLE windows (
	window_start BIGINT PRIMARY KEY, window_end BIGINT NOT NULL, events BIGINT NOT NULL, moved BIGINT NOT NULL,
	digest TEXT NOT NULL, losses TEXT NOT NULL, closed_at BIGINT NOT NULL);
CREATE TABLE sheets (
	window_start BIGINT NOT NULL, first_line INTEGER NOT NULL, window_end BIGINT NOT NULL, lines TEXT NOT NULL,
	PRIMARY KEY (window_start, first_line));
CREATE VIEW bills AS SELECT
	window_start, first_line + {index} AS line, window_end, {field 0 of line} AS tenant, CAST({field 1 of line} AS BIGINT) AS events,
	CAST({field 2 of line} AS {number}) AS running_us, CAST({field 3 of line} AS {number}) AS vcpu_milli_us,
	CAST({field 4 of line} AS {number}) AS memory_mib_us, {field 5 of line} AS meters FROM sheets, {lines};
CREATE TABLE shards (shard INTEGER PRIMARY KEY, state {bytes} NOT NULL);
CREATE TABLE archive (node BIGINT NOT NULL, number INTEGER NOT NULL, parcel {bytes} NOT NULL, PRIMARY KEY (node, number));
CREATE TABLE provisional (
	window_start BIGINT NOT NULL, first_line INTEGER NOT NULL, window_end BIGINT NOT NULL, lines TEXT NOT NULL,
	PRIMARY KEY (window_start, first_line))`

// dialect is what differs between the two databases.
type dialect struct {
	types        *strings.Replacer
	lockSchema   string // makes billers that start together create the tables in turn
	tuneSchema   string
	hasSchema    string
	beginWrite   string
	insertInto   string
	numbered     bool // whether parameters are $1, $2, … rather than ?
	rowsPerQuery int
}

var (
	sqlite = &dialect{
		types: strings.NewReplacer("{number}", "TEXT", "{bytes}", "BLOB",
			"{lines}", "json_each(lines)", "{index}", "key",
			"{field ", "json_extract(value, '$[", " of line}", "]')"), // ->> would keep clients before 3.38 from the whole file
		hasSchema:    "SELECT count(*) > 0 FROM sqlite_schema WHERE name = 'biller'",
		insertInto:   "INSERT OR FAIL INTO ", // needs no journal for each statement; a failure ends the transaction anyway
		rowsPerQuery: 32,
	}
	postgres = &dialect{
		types: strings.NewReplacer("{number}", "NUMERIC", "{bytes}", "BYTEA",
			"{lines}", "json_array_elements(CAST(lines AS json)) WITH ORDINALITY", "{index}", "ordinality - 1",
			"{field ", "value ->> ", " of line}", ""),
		lockSchema: "SELECT pg_advisory_xact_lock(hashtext('plimsoll schema'))",
		// Compressing these would take most of a commit's time.
		tuneSchema: `; ALTER TABLE sheets ALTER lines SET STORAGE EXTERNAL; ALTER TABLE provisional ALTER lines SET STORAGE EXTERNAL;
			ALTER TABLE shards ALTER state SET STORAGE EXTERNAL; ALTER TABLE archive ALTER parcel SET STORAGE EXTERNAL`,
		hasSchema: `SELECT count(*) > 0 FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
			WHERE nspname = current_schema() AND relname = 'biller'`,
		// A biller that freezes inside a transaction must not keep its locks from a standby, and a
		// server that is set to acknowledge commits early must not lose a closed window.
		beginWrite: `SELECT set_config('idle_in_transaction_session_timeout', '30s', true),
			set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'), true)`,
		insertInto:   "INSERT INTO ",
		numbered:     true,
		rowsPerQuery: 512,
	}
)

// createSchema makes the tables. A name that is already taken is an error: that table is someone else's.
func (db *DB) createSchema(ctx context.Context, tx *sql.Tx) error {
	_, err := tx.ExecContext(ctx, db.types.Replace(schema)+db.tuneSchema+
		fmt.Sprintf("; INSERT INTO biller VALUES (1, %d, '', 0)", schemaVersion))
	return err
}

// checkVersion refuses tables that this release cannot use.
func (db *DB) checkVersion(ctx context.Context) error {
	var version int
	if err := db.sql.QueryRowContext(ctx, "SELECT version FROM biller").Scan(&version); err != nil {
		return fmt.Errorf("reading the format version from its table `biller`: %w", err)
	}
	if version != schemaVersion {
		return fmt.Errorf("it has format version %d, and this release reads version %d", version, schemaVersion)
	}
	return nil
}

// Cell identifies a cell.
type Cell struct {
	ID   uint64 `json:"id,string"`
	Name string `json:"name"`
}

// Pin is what a database bills. It is fixed by the first biller.
type Pin struct {
	Cells         []Cell `json:"cells"` // by ID
	WindowSeconds int64  `json:"window_seconds"`
	// Reader is the name under which the billers of this database register with the cells.
	Reader string `json:"reader"`
}

// Pin records want if the database is new, and otherwise checks that it bills the same cells and
// window. It returns the pin in force.
func (db *DB) Pin(ctx context.Context, want Pin) (have Pin, err error) {
	text, err := json.Marshal(want)
	if err != nil {
		return have, err
	}
	if _, err = db.sql.ExecContext(ctx, "UPDATE biller SET pin = $1 WHERE pin = ''", string(text)); err != nil {
		return have, err
	}
	if err = db.sql.QueryRowContext(ctx, "SELECT pin FROM biller").Scan(asJSON{&have}); err != nil {
		return have, err
	}
	for _, c := range have.Cells {
		if !slices.Contains(want.Cells, c) {
			return have, fmt.Errorf("the database bills cell %q (id %d), which no --store names", c.Name, c.ID)
		}
	}
	for _, c := range want.Cells {
		if !slices.Contains(have.Cells, c) {
			return have, fmt.Errorf("the database does not bill cell %q (id %d); its cells are fixed, so use another --db", c.Name, c.ID)
		}
	}
	if have.WindowSeconds != want.WindowSeconds {
		return have, fmt.Errorf("the database has windows of %ds, and the cells of %ds", have.WindowSeconds, want.WindowSeconds)
	}
	return have, nil
}

// ClosedThrough returns the end of the last window that was closed or left out, or Unset.
func (db *DB) ClosedThrough(ctx context.Context) (t event.Time, err error) {
	err = db.sql.QueryRowContext(ctx, "SELECT closed_through FROM biller").Scan(&t)
	return t, err
}

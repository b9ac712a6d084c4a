// Package billdb keeps closed windows, their rows and the biller's state in SQLite or PostgreSQL.
// A window commits in one transaction, which succeeds only if it starts where the last one ended.
// The state is written apart from that, as pages, and a checkpoint says which of those count.
package billdb

import (
	"cmp"
	"context"
	"fmt"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/schema"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// The formats of the database. Each is named for what it was the first to have.
const (
	followVersion     = 4 // release 0.3
	levelsVersion     = 5 // release 0.4; also lines, steps with boots and sets, and edition 2 of the rules
	transcriptVersion = 6 // release 0.5; also the losses of parts, and counts of rows
	witnessedVersion  = 7 // release 0.6; what the cells witness of the database
	abridgedVersion   = 8 // release 0.7; transcripts of abridged batches, and tables passing_pages and subtotals
	schemaVersion     = abridgedVersion
)

// dialect is what differs between the two databases.
type dialect struct {
	schema       *schema.Dialect
	hasSchema    string
	numbersIn    string // a query for the numbers in a parameter that is a JSON array
	beginRead    string // only a biller runs it
	beginWrite   string
	insertInto   string
	numbered     bool // whether parameters are $1, $2, … rather than ?
	rowsPerQuery int
}

var (
	sqlite = &dialect{
		schema:       schema.SQLite,
		hasSchema:    "SELECT count(*) > 0 FROM sqlite_schema WHERE name = 'biller'",
		numbersIn:    "SELECT value FROM json_each(%s)",
		beginWrite:   "PRAGMA wal_autocheckpoint = 1000", // the default; see bulk.go
		insertInto:   "INSERT OR FAIL INTO ",             // needs no journal for each statement; a failure ends the transaction anyway
		rowsPerQuery: 32,
	}
	postgres = &dialect{
		schema:    schema.Postgres,
		numbersIn: "SELECT CAST(value AS BIGINT) AS value FROM json_array_elements_text(CAST(CAST(%s AS TEXT) AS json))",
		hasSchema: `SELECT count(*) > 0 FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
			WHERE nspname = current_schema() AND relname = 'biller'`,
		// The cast fails on a standby, which may lag. A pooler can put one behind a connection that began at the primary.
		beginRead: endIfFrozen + ", CAST(CASE WHEN pg_is_in_recovery() THEN 'the server is a standby' ELSE '0' END AS INTEGER)",
		// A server that is set to acknowledge commits early must not lose a closed window.
		beginWrite: endIfFrozen + `,
			set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'), true)`,
		insertInto:   "INSERT INTO ",
		numbered:     true,
		rowsPerQuery: 4096,
	}
)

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

// Package billdb keeps closed windows, their usage rows and the biller's resume state in SQLite
// or PostgreSQL. Everything about a close commits in one transaction, which succeeds only if it
// starts where the last one ended.
package billdb

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib" // the "pgx" driver
	_ "modernc.org/sqlite"             // the "sqlite" driver

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const schemaVersion = 2

// The tables. Times are microseconds since 1970. See sheets.go for the lines.
const schema = `
CREATE TABLE IF NOT EXISTS biller (
	id INTEGER PRIMARY KEY CHECK (id = 1), version INTEGER NOT NULL,
	pin TEXT NOT NULL, closed_through BIGINT NOT NULL);
CREATE TABLE IF NOT EXISTS resumes (since BIGINT PRIMARY KEY, cursors TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS windows (
	window_start BIGINT PRIMARY KEY, window_end BIGINT NOT NULL, events BIGINT NOT NULL, moved BIGINT NOT NULL,
	digest TEXT NOT NULL, losses TEXT NOT NULL, closed_at BIGINT NOT NULL);
CREATE TABLE IF NOT EXISTS sheets (
	window_start BIGINT NOT NULL, first_line INTEGER NOT NULL, window_end BIGINT NOT NULL, lines TEXT NOT NULL,
	PRIMARY KEY (window_start, first_line));
CREATE {view} bills AS SELECT
	window_start, first_line + {index} AS line, window_end, {field 0 of line} AS tenant, CAST({field 1 of line} AS BIGINT) AS events,
	CAST({field 2 of line} AS {number}) AS running_us, CAST({field 3 of line} AS {number}) AS vcpu_milli_us,
	CAST({field 4 of line} AS {number}) AS memory_mib_us, {field 5 of line} AS meters FROM sheets, {lines};
CREATE TABLE IF NOT EXISTS shards (shard INTEGER PRIMARY KEY, state {bytes} NOT NULL);
CREATE TABLE IF NOT EXISTS archive (node BIGINT NOT NULL, number INTEGER NOT NULL, parcel {bytes} NOT NULL, PRIMARY KEY (node, number));
CREATE TABLE IF NOT EXISTS provisional (
	window_start BIGINT NOT NULL, first_line INTEGER NOT NULL, window_end BIGINT NOT NULL, lines TEXT NOT NULL,
	PRIMARY KEY (window_start, first_line))`

// dialect is what differs between the two databases.
type dialect struct {
	driver       string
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
		driver: "sqlite",
		types: strings.NewReplacer("{number}", "TEXT", "{bytes}", "BLOB", "{view}", "VIEW IF NOT EXISTS",
			"{lines}", "json_each(lines)", "{index}", "key",
			"{field ", "json_extract(value, '$[", " of line}", "]')"), // ->> would keep clients before 3.38 from the whole file
		hasSchema:    "SELECT count(*) > 0 FROM sqlite_schema WHERE name = 'biller'",
		insertInto:   "INSERT OR FAIL INTO ", // needs no journal for each statement; a failure ends the transaction anyway
		rowsPerQuery: 32,
	}
	postgres = &dialect{
		driver: "pgx",
		types: strings.NewReplacer("{number}", "NUMERIC", "{bytes}", "BYTEA", "{view}", "OR REPLACE VIEW",
			"{lines}", "json_array_elements(CAST(lines AS json)) WITH ORDINALITY", "{index}", "ordinality - 1",
			"{field ", "value ->> ", " of line}", ""),
		lockSchema: "SELECT pg_advisory_xact_lock(hashtext('plimsoll schema'));",
		// Compressing these would take most of a commit's time.
		tuneSchema: `; ALTER TABLE sheets ALTER lines SET STORAGE EXTERNAL; ALTER TABLE provisional ALTER lines SET STORAGE EXTERNAL;
			ALTER TABLE shards ALTER state SET STORAGE EXTERNAL; ALTER TABLE archive ALTER parcel SET STORAGE EXTERNAL`,
		hasSchema: "SELECT to_regclass('biller') IS NOT NULL",
		// A biller that freezes inside a transaction must not keep its locks from a standby, and a
		// server that is set to acknowledge commits early must not lose a closed window.
		beginWrite: `SELECT set_config('idle_in_transaction_session_timeout', '30s', true),
			set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'on'), true)`,
		insertInto:   "INSERT INTO ",
		numbered:     true,
		rowsPerQuery: 512,
	}
)

// DB is a billing database. It is safe for concurrent use, also by several processes.
type DB struct {
	sql *sql.DB
	*dialect
}

// Open opens a SQLite file or a postgres:// URL, and creates the tables if they are missing.
func Open(ctx context.Context, dsn string) (*DB, error) { return open(ctx, dsn, true) }

// OpenExisting is Open for those who only read: it creates nothing.
func OpenExisting(ctx context.Context, dsn string) (*DB, error) { return open(ctx, dsn, false) }

// createPrivate makes an empty file, unless there is one. SQLite would let every user read the
// bills, but keeps this mode and gives it to its other files.
func createPrivate(path string) error {
	if err := (disk.OS{}).MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return f.Close()
}

// CheckDSN refuses what names no kind of database that Open knows.
func CheckDSN(dsn string) error {
	if scheme, _, isURL := strings.Cut(dsn, "://"); dsn == "" || isURL && scheme != "postgres" && scheme != "postgresql" {
		return errors.New("the billing database must be a file's path or a postgres:// URL")
	}
	return nil
}

func open(ctx context.Context, dsn string, create bool) (*DB, error) {
	db, name := &DB{dialect: postgres}, "in PostgreSQL" // a URL may hold a password
	switch err := CheckDSN(dsn); {
	case err != nil:
		return nil, err
	case !strings.Contains(dsn, "://"):
		path, err := filepath.Abs(dsn)
		if err == nil && create {
			err = createPrivate(path)
		} else if err == nil {
			_, err = os.Stat(path)
		}
		if err != nil {
			return nil, fmt.Errorf("billing database: %w", err)
		}
		db.dialect, name = sqlite, dsn
		dsn = (&url.URL{Scheme: "file", Path: path}).String() +
			"?_txlock=immediate&_pragma=busy_timeout(10000)&_pragma=synchronous(full)&_pragma=cache_size(-16384)" +
			"&_pragma=journal_size_limit(67108864)"
	}
	var err error
	if db.sql, err = sql.Open(db.driver, dsn); err == nil {
		const connections = 4 // each has its own cache
		db.sql.SetMaxOpenConns(connections)
		db.sql.SetMaxIdleConns(connections)
		if err = db.prepare(ctx, create); err == nil {
			return db, nil
		}
		_ = db.Close()
	}
	return nil, fmt.Errorf("billing database %s: %w", name, err)
}

func (db *DB) prepare(ctx context.Context, create bool) error {
	if create && db.dialect == sqlite {
		if err := db.useLog(ctx); err != nil {
			return err
		}
	}
	if db.dialect == postgres {
		var encoding string
		if err := db.sql.QueryRowContext(ctx, "SHOW server_encoding").Scan(&encoding); err != nil {
			return err
		} else if encoding != "UTF8" {
			return fmt.Errorf("its encoding is %s, and tenants' names need UTF8", encoding)
		}
	}
	var exists bool
	if err := db.sql.QueryRowContext(ctx, db.hasSchema).Scan(&exists); err != nil {
		return err
	}
	if !exists {
		if !create {
			return errors.New("it has no bills: `plimsoll tally` has not run on it")
		}
		if err := db.create(ctx); err != nil {
			return err
		}
	}
	var version int
	if err := db.sql.QueryRowContext(ctx, "SELECT version FROM biller").Scan(&version); err != nil {
		return err
	}
	if version != schemaVersion {
		return fmt.Errorf("it has format version %d, and this release reads version %d", version, schemaVersion)
	}
	return nil
}

// useLog gives SQLite a write-ahead log, which a restored copy lacks too. The change does not wait
// for a lock, so processes that start together retry.
func (db *DB) useLog(ctx context.Context) error {
	const tries, pause = 100, 20 * time.Millisecond
	for try := 1; ; try++ {
		if _, err := db.sql.ExecContext(ctx, "PRAGMA page_size = 16384; PRAGMA journal_mode = wal"); err == nil || try == tries {
			return err
		}
		time.Sleep(pause)
	}
}

func (db *DB) create(ctx context.Context) error {
	return db.transact(ctx, nil, func(tx *sql.Tx) error {
		_, err := tx.ExecContext(ctx, db.lockSchema+db.types.Replace(schema)+db.tuneSchema+
			fmt.Sprintf("; INSERT INTO biller VALUES (1, %d, '', 0) ON CONFLICT DO NOTHING", schemaVersion))
		return err
	})
}

// Close releases the connections.
func (db *DB) Close() error { return db.sql.Close() }

// snapshot makes a transaction's reads see one state of the database.
var snapshot = &sql.TxOptions{ReadOnly: true, Isolation: sql.LevelRepeatableRead}

func (db *DB) transact(ctx context.Context, options *sql.TxOptions, work func(*sql.Tx) error) error {
	tx, err := db.sql.BeginTx(ctx, options)
	if err != nil {
		return err
	}
	if options != snapshot && db.beginWrite != "" {
		_, err = tx.ExecContext(ctx, db.beginWrite)
	}
	if err == nil {
		err = work(tx)
	}
	if err != nil {
		_ = tx.Rollback()
		return err
	}
	return tx.Commit()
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

package billdb

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/sqlitefile"
)

// connections is how many a DB may have, apart from PostgreSQL's sessions for pages. Each SQLite connection has its own cache.
const connections = 6

// DB is a billing database. It is safe for concurrent use, also by several processes.
type DB struct {
	sql *sql.DB
	*dialect
	file   *sqlitefile.File // nil for PostgreSQL
	server dbconn.Postgres  // zero for SQLite
	// released says that it has format 2, which can only be read.
	released bool
	earlier  int    // the format that a reader found, if it is not the present one
	place    string // see Created
	created  bool
	writes   bool
	current  bool                   // it must not be a standby, which may lag
	follows  bool                   // see OpenFollowing
	listed   atomic.Pointer[Closed] // see BeginListing
	// turn has SQLite's writers take turns in order. The file's own lock would let a busy one keep out the others.
	turn chan struct{}
}

// Open opens a SQLite file or a PostgreSQL database, and creates the tables if they are missing.
func Open(ctx context.Context, dsn string) (*DB, error) { return open(ctx, dsn, true) }

// OpenExisting is Open for those who only read: it creates nothing.
func OpenExisting(ctx context.Context, dsn string) (*DB, error) { return open(ctx, dsn, false) }

// OpenCurrent is OpenExisting for those who must see every commit. Of PostgreSQL's servers it takes only a primary.
func OpenCurrent(ctx context.Context, dsn string) (*DB, error) {
	return (&DB{current: true}).connect(ctx, dsn)
}

// OpenFollowing is OpenExisting for those who wait for new commits. Of PostgreSQL's servers it prefers a primary.
func OpenFollowing(ctx context.Context, dsn string) (*DB, error) {
	return (&DB{follows: true}).connect(ctx, dsn)
}

func open(ctx context.Context, dsn string, writer bool) (*DB, error) {
	return (&DB{writes: writer}).connect(ctx, dsn)
}

func (db *DB) connect(ctx context.Context, dsn string) (*DB, error) {
	if err := dbconn.CheckDSN(dsn); err != nil {
		return nil, err
	}
	connect, name := db.openSQLite, dsn
	if !dbconn.IsFile(dsn) {
		connect, name = db.openPostgres, "in PostgreSQL" // dsn may hold a password
	}
	if err := connect(ctx, dsn, db.writes); err != nil {
		_ = db.Close()
		return nil, fmt.Errorf("billing database %s: %w", name, err)
	}
	return db, nil
}

// use gives db its pool.
func (db *DB) use(pool *sql.DB, d *dialect) {
	size := connections
	if d == postgres && db.writes {
		size += stageSessions + streamCount - dbconn.Probes
	}
	pool.SetMaxOpenConns(size)
	pool.SetMaxIdleConns(size)
	db.sql, db.dialect = pool, d
}

// findTables checks the biller's tables, which a writer creates if there are none.
func (db *DB) findTables(ctx context.Context, writer bool) error {
	var exist bool
	if err := db.sql.QueryRowContext(ctx, db.hasSchema).Scan(&exist); err != nil {
		return err
	}
	if !exist && !writer {
		return errors.New("it has no bills: `plimsoll tally` has not run on it")
	}
	if !exist {
		if err := db.transact(ctx, nil, func(tx *transaction) error { return db.createOnce(ctx, tx) }); err != nil {
			return fmt.Errorf("cannot create the biller's tables, which need a database or schema of their own: %w", err)
		}
	}
	return db.checkVersion(ctx, writer)
}

// createOnce creates the tables, unless a biller that started at the same time has.
func (db *DB) createOnce(ctx context.Context, tx *transaction) error {
	if db.schema.Lock != "" {
		if _, err := tx.ExecContext(ctx, db.schema.Lock); err != nil {
			return err
		}
	}
	var exist bool
	if err := tx.QueryRowContext(ctx, db.hasSchema).Scan(&exist); err != nil || exist {
		return err
	}
	db.created = true
	_, err := tx.ExecContext(ctx, db.schema.Create(schemaVersion))
	return err
}

// Created reports whether Open found no tables and made them. The place is a file's full path, or a server and a database, with no password.
func (db *DB) Created() (place string, created bool) { return db.place, db.created }

// Close releases the connections.
func (db *DB) Close() error {
	switch {
	case db.file != nil:
		return db.file.Close()
	case db.sql != nil:
		return db.sql.Close()
	}
	return nil
}

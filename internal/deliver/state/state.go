// Package state is the SQLite file in which `plimsoll deliver` keeps its cursor, the rows that a
// receiver has refused, and a receiver's findings. A receiver may add tables of its own.
package state

import (
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
	_ "modernc.org/sqlite" // the "sqlite" driver

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	fileName = "deliver.db" // of the state, in a directory that is given in place of a file
	version  = 3
	settings = "?_txlock=immediate&_pragma=busy_timeout(10000)&_pragma=synchronous(full)"
	schema   = `
		CREATE TABLE delivery (version INTEGER NOT NULL, id TEXT NOT NULL, receiver TEXT NOT NULL, cursor TEXT NOT NULL, through INTEGER NOT NULL);
		CREATE TABLE offered (cursor TEXT PRIMARY KEY);
		CREATE TABLE refused (number INTEGER PRIMARY KEY AUTOINCREMENT, id TEXT NOT NULL UNIQUE, window_start INTEGER NOT NULL,
			tenant TEXT NOT NULL, code TEXT NOT NULL, detail TEXT NOT NULL, content BLOB NOT NULL);
		CREATE INDEX refused_by_window ON refused (window_start);
		CREATE TABLE incomplete (window_start INTEGER PRIMARY KEY, content BLOB NOT NULL, cursor TEXT NOT NULL, sent INTEGER NOT NULL DEFAULT 0);
		CREATE TABLE findings (kind TEXT NOT NULL, key TEXT NOT NULL, window_start INTEGER NOT NULL,
			tenant TEXT NOT NULL, detail TEXT NOT NULL, PRIMARY KEY (kind, key))`
	// toFormat2 follows the schema of format 1.
	toFormat2 = `
		ALTER TABLE delivery ADD COLUMN id_prefix TEXT NOT NULL DEFAULT '';
		ALTER TABLE delivery ADD COLUMN digests_from INTEGER NOT NULL DEFAULT 0;
		ALTER TABLE delivery ADD COLUMN last_earlier_digest INTEGER NOT NULL DEFAULT 0;
		ALTER TABLE delivery ADD COLUMN started_over_at INTEGER NOT NULL DEFAULT 0;
		ALTER TABLE delivery ADD COLUMN used INTEGER NOT NULL DEFAULT 0;
		ALTER TABLE refused ADD COLUMN awaited INTEGER NOT NULL DEFAULT 0;
		CREATE INDEX refused_awaited ON refused (id) WHERE awaited;
		ALTER TABLE incomplete DROP COLUMN cursor;
		ALTER TABLE incomplete DROP COLUMN sent;
		CREATE TABLE digests (number INTEGER PRIMARY KEY AUTOINCREMENT, window_start INTEGER NOT NULL, packed BLOB NOT NULL);
		CREATE INDEX digests_by_window ON digests (window_start);
		UPDATE delivery SET version = 2, digests_from = through, used = cursor <> '' OR EXISTS (SELECT 1 FROM offered)`
	// toFormat3 also keeps release 0.5.0 from the tables that a receiver has changed.
	toFormat3 = `
		ALTER TABLE delivery ADD COLUMN bills_prefix TEXT;
		ALTER TABLE delivery ADD COLUMN furthest INTEGER NOT NULL DEFAULT 0;
		ALTER TABLE delivery ADD COLUMN last_setback INTEGER NOT NULL DEFAULT 0;
		UPDATE delivery SET version = 3, furthest = through, bills_prefix = iif(used, '', NULL)`
)

// Store is an open state file. Its methods may be called from several goroutines.
type Store struct {
	db      *sql.DB
	id      string
	release func() error // ends the lock, or deletes a temporary copy
}

// Open opens or creates the state of a delivery to one kind of receiver, such as "webhook".
// Only one process at a time can have a state open in this way.
func Open(ctx context.Context, path, receiver string) (*Store, error) {
	path = fileIn(path)
	if err := (disk.OS{}).MkdirAll(filepath.Dir(path)); err != nil {
		return nil, err
	}
	// SQLite keeps this mode. Its own locks are of another kind, and do not conflict with flock.
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is in use by another `plimsoll deliver`: %w", path, err), file.Close())
	}
	return connect(path, file.Close, func(s *Store) error { return s.prepare(ctx, receiver) })
}

// Inspect opens an existing state for listing, even while a delivery runs.
func Inspect(ctx context.Context, path string) (*Store, error) {
	path = fileIn(path)
	if _, err := os.Stat(path); err != nil {
		return nil, err
	}
	return connect(path, func() error { return nil }, func(s *Store) error {
		_, _, err := s.identify(ctx)
		return err
	})
}

// OpenCopy opens a temporary copy of a state, which Close deletes. If path is empty or does not exist, the copy is a new state.
func OpenCopy(ctx context.Context, path, receiver string) (*Store, error) {
	dir, err := os.MkdirTemp("", "plimsoll-deliver-")
	if err != nil {
		return nil, err
	}
	remove := func() error { return os.RemoveAll(dir) }
	if err := copyState(ctx, path, fileIn(dir)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, errors.Join(err, remove())
	}
	return connect(fileIn(dir), remove, func(s *Store) error { return s.prepare(ctx, receiver) })
}

// InMemory returns a new state that is lost when it is closed.
func InMemory(ctx context.Context, receiver string) (*Store, error) {
	// The database lasts as long as any connection to it, and database/sql replaces an interrupted connection.
	name := "file:/" + rand.Text() + settings + "&vfs=memdb"
	keeper, err := sql.Open("sqlite", name)
	if err != nil {
		return nil, err
	}
	if err := keeper.PingContext(ctx); err != nil {
		return nil, errors.Join(err, keeper.Close())
	}
	return connectTo(name, keeper.Close, func(s *Store) error { return s.prepare(ctx, receiver) })
}

func copyState(ctx context.Context, from, to string) error {
	original, err := Inspect(ctx, from)
	if err != nil {
		return err
	}
	_, err = original.db.ExecContext(ctx, "VACUUM INTO ?", to)
	return errors.Join(err, original.Close())
}

func fileIn(path string) string {
	if info, err := os.Stat(path); err == nil && info.IsDir() || path != "" && os.IsPathSeparator(path[len(path)-1]) {
		return filepath.Join(path, fileName)
	}
	return path
}

func connect(path string, release func() error, prepare func(*Store) error) (*Store, error) {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return nil, errors.Join(err, release())
	}
	s, err := connectTo((&url.URL{Scheme: "file", Path: absolute}).String()+settings, release, prepare)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

func connectTo(name string, release func() error, prepare func(*Store) error) (*Store, error) {
	db, err := sql.Open("sqlite", name)
	if err != nil {
		return nil, errors.Join(err, release())
	}
	db.SetMaxOpenConns(1)
	s := &Store{db: db, release: release}
	if err := prepare(s); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// prepare creates the tables in an empty database, and checks any other database before changing it.
func (s *Store) prepare(ctx context.Context, receiver string) error {
	var tables int
	if err := s.db.QueryRowContext(ctx, "SELECT count(*) FROM sqlite_schema").Scan(&tables); err != nil {
		return err
	}
	if tables == 0 {
		if err := s.create(ctx, receiver); err != nil {
			return err
		}
	}
	owner, format, err := s.identify(ctx)
	if err != nil {
		return err
	}
	if owner != receiver {
		return fmt.Errorf("this is the state of a delivery to %s, and not to %s: give each receiver a --state of its own", owner, receiver)
	}
	if _, err = s.db.ExecContext(ctx, "PRAGMA journal_mode = wal; "+takenSchema); err != nil || format == version {
		return err
	}
	return s.Update(ctx, func(tx *sql.Tx) error {
		_, err := tx.ExecContext(ctx, strings.Join([]string{toFormat2, toFormat3}[format-1:], ";"))
		return err
	})
}

func (s *Store) create(ctx context.Context, receiver string) error {
	return s.Update(ctx, func(tx *sql.Tx) error {
		if _, err := tx.ExecContext(ctx, schema); err != nil {
			return err
		}
		_, err := tx.ExecContext(ctx, "INSERT INTO delivery VALUES (1, ?, ?, '', 0)", rand.Text(), receiver)
		return err
	})
}

// identify reads the state's id, and returns the kind of receiver that the state was made for.
func (s *Store) identify(ctx context.Context) (receiver string, format int, err error) {
	if err := s.db.QueryRowContext(ctx, "SELECT version, id, receiver FROM delivery").Scan(&format, &s.id, &receiver); err != nil {
		return "", 0, fmt.Errorf("this is not a state of `plimsoll deliver`: %w", err)
	}
	if format < 1 || format > version {
		return "", 0, fmt.Errorf("this state has format %d, and this release reads formats 1 to %d", format, version)
	}
	return receiver, format, nil
}

// Close closes the state.
func (s *Store) Close() error { return errors.Join(s.db.Close(), s.release()) }

// ID tells this state from every other. It is chosen when the state is created.
func (s *Store) ID() string { return s.id }

// DB is for a receiver's own tables. It has one connection, so finish each query before starting another.
func (s *Store) DB() *sql.DB { return s.db }

// Update runs change in a transaction, which is on disk when Update returns nil.
func (s *Store) Update(ctx context.Context, change func(*sql.Tx) error) error {
	tx, err := s.db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }()
	if err := change(tx); err != nil {
		return err
	}
	return tx.Commit()
}

// execEach runs a statement once for each item.
func execEach[T any](ctx context.Context, tx *sql.Tx, statement string, items []T, arguments func(T) []any) error {
	if len(items) == 0 {
		return nil
	}
	prepared, err := tx.PrepareContext(ctx, statement)
	if err != nil {
		return err
	}
	defer prepared.Close()
	for _, item := range items {
		if _, err := prepared.ExecContext(ctx, arguments(item)...); err != nil {
			return err
		}
	}
	return nil
}

// Querier is a Store's DB, or a transaction of its Update.
type Querier interface {
	ExecContext(ctx context.Context, query string, arguments ...any) (sql.Result, error)
	QueryContext(ctx context.Context, query string, arguments ...any) (*sql.Rows, error)
}

// QueryAll scans each row of a query into the fields of a new T.
func QueryAll[T any](ctx context.Context, db Querier, fields func(*T) []any, query string, arguments ...any) ([]T, error) {
	rows, err := db.QueryContext(ctx, query, arguments...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	var all []T
	for rows.Next() {
		var item T
		if err := rows.Scan(fields(&item)...); err != nil {
			return nil, err
		}
		all = append(all, item)
	}
	return all, rows.Err()
}

// Package witness records with the billing database that a delivery has sent something. A state that
// is lost, or restored from an older copy, cannot show that by itself.
//
// The record is the database's table `deliveries`, so it cannot go back without the bills. The cells notice when those do.
package witness

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/sqlitefile"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

const (
	// A SQLite database before ownTableFormat has the table in a file beside it. That file is still read after the upgrade.
	formerSuffix, ownTableFormat = ".deliveries", 8

	timeout = 30 * time.Second
)

// Mark stands for one moment in the life of a state.
type Mark struct {
	Serial  int64 // higher than that of any earlier mark
	Through int64 // the end of the last window of which anything may have been sent, in seconds since 1970
}

// Witness is the record of one billing database. It connects for each call, and so follows a failover or a restore.
type Witness struct {
	DSN string

	isFormer bool // DSN is the file beside one
}

// Latest returns the latest mark under any of the names, or the zero Mark.
func (w Witness) Latest(ctx context.Context, names []string) (latest Mark, err error) {
	read := func(dsn string) error {
		marks, err := readMarks(ctx, dsn)
		for _, name := range names {
			if marks[name].Serial > latest.Serial {
				latest = marks[name]
			}
		}
		return err
	}
	if err := read(w.DSN); err != nil || !dbconn.IsFile(w.DSN) {
		return latest, err
	}
	path, err := filepath.EvalSymlinks(w.DSN)
	if err != nil {
		return latest, err
	}
	if err := read(path + formerSuffix); !errors.Is(err, fs.ErrNotExist) {
		return latest, err
	}
	return latest, nil
}

// readMarks returns a database's marks by name.
func readMarks(ctx context.Context, dsn string) (map[string]Mark, error) {
	type entry struct {
		name string
		Mark
	}
	marks := map[string]Mark{}
	return marks, Witness{DSN: dsn}.transact(ctx, false, func(ctx context.Context, tx *sql.Tx) error {
		fields := func(e *entry) []any { return []any{&e.name, &e.Serial, &e.Through} }
		entries, err := state.QueryAll(ctx, tx, fields, "SELECT name, serial, through FROM deliveries")
		for _, e := range entries {
			marks[e.name] = e.Mark
		}
		return err
	})
}

// Record saves a mark under each name that has no later one.
func (w Witness) Record(ctx context.Context, names []string, mark Mark) error {
	r := request{names, mark}
	if !dbconn.IsFile(w.DSN) {
		return w.write(ctx, r)
	}
	switch former, err := w.formerFile(ctx); {
	case err != nil:
		return fmt.Errorf("nothing is sent to Stripe until `deliver` can record that with the billing database: %w", err)
	case former != "":
		return Witness{DSN: former, isFormer: true}.write(ctx, r)
	case w.handOver(ctx, r, takeWithin):
		return w.await(ctx, r)
	}
	return w.write(ctx, r)
}

// formerFile returns the file that has the table of a SQLite database of an earlier format, and creates it if need be.
// The path is empty for any other format.
func (w Witness) formerFile(ctx context.Context) (path string, err error) {
	db, err := open(ctx, w.DSN)
	if err != nil {
		return "", err
	}
	var format int
	if err := errors.Join(db.pool.QueryRowContext(ctx, "SELECT version FROM biller").Scan(&format), db.close()); err != nil || format >= ownTableFormat {
		return "", err
	}
	if path, err = filepath.EvalSymlinks(w.DSN); err != nil {
		return "", err
	}
	file, err := sqlitefile.Open(ctx, path+formerSuffix, true)
	if err != nil {
		return "", err
	}
	return path + formerSuffix, file.Close()
}

func (w Witness) write(ctx context.Context, r request) error {
	const record = `INSERT INTO deliveries VALUES ($1, $2, $3)
		ON CONFLICT (name) DO UPDATE SET serial = excluded.serial, through = excluded.through WHERE deliveries.serial < excluded.serial`
	return w.transact(ctx, true, func(ctx context.Context, tx *sql.Tx) error {
		for _, name := range r.Names {
			if _, err := tx.ExecContext(ctx, record, name, r.Mark.Serial, r.Mark.Through); err != nil {
				return err
			}
		}
		return nil
	})
}

// transact does work in one transaction. If the table is missing, a write creates it, and a read has nothing to do.
// On SQLite only a write takes the biller's lock.
func (w Witness) transact(ctx context.Context, writes bool, work func(context.Context, *sql.Tx) error) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("nothing is sent to Stripe until `deliver` can create and write the billing database's table `deliveries`: %w", err)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	db, err := open(ctx, w.DSN)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.close()) }()
	tx, err := db.pool.BeginTx(ctx, &sql.TxOptions{ReadOnly: !writes})
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }()
	var exists bool // PostgreSQL refuses even IF NOT EXISTS to a user who may not create tables
	if err := tx.QueryRowContext(ctx, db.hasTable).Scan(&exists); err != nil || !exists && !writes {
		return err
	}
	if !exists {
		const create = "CREATE TABLE deliveries (name TEXT PRIMARY KEY, serial BIGINT NOT NULL, through BIGINT NOT NULL)"
		if _, err := tx.ExecContext(ctx, create); err != nil {
			return err
		}
	}
	if err := work(ctx, tx); err != nil || !writes {
		return err
	}
	if w.isFormer {
		return tx.Commit()
	}
	return db.commit(ctx, tx)
}

// connection is to a database of either kind.
type connection struct {
	pool     *sql.DB
	hasTable string // a query
	commit   func(context.Context, *sql.Tx) error
	close    func() error
}

func open(ctx context.Context, dsn string) (connection, error) {
	if dbconn.IsFile(dsn) {
		file, err := sqlitefile.Open(ctx, dsn, false)
		if err != nil {
			return connection{}, err
		}
		return connection{file.Pool, "SELECT count(*) > 0 FROM sqlite_schema WHERE name = 'deliveries'", file.CommitAsGuest, file.Close}, nil
	}
	server, err := dbconn.OpenPostgres(dsn, dbconn.Use{Writes: true})
	if err != nil {
		return connection{}, err
	}
	commit := func(_ context.Context, tx *sql.Tx) error { return tx.Commit() }
	return connection{server.Pool, "SELECT to_regclass('deliveries') IS NOT NULL", commit, server.Pool.Close}, nil
}

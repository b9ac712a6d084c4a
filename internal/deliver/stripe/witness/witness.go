// Package witness records with the billing database that a delivery has sent something. A state that
// is lost, or restored from an older copy, cannot show that by itself.
//
// PostgreSQL has the record in the table `deliveries`. A SQLite database has that table in a file
// beside it, so that a delivery never takes the biller's lock.
package witness

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

const (
	fileSuffix = ".deliveries"
	timeout    = 30 * time.Second
)

// Mark stands for one moment in the life of a state.
type Mark struct {
	Serial  int64 // higher than that of any earlier mark
	Through int64 // the end of the last window of which anything may have been sent, in seconds since 1970
}

// Witness is the record of one billing database. It connects for each call, and so follows a failover or a restore.
type Witness struct {
	DSN string
}

// Latest returns the latest mark under any of the names, or the zero Mark.
func (w Witness) Latest(ctx context.Context, names []string) (latest Mark, err error) {
	type entry struct {
		name string
		Mark
	}
	err = w.transact(ctx, func(ctx context.Context, tx *sql.Tx) error {
		fields := func(e *entry) []any { return []any{&e.name, &e.Serial, &e.Through} }
		entries, err := state.QueryAll(ctx, tx, fields, "SELECT name, serial, through FROM deliveries")
		for _, e := range entries {
			if e.Serial > latest.Serial && slices.Contains(names, e.name) {
				latest = e.Mark
			}
		}
		return err
	})
	return latest, err
}

// Record saves a mark under each name that has no later one.
func (w Witness) Record(ctx context.Context, names []string, mark Mark) error {
	const record = `INSERT INTO deliveries VALUES ($1, $2, $3)
		ON CONFLICT (name) DO UPDATE SET serial = excluded.serial, through = excluded.through WHERE deliveries.serial < excluded.serial`
	return w.transact(ctx, func(ctx context.Context, tx *sql.Tx) error {
		for _, name := range names {
			if _, err := tx.ExecContext(ctx, record, name, mark.Serial, mark.Through); err != nil {
				return err
			}
		}
		return nil
	})
}

// transact does work in one transaction, after creating the table if it is missing.
func (w Witness) transact(ctx context.Context, work func(context.Context, *sql.Tx) error) (err error) {
	open, place := w.openPostgres, "the billing database's table `deliveries`"
	if dbconn.IsFile(w.DSN) {
		open, place = w.openFile, w.DSN+fileSuffix
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("nothing is sent to Stripe until `deliver` can create and write %s: %w", place, err)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	db, hasTable, err := open()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }()
	var exists bool // PostgreSQL refuses even IF NOT EXISTS to a user who may not create tables
	if err := tx.QueryRowContext(ctx, hasTable).Scan(&exists); err != nil {
		return err
	}
	if !exists {
		const create = "CREATE TABLE deliveries (name TEXT PRIMARY KEY, serial BIGINT NOT NULL, through BIGINT NOT NULL)"
		if _, err := tx.ExecContext(ctx, create); err != nil {
			return err
		}
	}
	if err := work(ctx, tx); err != nil {
		return err
	}
	return tx.Commit()
}

func (w Witness) openPostgres() (db *sql.DB, hasTable string, err error) {
	server, err := dbconn.OpenPostgres(w.DSN, dbconn.Use{Writes: true})
	return server.Pool, "SELECT to_regclass('deliveries') IS NOT NULL", err
}

func (w Witness) openFile() (db *sql.DB, hasTable string, err error) {
	path, err := filepath.Abs(w.DSN)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return nil, "", err
	}
	const settings = "?_txlock=immediate&_pragma=busy_timeout(10000)&_pragma=synchronous(extra)"
	db, err = sql.Open("sqlite", (&url.URL{Scheme: "file", Path: path + fileSuffix}).String()+settings)
	return db, "SELECT count(*) > 0 FROM sqlite_schema WHERE name = 'deliveries'", err
}

package billdb

import (
	"cmp"
	"context"
	"database/sql"
	"errors"

	"github.com/larchpoint/plimsoll/event"
)

// A listing is read in many short transactions, so that a reader which pauses keeps no snapshot. Any of
// them may reach another server, or a database that has been restored, and each checks for that.

// ErrWentBack says that rows which were closed when a listing began are no longer there as they were.
var ErrWentBack = errors.New("the database has gone back while it was being read, as in a failover to a standby that lags; the output is incomplete, so run it again")

// BeginListing is Closed, and has every later read of rows fail unless the database still has all that
// is closed now. Nothing else may use db meanwhile.
func (db *DB) BeginListing(ctx context.Context) (Closed, error) {
	closed, err := db.Closed(ctx)
	db.listed.Store(&closed)
	return closed, err
}

// reading does work on the database, which has all that it had when a listing began.
type reading func(work func(querier) error) error

func (db *DB) reading(ctx context.Context) reading {
	return func(work func(querier) error) error {
		err := db.readListed(ctx, work)
		if changed := db.checkFormat(ctx); changed != nil {
			return changed
		}
		return err
	}
}

func (db *DB) readListed(ctx context.Context, work func(querier) error) error {
	if db.listed.Load() == nil {
		return work(db.sql)
	}
	return db.transact(ctx, snapshot, func(tx *transaction) error {
		if err := db.checkListed(ctx, tx); err != nil {
			return err
		}
		return work(tx)
	})
}

// readByIndexes is reading, in one transaction that only walks indexes.
func (db *DB) readByIndexes(ctx context.Context, work func(querier) error) error {
	err := db.transact(ctx, snapshot, func(tx *transaction) error {
		if db.dialect == postgres {
			if _, err := tx.ExecContext(ctx, "SELECT 1"+walkIndexes); err != nil {
				return err
			}
		}
		if err := db.checkListed(ctx, tx); err != nil {
			return err
		}
		return work(tx)
	})
	return cmp.Or(db.checkFormat(ctx), err)
}

// ErrUpgraded says that a biller changed the database's format during a listing.
var ErrUpgraded = errors.New("the database has been upgraded while it was being read; the output is incomplete, so run it again")

// checkFormat must come after a read's transaction, and not inside it. PostgreSQL shows a snapshot from
// before an upgrade the old version, but the tables that the upgrade has made, and shows those as empty.
func (db *DB) checkFormat(ctx context.Context) error {
	if db.earlier == 0 {
		return nil
	}
	version, err := readVersion(ctx, db.sql)
	if err == nil && version != db.earlier {
		return ErrUpgraded
	}
	return err
}

func (db *DB) checkListed(ctx context.Context, q querier) error {
	listed := db.listed.Load()
	if listed == nil {
		return nil
	}
	if !db.released {
		// The tenants may be many, and one biller's commits are one history.
		if h, err := readHead(ctx, q); err != nil || h.writer == listed.writer && h.commitNumber >= listed.Commit {
			return err
		}
	}
	now, err := db.readClosed(ctx, q)
	if err != nil {
		return err
	}
	if !now.Includes(*listed) {
		return ErrWentBack
	}
	db.listed.Store(&Closed{Whole: listed.Whole, Tenants: listed.Tenants, writer: now.writer, Commit: now.Commit})
	return nil
}

// readAll is all, for a part of a listing.
func readAll[T any](ctx context.Context, db *DB, query string, args []any, scan func(*sql.Rows) (T, error)) (items []T, err error) {
	err = db.reading(ctx)(func(q querier) (err error) {
		items, err = all(ctx, q, query, args, scan)
		return err
	})
	return items, err
}

// LeftOutBefore returns the time before which `tally --from` has left windows out, or Unset if it has left none out.
func (db *DB) LeftOutBefore(ctx context.Context) (before event.Time, err error) {
	const query = `SELECT coalesce((SELECT min(window_start) FROM windows), closed_through),
		coalesce((SELECT min(since) FROM resumes), 0) FROM biller`
	err = db.transact(ctx, snapshot, func(tx *transaction) error {
		var began event.Time // where the first biller did, or in format 2 the end of its first window
		if err := tx.QueryRowContext(ctx, query).Scan(&before, &began); err != nil {
			return err
		}
		upgraded, truncated := db.released, false
		if !db.released {
			_, checkpoints, err := check(ctx, tx)
			if err != nil {
				return err
			}
			for _, c := range checkpoints {
				upgraded, truncated = c.UpgradedCells > 0, c.Truncated
			}
		}
		if leftOut := began < before || upgraded && began == before || !upgraded && truncated; !leftOut {
			before = event.Unset
		}
		return nil
	})
	return before, err
}

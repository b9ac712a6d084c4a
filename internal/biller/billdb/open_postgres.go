package billdb

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"iter"
	"log/slog"

	"github.com/jackc/pgx/v5"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
)

func (db *DB) openPostgres(ctx context.Context, dsn string, writer bool) error {
	server, err := dbconn.OpenPostgres(dsn, dbconn.Use{Writes: writer, Current: db.current, Follows: db.follows})
	if err != nil {
		return err
	}
	db.place, db.server = server.Place, server
	db.use(server.Pool, postgres)

	var encoding string
	if err := db.sql.QueryRowContext(ctx, "SHOW server_encoding").Scan(&encoding); err != nil {
		return err
	}
	if encoding != "UTF8" {
		return fmt.Errorf("its encoding is %s, and tenants' names need UTF8", encoding)
	}
	if err := db.checkSearchPath(ctx, server.HasSearchPath); err != nil {
		return err
	}
	return db.findTables(ctx, writer)
}

// WatchPrimary has a biller leave a PostgreSQL server that has fallen silent, once another takes writes. It runs until ctx ends.
func (db *DB) WatchPrimary(ctx context.Context, log *slog.Logger) {
	if db.dialect == postgres {
		db.server.WatchPrimary(ctx, log)
	}
}

// copyIn adds a table's rows in one round trip. The server stores the first while the last are being sent.
func copyIn(ctx context.Context, tx *transaction, t *table) error {
	nextBatch, stop := iter.Pull2(t.each)
	defer stop()
	var rest [][]any
	var failure error // pgx would report only the server's answer to it
	nextRow := func() (row []any, _ error) {
		if len(rest) == 0 {
			rest, failure, _ = nextBatch()
		}
		if len(rest) > 0 {
			row, rest = rest[0], rest[1:]
		}
		return row, failure
	}
	if err := tx.flush(ctx); err != nil {
		return err
	}
	return withDriver(tx.conn, func(conn *pgx.Conn) error {
		added, err := conn.CopyFrom(ctx, pgx.Identifier{t.name}, t.columns, pgx.CopyFromFunc(nextRow))
		tx.count(t.counted(), added)
		return cmp.Or(failure, err)
	})
}

// checkSearchPath makes sure that the first schema on the path is the one meant, since the biller
// uses no other. A path that was not chosen for this biller may have changed since its last start.
func (db *DB) checkSearchPath(ctx context.Context, chosen bool) error {
	const query = `SELECT first, current_schema(),
		coalesce(first = '"$user"' OR to_regnamespace(nullif(nullif(first, '""'), '')) = to_regnamespace(quote_ident(current_schema())), false),
		(SELECT nspname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = to_regclass('biller'))
		FROM (SELECT trim(split_part(current_setting('search_path'), ',', 1)) AS first) AS path`
	var (
		first           string
		usable          bool
		current, billed sql.NullString
	)
	if err := db.sql.QueryRowContext(ctx, query).Scan(&first, &current, &usable, &billed); err != nil {
		return err
	}
	if !usable {
		return fmt.Errorf("schema %s, the first on search_path, does not exist or is closed to this user", first)
	}
	if billed.Valid && billed != current && !chosen {
		return fmt.Errorf("schema %[1]q comes first on search_path, but the bills are in %[2]q: set search_path to %[2]s to use them, or to %[1]s for new ones",
			current.String, billed.String)
	}
	return nil
}

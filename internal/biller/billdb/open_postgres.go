package billdb

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
)

// readOnlySession is the SQLSTATE of a write to a standby, or to a primary that is stepping down.
const readOnlySession = "25006"

// connectTimeout is for each server, so that one which is silent does not hide the next.
const connectTimeout = 15 * time.Second

func (db *DB) openPostgres(ctx context.Context, dsn string, writer bool) error {
	config, err := parsePostgres(dsn)
	if err != nil {
		return err
	}
	db.place = fmt.Sprintf("%s:%d/%s", config.Host, config.Port, cmp.Or(config.Database, config.User))
	// The driver sends UTF-8, whatever the role, the database or the server says that clients send.
	config.RuntimeParams["client_encoding"] = "UTF8"
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	// Named statements stay in the server's session, which a pooler shares among its clients.
	if config.DefaultQueryExecMode == pgx.QueryExecModeCacheStatement {
		config.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
	}
	// A read-only session may stay so for good, while a new one would reach the new primary.
	survives := config.OnPgError
	config.OnPgError = func(conn *pgconn.PgConn, failure *pgconn.PgError) bool {
		return failure.Code != readOnlySession && survives(conn, failure)
	}
	if writer && config.ValidateConnect == nil && namesSeveralServers(config) {
		config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	}
	if db.current {
		config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
	}
	db.use(stdlib.OpenDB(*config), postgres)

	var encoding string
	if err := db.sql.QueryRowContext(ctx, "SHOW server_encoding").Scan(&encoding); err != nil {
		return err
	}
	if encoding != "UTF8" {
		return fmt.Errorf("its encoding is %s, and tenants' names need UTF8", encoding)
	}
	_, chosen := config.RuntimeParams["search_path"]
	if err := db.checkSearchPath(ctx, chosen); err != nil {
		return err
	}
	return db.findTables(ctx, writer)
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
	return tx.conn.Raw(func(conn any) error {
		_, err := conn.(*stdlib.Conn).Conn().CopyFrom(ctx, pgx.Identifier{t.name}, t.columns, pgx.CopyFromFunc(nextRow))
		return cmp.Or(failure, err)
	})
}

func namesSeveralServers(config *pgx.ConnConfig) bool {
	return slices.ContainsFunc(config.Fallbacks, func(other *pgconn.FallbackConfig) bool {
		return other.Host != config.Host || other.Port != config.Port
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

package dbconn

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// readOnlySession is the SQLSTATE of a write to a standby, or to a primary that is stepping down.
const readOnlySession = "25006"

// connectTimeout is for each address of a server, so that one which is silent does not hide the next.
const connectTimeout = 15 * time.Second

// Use says which of PostgreSQL's servers will do for a client.
type Use struct {
	Writes  bool // the server must take writes
	Current bool // the server must not be a standby, which may lag
	Follows bool // a standby will do only while no primary answers
}

// Postgres is a pool of connections, and what its settings say.
type Postgres struct {
	Pool          *sql.DB
	Place         string // the server and the database, with no password
	HasSearchPath bool   // whether the settings give a search_path

	primary *primary // for a writer
}

// WatchPrimary moves a writer's pool to a new primary once its own has fallen silent. It returns when ctx ends.
func (p Postgres) WatchPrimary(ctx context.Context, log *slog.Logger) {
	p.primary.watch(ctx, p.Pool, log)
}

// OpenPostgres returns a pool that has yet to connect.
func OpenPostgres(dsn string, use Use) (Postgres, error) {
	config, err := parsePostgres(dsn)
	if err != nil {
		return Postgres{}, err
	}
	place := fmt.Sprintf("%s:%d/%s", config.Host, config.Port, cmp.Or(config.Database, config.User))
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
	if use.Writes && config.ValidateConnect == nil && len(serversOf(config)) > 1 {
		config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	}
	if use.Current {
		config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
	}
	_, hasSearchPath := config.RuntimeParams["search_path"]
	if use.Writes {
		primary := newPrimary(config)
		return Postgres{Pool: sql.OpenDB(primary), Place: place, HasSearchPath: hasSearchPath, primary: primary}, nil
	}
	connector := serversOf(config)
	if use.Follows && config.ValidateConnect == nil && len(connector) > 1 {
		connector = primaryFirst(config)
	}
	if prefersStandby(config) {
		connector = standbyFirst(config)
	}
	return Postgres{Pool: sql.OpenDB(connector), Place: place, HasSearchPath: hasSearchPath}, nil
}

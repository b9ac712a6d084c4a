package billdb

import (
	"context"
	"database/sql"
	"time"
)

// Wait is a request of this role that PostgreSQL is holding up.
type Wait struct {
	// For is the server's name for what it waits for, such as "Lock: relation" or "IPC: SyncRep".
	For   string
	Query string // its start
	// Holders has the pid, role and latest statement of each session that is in its way.
	Holders string
}

// LongWaits returns the oldest few that have waited so long for a lock or a synchronous standby. SQLite has none.
func (db *DB) LongWaits(ctx context.Context, least time.Duration) ([]Wait, error) {
	const query = `SELECT wait_event_type || ': ' || wait_event, left(query, 80),
		coalesce((SELECT string_agg(concat_ws(' ', h.pid, h.usename, left(h.query, 80)), '; ') FROM pg_stat_activity AS h WHERE h.pid = ANY (pg_blocking_pids(w.pid))), '')
		FROM pg_stat_activity AS w WHERE datname = current_database() AND usename = session_user
		AND (wait_event_type = 'Lock' OR wait_event = 'SyncRep') AND query_start < now() - make_interval(secs => $1) ORDER BY query_start LIMIT 3`
	if db.dialect != postgres {
		return nil, nil
	}
	return all(ctx, db.sql, query, []any{least.Seconds()}, func(rows *sql.Rows) (w Wait, err error) {
		err = rows.Scan(&w.For, &w.Query, &w.Holders)
		return w, err
	})
}

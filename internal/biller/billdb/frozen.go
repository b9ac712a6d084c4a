package billdb

import (
	"context"
	"database/sql"
	"log/slog"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A biller can freeze, or lose its machine or a connection, inside a transaction. A write then keeps its locks from a standby.
// Any transaction keeps them from an upgrade, and keeps the room of all that is deleted meanwhile. This file ends such transactions.

// StoppedFor is how long a transaction may wait for its biller without progress.
const StoppedFor = 30 * time.Second

// endIfFrozen has PostgreSQL end a transaction that is idle for that long, or whose result is not being read.
const endIfFrozen = "SELECT set_config('idle_in_transaction_session_timeout', '30s', true), set_config('tcp_user_timeout', '30s', true)"

// writingSessions is a query for PostgreSQL's sessions that may have locked a row which another biller needs. Every
// transaction that does so changes the head first, or else only the drafts, only pages, or only subtotals.
const writingSessions = `SELECT pid FROM pg_locks WHERE mode = 'RowExclusiveLock' AND granted
	AND relation IN (to_regclass('biller'), to_regclass('drafts'), to_regclass('pages'), to_regclass('passing_pages'), to_regclass('bill_pages'), to_regclass('subtotals'))`

// EndFrozenCommit ends any biller's transaction that blocks another, and has waited for its own client for longer than
// some time. PostgreSQL allows that between billers of one role. In SQLite only the process's death frees the lock.
func (db *DB) EndFrozenCommit(ctx context.Context, waited time.Duration) error {
	const end = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
		WHERE datname = current_database() AND wait_event_type = 'Client' AND state_change < now() - make_interval(secs => $1)
		AND pid IN (` + writingSessions + `)
		AND pid IN (SELECT unnest(pg_blocking_pids(pid)) FROM pg_locks WHERE NOT granted)`
	if db.dialect != postgres {
		return nil
	}
	_, err := db.sql.ExecContext(ctx, end, waited.Seconds())
	return err
}

// EndStopped ends each biller's statement that has been sent in part, which none of the server's timeouts covers.
// It looks after every interval until ctx ends, and ends those that have not moved since the last look.
func (db *DB) EndStopped(ctx context.Context, interval time.Duration, log *slog.Logger) {
	var seen []string
	for db.dialect == postgres && clock.Sleep(ctx, interval) {
		waiting, ended, err := db.endUnmoved(ctx, seen)
		switch seen = waiting; {
		case ended > 0:
			log.Warn("ended statements that a biller had left unfinished", "sessions", ended)
		case err != nil && ctx.Err() == nil:
			log.Warn("cannot look for statements that a biller has left unfinished", "error", err)
		}
	}
}

// endUnmoved returns how far each such statement has come, and ends those that were seen to have come as far.
func (db *DB) endUnmoved(ctx context.Context, seen []string) (waiting []string, ended int, err error) {
	const look = `SELECT progress, CASE WHEN CAST(CAST($1 AS TEXT) AS jsonb) @> to_jsonb(progress) THEN pg_terminate_backend(pid) ELSE false END
		FROM (SELECT pid, concat_ws(' ', pid, extract(epoch FROM query_start), bytes_processed) AS progress
			FROM pg_stat_activity AS session LEFT JOIN pg_stat_progress_copy USING (pid)
			WHERE session.datname = current_database() AND state = 'active' AND wait_event = 'ClientRead' AND pid IN (` + writingSessions + `)) AS waiting`
	ctx, cancel := context.WithTimeout(ctx, StoppedFor)
	defer cancel()
	waiting, err = all(ctx, db.sql, look, []any{jsonText(seen)}, func(rows *sql.Rows) (progress string, _ error) {
		var wasEnded bool
		err := rows.Scan(&progress, &wasEnded)
		if wasEnded {
			ended++
		}
		return progress, err
	})
	return waiting, ended, err
}

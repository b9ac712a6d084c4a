package billdb

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
)

// snapshot makes a transaction's reads see one state of the database.
var snapshot = &sql.TxOptions{ReadOnly: true, Isolation: sql.LevelRepeatableRead}

// beginWriting is for PostgreSQL. Whatever the server's default, a writer that has waited for a lock must see what its rival committed.
const beginWriting = "BEGIN ISOLATION LEVEL READ COMMITTED"

// transaction is a querier that can also write. PostgreSQL may be far away, so a transaction that writes to it is
// pipelined: its statements wait, and are sent together when an answer is needed. SQLite runs each at once.
type transaction struct {
	conn    *sql.Conn
	plain   *sql.Tx // nil if the transaction is pipelined
	waiting []statement
	failure error            // of the first waiting statement that has failed
	gained  map[string]int64 // rows, by table
}

// statement is one whose answer the caller does not wait for.
type statement struct {
	query string
	args  []any
	// If table is set, it gains so many rows for each row that the statement affects.
	table string
	each  int64
	// unmet is set by require.
	unmet error
}

// transact does work in one transaction. When it returns nil, the writes are durable in the
// database that was named to Open.
func (db *DB) transact(ctx context.Context, options *sql.TxOptions, work func(*transaction) error) error {
	if err := db.file.Check(); err != nil {
		return err
	}
	writes := options != snapshot
	if writes && db.turn != nil {
		select {
		case db.turn <- struct{}{}:
			defer func() { <-db.turn }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	conn, err := db.sql.Conn(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	tx := &transaction{conn: conn}
	if writes && db.dialect == postgres {
		err = tx.send(ctx, beginWriting)
	} else if tx.plain, err = conn.BeginTx(ctx, options); err != nil {
		return err
	}
	if writes {
		err = tx.send(ctx, db.beginWrite)
	} else if db.writes && db.beginRead != "" {
		err = tx.send(ctx, db.beginRead)
	}
	if err == nil {
		err = work(tx)
	}
	if err == nil {
		err = tx.writeCounts(ctx)
	}
	if err == nil && writes {
		err = db.file.CountCommit(ctx, tx.plain)
	}
	if err == nil {
		err = tx.commit(ctx)
	}
	if err != nil {
		tx.rollBack(ctx)
		return cmp.Or(tx.failure, err)
	}
	return db.file.Check()
}

func (tx *transaction) commit(ctx context.Context) error {
	if tx.plain != nil {
		return tx.plain.Commit()
	}
	// Since the server is never asked to cancel these statements, they stop waiting for locks by themselves, a moment after the caller.
	if deadline, ok := ctx.Deadline(); ok {
		const limit = "SELECT set_config('lock_timeout', $1, true) WHERE current_setting('lock_timeout') = '0'"
		isBegin := func(s statement) bool { return s.query == beginWriting }
		wait := min(max(time.Until(deadline), 0)+time.Second, 24*time.Hour)
		tx.waiting = slices.Insert(tx.waiting, 1+slices.IndexFunc(tx.waiting, isBegin), statement{query: limit, args: []any{wait.Milliseconds()}})
	}
	tx.waiting = append(tx.waiting, statement{query: "commit"})
	return tx.flush(ctx)
}

func (tx *transaction) rollBack(ctx context.Context) {
	if tx.plain != nil {
		_ = tx.plain.Rollback() // the driver closes a connection on which that fails
		return
	}
	_ = withDriver(tx.conn, func(conn *pgx.Conn) error {
		if conn.PgConn().TxStatus() != 'I' && conn.PgConn().Exec(ctx, "rollback").Close() != nil {
			return driver.ErrBadConn // which has the pool close the connection, and so free the locks
		}
		return nil
	})
}

// withDriver does what only PostgreSQL's driver can.
func withDriver(conn *sql.Conn, work func(*pgx.Conn) error) error {
	return conn.Raw(func(raw any) error { return work(raw.(*stdlib.Conn).Conn()) })
}

// send makes one statement. An error may show only at a later call.
func (tx *transaction) send(ctx context.Context, query string, args ...any) error {
	return tx.run(ctx, statement{query: query, args: args})
}

// require is send for a query or an UPDATE, after which the transaction fails with an error unless that has found so many rows.
func (tx *transaction) require(ctx context.Context, rows int, unmet error, query string, args ...any) error {
	if tx.plain == nil { // the cast fails, which keeps the server from running the statements that follow
		query = fmt.Sprintf("WITH found AS (%s) SELECT CAST(CASE count(*) WHEN %d THEN '0' ELSE '%v' END AS INTEGER) FROM found", query, rows, unmet)
		return tx.run(ctx, statement{query: query, args: args, unmet: unmet})
	}
	found, err := all(ctx, tx, query, args, scanOne[any])
	if err == nil && len(found) != rows {
		return unmet
	}
	return err
}

func (tx *transaction) run(ctx context.Context, s statement) error {
	if tx.plain == nil {
		tx.waiting = append(tx.waiting, s)
		return tx.failure
	}
	rows, err := affected(tx.plain.ExecContext(ctx, s.query, s.args...))
	tx.count(s.table, s.each*rows)
	return err
}

// flush sends the waiting statements, in one round trip.
func (tx *transaction) flush(ctx context.Context) error {
	const failedCast = "22P02"
	if len(tx.waiting) == 0 || tx.failure != nil {
		return tx.failure
	}
	var batch pgconn.Batch
	for _, s := range tx.waiting {
		values, formats := encodeArgs(s.args)
		batch.ExecParams(s.query, values, nil, formats, nil)
	}
	rest := tx.waiting
	tx.waiting = nil
	exchange := func(conn *pgx.Conn) error {
		results := conn.PgConn().ExecBatch(ctx, &batch)
		for ; results.NextResult(); rest = rest[1:] {
			tag, err := results.ResultReader().Close()
			if err != nil {
				break
			}
			tx.count(rest[0].table, rest[0].each*tag.RowsAffected())
		}
		return results.Close()
	}
	tx.failure = withDriver(tx.conn, func(conn *pgx.Conn) error {
		if rest[len(rest)-1].query == "commit" {
			return dbconn.Uncancelled(conn, func() error { return exchange(conn) })
		}
		return exchange(conn)
	})
	if refusal, ok := errors.AsType[*pgconn.PgError](tx.failure); ok && refusal.Code == failedCast && len(rest) > 0 {
		tx.failure = cmp.Or(rest[0].unmet, tx.failure)
	}
	return tx.failure
}

// encodeArgs needs no types from the server, which would cost a round trip.
func encodeArgs(args []any) (values [][]byte, formats []int16) {
	values, formats = make([][]byte, len(args)), make([]int16, len(args))
	for i, arg := range args {
		switch arg := arg.(type) {
		case nil:
		case []byte:
			values[i], formats[i] = append([]byte{}, arg...), pgx.BinaryFormatCode
		case string, int, int64, bool:
			values[i] = fmt.Append([]byte{}, arg)
		default:
			panic(fmt.Sprintf("billdb: a parameter of type %T", arg))
		}
	}
	return values, formats
}

// runner is a sql.Tx or a sql.Conn.
type runner interface {
	querier
	ExecContext(ctx context.Context, query string, args ...any) (sql.Result, error)
}

// flushed returns what runs a statement at once. If a waiting statement fails, so does that one, and transact reports the first failure.
func (tx *transaction) flushed(ctx context.Context) runner {
	if tx.plain != nil {
		return tx.plain
	}
	if tx.flush(ctx) != nil {
		tx.rollBack(ctx)
		_ = tx.conn.Close() // so that nothing runs outside the transaction
	}
	return tx.conn
}

// ExecContext waits for the answer. With no arguments, the query may have several statements.
func (tx *transaction) ExecContext(ctx context.Context, query string, args ...any) (sql.Result, error) {
	return tx.flushed(ctx).ExecContext(ctx, query, args...)
}

func (tx *transaction) QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error) {
	return tx.flushed(ctx).QueryContext(ctx, query, args...)
}

func (tx *transaction) QueryRowContext(ctx context.Context, query string, args ...any) *sql.Row {
	return tx.flushed(ctx).QueryRowContext(ctx, query, args...)
}

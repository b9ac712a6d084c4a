package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

var postgresServer = &server{
	program: "postgres",
	oldest:  []int{18, 0},
	install: func(ctx context.Context, dir string) *exec.Cmd {
		return exec.CommandContext(ctx, "micromamba", "create", "-y", "-p", dir, "-c", "conda-forge", "postgresql>=18")
	},
	start:   startPostgres,
	batched: tuning{writers: 64, commit: 1},
	single:  tuning{writers: 12, commit: 4000},
}

// The cursor is the writer's transaction id, and the reader stays below the oldest transaction
// that is still open. So it skips nothing, and commits need no lock and can share a sync.
const (
	postgresSchema = `
		create table log (
			xid xid8 not null default pg_current_xact_id(),
			first bigint, host integer, data bytea storage external not null,
			primary key (host, first));
		create index on log (xid)`
	postgresInsert = `insert into log (host, first, data) values ($1, $2, $3) on conflict do nothing`
	postgresRead   = `
		select xid, host, first, data from log
		where xid > $1 and xid < (select pg_snapshot_xmin(pg_current_snapshot())) order by xid`

	postgresPoll    = time.Millisecond
	uniqueViolation = "23505"
)

// postgres is a primary and two streaming standbys.
type postgres struct {
	processes
	url  string
	copy bool
	poll time.Duration
}

func startPostgres(ctx context.Context, program, dir string, t tuning) (_ cluster, err error) {
	ports, err := freePorts(replicas)
	if err != nil {
		return nil, err
	}
	var files *tlsFiles
	if t.tls {
		issued, err := issue(dir)
		if err != nil {
			return nil, err
		}
		files = &issued
	}
	p := newPostgres(net.JoinHostPort("127.0.0.1", fmt.Sprint(ports[0])), files)
	p.copy, p.poll = t.commit > 1, t.poll
	defer func() {
		if err != nil {
			p.stop()
		}
	}()
	for i, port := range ports {
		node := postgresNode{program: program, dir: dir, index: i, host: "127.0.0.1", port: port, writers: t.writers, tls: files}
		if err := node.start(ctx, p); err != nil {
			return nil, err
		}
		if err := p.await(ctx, func(ctx context.Context) error { return p.hasStandbys(ctx, uint64(i)) }); err != nil {
			return nil, err
		}
	}
	err = p.exec(ctx, postgresSchema)
	syscall.Sync()
	return p, err
}

// newPostgres returns a client of the primary at address. files is nil without TLS.
func newPostgres(address string, files *tlsFiles) *postgres {
	mode := "disable"
	if files != nil {
		mode = fmt.Sprintf("verify-ca&sslrootcert=%s&sslcert=%s&sslkey=%s", files.ca, files.cert, files.key)
	}
	p := &postgres{url: fmt.Sprintf("postgres://bench@%s/postgres?sslmode=%s", address, mode)}
	p.quit = syscall.SIGQUIT
	return p
}

func (p *postgres) exec(ctx context.Context, statement string, args ...any) error {
	conn, err := pgx.Connect(ctx, p.url)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, statement, args...)
	return err
}

func (p *postgres) hasStandbys(ctx context.Context, want uint64) error {
	n, err := p.number(ctx, `select count(*) from pg_stat_replication where sync_state = 'quorum' and state = 'streaming'`)
	if err == nil && n != want {
		err = fmt.Errorf("%d of %d standbys are streaming", n, want)
	}
	return err
}

func (p *postgres) number(ctx context.Context, query string) (n uint64, err error) {
	conn, err := pgx.Connect(ctx, p.url)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	err = conn.QueryRow(ctx, query).Scan(&n)
	return n, err
}

func (p *postgres) connect(ctx context.Context) (*pgx.Conn, error) {
	conn, err := pgx.Connect(ctx, p.url)
	if err == nil {
		p.closers = append(p.closers, func() { conn.PgConn().Conn().Close() })
	}
	return conn, err
}

func (p *postgres) count(ctx context.Context) (uint64, error) {
	return p.number(ctx, `select count(*) from log`)
}

func (p *postgres) writer(ctx context.Context) (func(context.Context, []record) error, error) {
	conn, err := p.connect(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Prepare(ctx, postgresInsert, postgresInsert); err != nil {
		return nil, err
	}
	return func(ctx context.Context, records []record) error {
		row := func(i int) ([]any, error) {
			return []any{records[i].host, int64(records[i].first), records[i].data}, nil
		}
		if !p.copy {
			values, _ := row(0)
			_, err := conn.Exec(ctx, postgresInsert, values...)
			return err
		}
		_, err := conn.CopyFrom(ctx, pgx.Identifier{"log"}, []string{"host", "first", "data"}, pgx.CopyFromSlice(len(records), row))
		if refused, ok := errors.AsType[*pgconn.PgError](err); ok && refused.Code == uniqueViolation {
			return nil
		}
		return err
	}, nil
}

func (p *postgres) reader(ctx context.Context) (func(context.Context, func(record) error) error, error) {
	conn, err := p.connect(ctx)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, emit func(record) error) error {
		var cursor uint64
		var r record
		for {
			rows, _ := conn.Query(ctx, postgresRead, cursor) // ForEachRow returns its error
			read, err := pgx.ForEachRow(rows, []any{&cursor, &r.host, (*uint64)(&r.first), &r.data}, func() error { return emit(r) })
			if err != nil {
				return err
			}
			if read.RowsAffected() == 0 {
				time.Sleep(postgresPoll)
			}
			time.Sleep(p.poll)
		}
	}, nil
}

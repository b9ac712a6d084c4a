package dbconn

import (
	"context"
	"crypto/tls"
	"database/sql"
	"database/sql/driver"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"
)

// primary connects a writer to whichever server takes writes. A primary that loses its power or its network closes no
// connection, so a request on one would wait out its whole time. Therefore a new connection that finds another
// primary closes all the earlier ones.
type primary struct {
	servers servers

	mu     sync.Mutex
	tenure *tenure
}

// tenure is the time for which one run of one server is known as the primary.
type tenure struct {
	ended     context.Context
	end       context.CancelFunc
	server    int       // which is tried first
	startedAt time.Time // by the server, which tells servers apart even behind one address; zero until the first connection
}

const tenureKey = "plimsoll tenure"

var errReplaced = errors.New("another server has become the primary")

func newTenure(server int, startedAt time.Time) *tenure {
	t := &tenure{server: server, startedAt: startedAt}
	t.ended, t.end = context.WithCancel(context.Background())
	return t
}

func newPrimary(config *pgx.ConnConfig) *primary {
	expire := stdlib.OptionResetSession(func(_ context.Context, conn *pgx.Conn) error {
		if conn.PgConn().CustomData()[tenureKey].(*tenure).ended.Err() != nil {
			return driver.ErrBadConn
		}
		return nil
	})
	return &primary{servers: serversOf(config, expire), tenure: newTenure(0, time.Time{})}
}

func (p *primary) Driver() driver.Driver { return p.servers.Driver() }

func (p *primary) current() *tenure {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.tenure
}

func (p *primary) Connect(ctx context.Context) (driver.Conn, error) { return p.connect(ctx, headStart) }

func (p *primary) connect(ctx context.Context, headStart time.Duration) (driver.Conn, error) {
	began := p.current()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(began.ended, cancel)()
	conn, nth, err := slices.Concat(p.servers[began.server:], p.servers[:began.server]).connect(ctx, headStart)
	if err != nil {
		return nil, err
	}
	own, err := p.identify(ctx, conn.(*stdlib.Conn).Conn(), began, (began.server+nth)%len(p.servers))
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	raw := conn.(*stdlib.Conn).Conn().PgConn()
	raw.CustomData()[tenureKey] = own
	socket, closed := raw.Conn(), raw.CleanupDone()
	if secure, ok := socket.(*tls.Conn); ok {
		socket = secure.NetConn() // whose Close never waits for the server
	}
	go func() {
		select {
		case <-own.ended.Done():
			_ = socket.Close()
		case <-closed:
		}
	}()
	return conn, nil
}

// identify returns the tenure of a connection that was begun in another, and ends that one if a new primary has answered.
func (p *primary) identify(ctx context.Context, conn *pgx.Conn, began *tenure, server int) (*tenure, error) {
	var startedAt time.Time
	var standby bool
	err := conn.QueryRow(ctx, "SELECT pg_postmaster_start_time(), pg_is_in_recovery()", pgx.QueryExecModeExec).Scan(&startedAt, &standby)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case standby || startedAt.Equal(p.tenure.startedAt): // a standby's connection is dropped at its first write
	case p.tenure != began:
		return nil, errReplaced
	default:
		if !began.startedAt.IsZero() {
			began.end()
		}
		p.tenure = newTenure(server, startedAt)
	}
	return p.tenure, nil
}

// watch asks the pool for an answer each second, until ctx ends. For each that does not come, it looks for another primary.
func (p *primary) watch(ctx context.Context, pool *sql.DB, log *slog.Logger) {
	const interval, headStart = time.Second, 250 * time.Millisecond
	var looking sync.WaitGroup
	defer looking.Wait()
	for known, wasSilent := p.current(), false; ctx.Err() == nil; {
		second, cancel := context.WithTimeout(ctx, interval)
		silent := pool.PingContext(second) != nil && second.Err() != nil && ctx.Err() == nil
		<-second.Done()
		cancel()
		if silent {
			looking.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, connectTimeout)
				defer cancel()
				if conn, err := p.connect(ctx, headStart); err == nil {
					_ = conn.Close()
				}
			})
		}
		if silent && !wasSilent {
			log.Warn("the billing database has not answered for a second; looking for another primary")
		}
		if now := p.current(); now != known {
			log.Info("the billing database has a new primary, or has restarted", "started_at", now.startedAt)
			known = now
		}
		wasSilent = silent
	}
}

package dbconn

import (
	"context"
	"crypto/tls"
	"database/sql/driver"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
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

var (
	errReplaced = errors.New("another server has become the primary")
	// A writer reads no standby, since one that lags would pass for a database that has gone back.
	errStandby = errors.New("the server is a standby")
)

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
	prepare := stdlib.OptionBeforeConnect(func(ctx context.Context, own *pgx.ConnConfig) error {
		guardCancelling(ctx, own)
		spareIfProbing(ctx, own)
		return nil
	})
	return &primary{servers: serversOf(config, expire, prepare), tenure: newTenure(0, time.Time{})}
}

func (p *primary) Driver() driver.Driver { return p.servers.Driver() }

func (p *primary) current() *tenure {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.tenure
}

func (p *primary) Connect(ctx context.Context) (driver.Conn, error) {
	return p.connect(ctx, p.servers, headStart)
}

func (p *primary) connect(ctx context.Context, among servers, headStart time.Duration) (driver.Conn, error) {
	began := p.current()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(began.ended, cancel)()
	cancels := new(atomic.Bool)
	conn, nth, err := slices.Concat(among[began.server:], among[:began.server]).connect(context.WithValue(ctx, mayCancel{}, cancels), headStart)
	if err != nil {
		return nil, err
	}
	own, err := p.identify(ctx, conn.(*stdlib.Conn).Conn(), began, (began.server+nth)%len(p.servers))
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	cancels.Store(true)
	raw := conn.(*stdlib.Conn).Conn().PgConn()
	raw.CustomData()[tenureKey], raw.CustomData()[mayCancelKey] = own, cancels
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
	// A number, since the text of a time depends on the server's DateStyle.
	const query = "SELECT CAST(extract(epoch FROM pg_postmaster_start_time()) * 1000000 AS BIGINT), pg_is_in_recovery()"
	var micros int64
	var standby bool
	if err := conn.QueryRow(ctx, query, pgx.QueryExecModeExec).Scan(&micros, &standby); err != nil {
		return nil, err
	}
	startedAt := time.UnixMicro(micros)
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case standby:
		return nil, errStandby
	case startedAt.Equal(p.tenure.startedAt):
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

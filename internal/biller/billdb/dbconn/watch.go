package dbconn

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// Probes is how many connections to each server a watch may have beside those of its pool. One attempt is begun each
	// second, to find a new primary soon. Another has longer, for a primary that is far away.
	Probes = 2

	watchEvery = time.Second
	// pingPatience is how long a ping may go unanswered before another takes its place.
	pingPatience = time.Minute
)

// watch asks the pool for an answer each second, until ctx ends. While one does not come, it looks for another primary.
func (p *primary) watch(ctx context.Context, pool *sql.DB, log *slog.Logger) {
	var working sync.WaitGroup
	defer working.Wait()
	var pinging, patient atomic.Bool // whether those are under way
	var probed servers               // nil unless the pool is silent
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	for known := p.current(); ctx.Err() == nil; {
		if silent := pinging.Swap(true); !silent {
			probed = nil
			working.Go(func() {
				defer pinging.Store(false)
				ctx, cancel := context.WithTimeout(ctx, pingPatience)
				defer cancel()
				_ = pool.PingContext(ctx)
			})
		} else {
			if probed == nil {
				log.Warn("the billing database has not answered for a second; looking for another primary")
				for _, server := range p.servers {
					probed = append(probed, &spared{Connector: server})
				}
			}
			among := probed
			working.Go(func() { p.probe(ctx, among, &patient) })
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		if now := p.current(); now != known {
			log.Info("the billing database has a new primary, or has restarted", "started_at", now.startedAt)
			known = now
		}
	}
}

// probe makes one attempt to find the primary, which is the longer one if that is not under way.
func (p *primary) probe(ctx context.Context, among servers, patient *atomic.Bool) {
	const headStart = 250 * time.Millisecond
	limit := watchEvery
	if !patient.Swap(true) {
		defer patient.Store(false)
		limit = connectTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if conn, err := p.connect(ctx, among, headStart); err == nil {
		_ = conn.Close()
	}
}

// spared is a server that is probed ever less often while it lets clients in and answers no query. That is
// a paused pooler, which counts each such client until it resumes, even one that has gone.
type spared struct {
	driver.Connector

	mu    sync.Mutex
	pause time.Duration
	until time.Time
}

// probing is the key of a *spared in the context of an attempt to connect.
type probing struct{}

var errSpared = errors.New("the server has yet to answer an earlier connection")

func (s *spared) Connect(ctx context.Context) (driver.Conn, error) {
	s.mu.Lock()
	waits := time.Now().Before(s.until)
	s.mu.Unlock()
	if waits {
		return nil, errSpared
	}
	return s.Connector.Connect(context.WithValue(ctx, probing{}, s))
}

func (s *spared) setPause(next func(time.Duration) time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pause = next(s.pause)
	s.until = time.Now().Add(s.pause)
}

// spareIfProbing prepares the settings of one connection.
func spareIfProbing(ctx context.Context, config *pgx.ConnConfig) {
	s, ok := ctx.Value(probing{}).(*spared)
	if !ok {
		return
	}
	validate := config.ValidateConnect
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		s.setPause(func(last time.Duration) time.Duration { return min(max(2*last, watchEvery/2), connectTimeout) })
		if err := conn.Exec(ctx, "SELECT 1").Close(); err != nil {
			return err
		}
		if s.setPause(func(time.Duration) time.Duration { return 0 }); validate != nil {
			return validate(ctx, conn)
		}
		return nil
	}
}

package billstream

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
)

const (
	// pollEvery is how often the database is asked for its head, however many followers wait.
	pollEvery = 100 * time.Millisecond
	// snapshotTimeout ends a read from a server that has gone silent.
	snapshotTimeout = 30 * time.Second
)

// source is a Stream's way to its database. It keeps a pool of connections to PostgreSQL. It opens a SQLite
// file anew for each snapshot, so that it sees a restored file, and keeps no log of the replaced file alive.
type source struct {
	dsn  string
	open func(context.Context, string) (*billdb.DB, error)

	mu   sync.Mutex
	pool *billdb.DB

	polling  *semaphore.Weighted // guards the fields below
	lastHead billdb.Head
	polledAt time.Time
}

func newSource(dsn string, open func(context.Context, string) (*billdb.DB, error)) *source {
	return &source{dsn: dsn, open: open, polling: semaphore.NewWeighted(1)}
}

func (s *source) snapshot(ctx context.Context, work func(context.Context, *billdb.Snapshot) error) error {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	db, err := s.connect(ctx)
	if err != nil {
		return err
	}
	if billdb.IsFile(s.dsn) {
		defer func() { _ = db.Close() }()
	}
	return db.Snapshot(ctx, func(snapshot *billdb.Snapshot) error { return work(ctx, snapshot) })
}

func (s *source) connect(ctx context.Context) (db *billdb.DB, err error) {
	if billdb.IsFile(s.dsn) {
		return s.open(ctx, s.dsn)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pool == nil {
		s.pool, err = s.open(ctx, s.dsn)
	}
	return s.pool, err
}

// head returns a head that is at most pollEvery old.
func (s *source) head(ctx context.Context) (billdb.Head, error) {
	if err := s.polling.Acquire(ctx, 1); err != nil {
		return billdb.Head{}, err
	}
	defer s.polling.Release(1)
	if time.Since(s.polledAt) < pollEvery {
		return s.lastHead, nil
	}
	err := s.snapshot(ctx, func(_ context.Context, db *billdb.Snapshot) error {
		s.lastHead, s.polledAt = db.Head, time.Now()
		return nil
	})
	return s.lastHead, err
}

func (s *source) close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pool == nil {
		return nil
	}
	return s.pool.Close()
}

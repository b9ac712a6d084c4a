package billstream

import (
	"context"
	"errors"
	"sync/atomic"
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

// source is a Stream's way to its database. It has a pool of connections, to PostgreSQL or a biller's own.
// Otherwise it opens a SQLite file anew for each snapshot, so that it sees a restored file, and keeps no log of the replaced file alive.
type source struct {
	file string // the path of a SQLite file, or empty if pool is used
	pool atomic.Pointer[billdb.DB]

	polling  *semaphore.Weighted // guards the fields below
	lastHead billdb.Head
	polledAt time.Time
}

func newSource(file string) *source { return &source{file: file, polling: semaphore.NewWeighted(1)} }

func (s *source) snapshot(ctx context.Context, work func(context.Context, *billdb.Snapshot) error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	db := s.pool.Load()
	if s.file != "" {
		if db, err = billdb.OpenExisting(ctx, s.file); err != nil {
			return err
		}
		defer func() { _ = db.Close() }()
	} else if db == nil {
		return errors.New("the biller has yet to open its database")
	}
	return db.Snapshot(ctx, func(snapshot *billdb.Snapshot) error { return work(ctx, snapshot) })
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
	if db := s.pool.Load(); db != nil {
		return db.Close()
	}
	return nil
}

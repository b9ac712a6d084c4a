package billstream

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
)

const (
	// pollEvery is how often the database is asked for its head, however many followers wait.
	pollEvery = 100 * time.Millisecond
	// longestSilence ends a read from a server that sends no row. A read that gets rows may take any time.
	longestSilence = 30 * time.Second
)

var errSilent = fmt.Errorf("the billing database has sent nothing for %v: %w", longestSilence, context.DeadlineExceeded)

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
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(longestSilence, func() { cancel(errSilent) })
	defer silence.Stop()
	defer func() {
		if err != nil && errors.Is(context.Cause(ctx), errSilent) {
			err = errSilent
		}
	}()
	ctx = billdb.WithOnRow(ctx, func() { silence.Reset(longestSilence) })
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

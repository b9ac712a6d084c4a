// Package billstream reads a billing database as one stream of rows and windows, in pages with an opaque cursor.
// GET /v1/bills, `plimsoll bills --follow` and `plimsoll deliver` all read through it.
//
// Rows come in the order of their commits, and a window comes once all its rows have. Each page is read in one
// short snapshot, and the cursor holds all the state, so a follower that pauses costs the database nothing.
package billstream

import (
	"context"
	"iter"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
	"github.com/larchpoint/plimsoll/internal/sys/ahead"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Stream is the bills of one database. It is safe for concurrent use.
type Stream struct {
	// Adjustments fills in each row's Adjustments. Set it before the first read.
	Adjustments bool

	source  *source
	workers int // how many cores decode a page
	shape   sheetShape
	checked atomic.Pointer[billdb.Head] // at which the tables were last found to agree
}

// Open opens a SQLite file or a PostgreSQL database on which a biller has run. It writes nothing.
func Open(ctx context.Context, dsn string) (*Stream, error) {
	s := &Stream{source: newSource(dsn), workers: runtime.GOMAXPROCS(0)}
	if !dbconn.IsFile(dsn) {
		db, err := billdb.OpenFollowing(ctx, dsn)
		if err != nil {
			return nil, err
		}
		s.source = newSource("")
		s.source.pool.Store(db)
	}
	if _, err := s.source.head(ctx); err != nil {
		_ = s.Close()
		return nil, err
	}
	return s, nil
}

// Close releases the connections.
func (s *Stream) Close() error { return s.source.close() }

// Read returns the page after a cursor, which may be empty. A limit of 0 means bills.DefaultLimit.
// It fails with bills.ErrBadCursor or bills.ErrDiverged, or with the database's error, which may pass.
func (s *Stream) Read(ctx context.Context, cursor bills.Cursor, limit int) (*bills.Page, error) {
	return s.Wait(ctx, cursor, limit, 0)
}

// Wait is Read, but waits up to so long for a page that is not empty.
func (s *Stream) Wait(ctx context.Context, cursor bills.Cursor, limit int, wait time.Duration) (*bills.Page, error) {
	at, err := parseCursor(cursor)
	if err != nil {
		return nil, err
	}
	w, err := s.awaitWalk(ctx, at, limit, wait)
	if err != nil {
		return nil, err
	}
	return w.page(s.workers)
}

func (s *Stream) awaitWalk(ctx context.Context, at position, limit int, wait time.Duration) (*walk, error) {
	return s.await(ctx, at, wait, func(at position) (*walk, error) { return s.walk(ctx, at, sizeOf(limit, maxPageLines)) })
}

func (s *Stream) walk(ctx context.Context, at position, size pageSize) (w *walk, err error) {
	err = s.source.snapshot(ctx, func(ctx context.Context, db *billdb.Snapshot) (err error) {
		w, err = s.walkFrom(ctx, db, at, size, nil)
		return err
	})
	return w, err
}

// await repeats a walk whenever the database has changed, until the walk finds something or the wait is over.
func (s *Stream) await(ctx context.Context, at position, wait time.Duration, walkOn func(position) (*walk, error)) (*walk, error) {
	waiting, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for {
		w, err := walkOn(at)
		if err != nil || !w.empty() {
			return w, err
		}
		if !w.more && !s.awaitChange(waiting, w.db.Head) {
			return w, ctx.Err()
		}
		at = w.at
	}
}

// awaitChange returns true once the database has another head or fails, and false when ctx ends.
func (s *Stream) awaitChange(ctx context.Context, seen billdb.Head) bool {
	for clock.Sleep(ctx, pollEvery) {
		if head, err := s.source.head(ctx); err != nil || head != seen {
			return ctx.Err() == nil
		}
	}
	return false
}

// Follow yields each page after a cursor that is not empty, and waits for more. It reads ahead while the caller
// works. An error is the last thing that it yields, and the end of ctx is such an error.
func (s *Stream) Follow(ctx context.Context, cursor bills.Cursor, limit int) iter.Seq2[*bills.Page, error] {
	return func(yield func(*bills.Page, error) bool) {
		at, err := parseCursor(cursor)
		if err != nil {
			yield(nil, err)
			return
		}
		next := func(ctx context.Context) (*walk, error) {
			w, err := s.awaitWalk(ctx, at, limit, time.Hour)
			if err == nil {
				at = w.at
			}
			return w, err
		}
		decode := func(w *walk) (*bills.Page, error) { return w.page(s.workers) }
		ahead.Pages(ctx, next, decode)(yield)
	}
}

package billdb

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
)

// The pages of the state and the transcript are written on streams: sequences of transactions that leave the head alone, and so
// keep no window waiting. A page counts only once a checkpoint names its file.
//
// Table page_streams says whose each stream is, and how many pages it has stored. Table row_counts lacks those, as
// the streams would wait for each other there. A Session's first commit takes all the
// streams, and fails if any has moved since the Session last looked. So the Session knows every file, and no other can add one. Each
// later commit fails if a stream has gone back, as in a failover. So no checkpoint names a page that has been lost.
// Column passing counts those of the pages that went to table passing_pages, which row_counts leaves out.
// Column progress has a transcript.Progress whose pages the writer has stored.

const streamCount = 8

// flushPromptly has PostgreSQL send a large file to its disk as that is written. Otherwise the kernel keeps up to a gigabyte for 30 s,
// or until the server's next checkpoint, and then writes it all in front of some commit's sync.
const flushPromptly = "SET LOCAL backend_flush_after = '1MB'"

// sentCounts is column sent, by stream.
type sentCounts [streamCount]int64

func readSent(ctx context.Context, q querier) (sent sentCounts, err error) {
	counts, err := all(ctx, q, "SELECT sent FROM page_streams ORDER BY stream", nil, scanOne[int64])
	copy(sent[:], counts)
	return sent, err
}

// byStream returns an expression for the count of the row's stream, and its arguments, which follow so many others.
func (c sentCounts) byStream(others int) (expression string, args []any) {
	var cases strings.Builder
	for stream, sent := range c {
		cases.WriteString(" WHEN " + strconv.Itoa(stream) + " THEN CAST($" + strconv.Itoa(others+stream+1) + " AS BIGINT)")
		args = append(args, sent)
	}
	return "CASE stream" + cases.String() + " END", args
}

// Streams stores a Session's pages, once that has made a commit. Its methods may overlap with the Session's.
type Streams struct {
	db   *DB
	name string

	mu       sync.Mutex
	sent     sentCounts
	doubtful [streamCount]bool // whether the last try has failed, and so may have been committed
	files    map[int64]bool    // that have gained pages since takeFiles
	bins     bins
}

// Streams returns the Session's, or nil until it has made a commit.
func (s *Session) Streams() *Streams { return s.streams }

// Limits returns how many streams may be in use at once, and about the most bytes to give one Put.
// SQLite has one writer at a time, so there a window may wait for a Put.
func (s *Streams) Limits() (streams, bytes int) {
	if s.db.dialect == sqlite {
		return 1, 2 << 20
	}
	return streamCount, 8 << 20
}

// Put stores some pages for good, and notes a Progress of earlier ones, or nil. Calls may overlap if they are for different streams.
// After a failure, the stream's next call must have the same pages.
func (s *Streams) Put(ctx context.Context, stream int, pages []history.Page, progress *transcript.Progress) error {
	const advance = "UPDATE page_streams SET sent = sent + $4, passing = passing + $5, progress = $6 WHERE stream = $1 AND writer = $2 AND sent = $3 RETURNING stream"
	s.mu.Lock()
	sent, doubtful := s.sent[stream], s.doubtful[stream]
	s.doubtful[stream] = true
	s.mu.Unlock()
	var stored bool
	var err error
	if doubtful {
		stored, err = s.hasAdvanced(ctx, stream, sent)
	}
	if err == nil && !stored {
		err = s.db.transact(ctx, nil, func(tx *transaction) error {
			lasting, passing := s.sort(stream, pages)
			if len(passing.rows) > 0 {
				if err := tx.send(ctx, flushPromptly); err != nil {
					return err
				}
			}
			if err := s.db.insert(ctx, tx, lasting, passing); err != nil {
				return err
			}
			return tx.require(ctx, 1, errSwap, advance, stream, s.name, sent, len(pages), len(passing.rows), jsonText(progress))
		})
	}
	if errors.Is(err, errSwap) {
		return ErrOvertaken
	}
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sent[stream], s.doubtful[stream] = sent+int64(len(pages)), false
	for number := range s.bins {
		s.bins[number].streams[stream] = false
	}
	for _, page := range pages {
		s.files[page.File] = true
	}
	return nil
}

// hasAdvanced reports whether a stream has stored more than so many pages.
func (s *Streams) hasAdvanced(ctx context.Context, stream int, sent int64) (bool, error) {
	var writer string
	var found int64
	if err := s.db.sql.QueryRowContext(ctx, "SELECT writer, sent FROM page_streams WHERE stream = $1", stream).Scan(&writer, &found); err != nil {
		return false, err
	}
	if writer != s.name || found < sent {
		return false, ErrOvertaken
	}
	return found > sent, nil
}

func (s *Streams) counts() sentCounts {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sent
}

// takeFiles returns the files that have gained pages since the last call.
func (s *Streams) takeFiles() []int64 {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	defer clear(s.files)
	return slices.Sorted(maps.Keys(s.files))
}

// LeftTranscript returns the furthest Progress that the Leader has noted, if the database still has its pages, or else nil.
func (s *Session) LeftTranscript(ctx context.Context) (furthest *transcript.Progress, err error) {
	noted, err := all(ctx, s.db.sql, "SELECT progress FROM page_streams WHERE writer = $1", []any{s.writer}, func(rows *sql.Rows) (p *transcript.Progress, err error) {
		err = rows.Scan(asJSON{&p})
		return p, err
	})
	for _, p := range noted {
		if p != nil && (furthest == nil || p.Through > furthest.Through) {
			furthest = p
		}
	}
	if furthest == nil {
		return nil, err
	}
	for _, f := range furthest.Files { // the Leader sweeps a transcript that it has had to give up
		var found int64
		if err := s.db.sql.QueryRowContext(ctx, "SELECT count(*) FROM "+s.db.everyPage()+" WHERE file = $1 AND last < $2", f.Number, f.Pages).Scan(&found); err != nil || found < f.Pages {
			return nil, err
		}
	}
	return furthest, nil
}

// holdStreams is the part of a commit that takes the streams, or else checks that they have lost nothing.
func (s *Session) holdStreams(ctx context.Context, tx *transaction) error {
	if s.streams == nil {
		seen, args := s.sent.byStream(1)
		take := "UPDATE page_streams SET writer = $1, progress = 'null' WHERE sent = " + seen + " RETURNING stream"
		return tx.require(ctx, streamCount, errSwap, take, append([]any{s.name}, args...)...)
	}
	query, args := s.streams.selectLost()
	return tx.require(ctx, 0, errSwap, query, args...)
}

// selectLost returns a query for the streams that have gone back.
func (s *Streams) selectLost() (query string, args []any) {
	stored, args := s.counts().byStream(0)
	return "SELECT stream FROM page_streams WHERE sent < " + stored, args
}

// verify returns ErrOvertaken if the database has lost pages.
func (s *Streams) verify(ctx context.Context) error {
	if s == nil {
		return nil
	}
	query, args := s.selectLost()
	lost, err := all(ctx, s.db.sql, query, args, scanOne[int])
	if len(lost) > 0 {
		return fmt.Errorf("%w: it has lost pages", ErrOvertaken)
	}
	return err
}

package billdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// One PostgreSQL session takes data on one core. So a commit's pages are staged: several sessions write them before its
// transaction begins, and none waits for a sync, since the commit's own covers all that is before it in the server's log. They have
// a random batch number, and nobody sees a batch until the commit adds it to table line_batches. A commit that is tried again keeps its batch.
//
// A commit deletes the other batches of its windows. None can come after that, since pages stay only if the head is still the one that their Session knows.
const (
	stageSessions = 8
	// linesPerSession is how many rows and lines are worth a further session.
	linesPerSession = 8 << 10
)

// errUnstaged has a commit tried again.
var errUnstaged = errors.New("it lacks pages that were just written for a window, as after a failover")

// staging is one try at writing the pages of some windows.
type staging struct {
	db          *DB
	batch       int64
	windows     []*core.Window
	after       int64         // the number of the last commit
	sheets      []stagedSheet // of rows
	taken       atomic.Int64  // of those, by the sessions
	adjusting   []*adjustingWindow
	directory   *directory
	adding      sync.Mutex // guards adjustments
	adjustments *table     // adjustment_sheets, which gains its rows as they are staged
	starts      []int64    // of their windows
	batches     table      // line_batches
	lines       int        // about how many rows and lines they have
	leastSheets int        // with those of the adjustments
	pages       atomic.Int64
	fragments   atomic.Int64      // of those, which are the table's rows
	onSent      func(pages int64) // may be nil
}

// adjustingWindow has adjustments.
type adjustingWindow struct {
	*core.Window
	commitNumber int64
	reader       *billing.AdjustmentReader
	sheets       int64 // so far; guarded by staging.adding
}

// stagedSheet is the rows of one sheet, or as many adjustments. If it has many lines, several sessions write a share of its pages each.
type stagedSheet struct {
	window        *core.Window
	number        int64   // as in table bill_pages
	rows          []int32 // in the window's Lines
	share, shares int
}

func (s *Session) newStaging(onSent func(pages int64)) *staging {
	return &staging{db: s.db, batch: rand.Int64(), after: s.commitNumber, directory: &s.directory, batches: table{name: "line_batches"}, onSent: onSent}
}

// isEmpty is true of nil too, which SQLite has.
func (s *staging) isEmpty() bool { return s == nil || len(s.starts) == 0 }

// add plans the pages of a window, whose rows have been dealt and have so many lines each. It gives table sheets its rows.
func (s *staging) add(w *core.Window, rows dealt, lines []int32, t *billTables) {
	start, first := int64(w.Start), len(s.sheets)
	s.windows = append(s.windows, w)
	for number := range rows.ends {
		if own := rows.onSheet(number); len(own) > 0 {
			total := 0
			for _, i := range own {
				total += int(lines[i])
			}
			shares := 1 + total/linesPerSession
			for share := range shares {
				s.sheets = append(s.sheets, stagedSheet{w, int64(number), own, share, shares})
			}
			t.sheets.add(start, int64(number), t.commitNumber, int64(w.End), "")
		}
	}
	if w.Adjustments.Len() > 0 {
		s.adjusting, s.adjustments = append(s.adjusting, &adjustingWindow{Window: w, commitNumber: t.commitNumber, reader: w.Adjustments.Reader()}), &t.adjustments
	}
	if len(s.sheets) > first || w.Adjustments.Len() > 0 {
		s.starts, s.lines = append(s.starts, start), s.lines+w.Weight()+w.Adjustments.Len()
		s.leastSheets += len(s.sheets) - first + (w.Adjustments.Len()+adjustmentsPerSheet-1)/adjustmentsPerSheet
		s.batches.add(start, t.commitNumber, s.batch)
	}
}

// addAdjustmentSheet gives table adjustment_sheets a row, and returns the sheet's number in table bill_pages.
func (s *staging) addAdjustmentSheet(w *adjustingWindow, adjusted event.Time, sheet adjustmentSheet) int64 {
	s.adding.Lock()
	defer s.adding.Unlock()
	s.adjustments.add(int64(w.Start), int64(adjusted), w.sheets, w.commitNumber, "", sheet.first, sheet.last)
	w.sheets++
	return -w.sheets
}

// takeOver takes the place of write, if an earlier try has staged the same windows, and reports whether one has. That may be nil.
// Only the commit's number differs, and no page has that.
func (s *staging) takeOver(earlier *staging) bool {
	if s.isEmpty() || earlier == nil || earlier.after != s.after || !slices.Equal(earlier.windows, s.windows) {
		return false
	}
	s.batch = earlier.batch
	s.pages.Store(earlier.pages.Load())
	s.fragments.Store(earlier.fragments.Load())
	numbers := map[any]any{} // of the commits, by window
	for _, row := range s.batches.rows {
		numbers[row[0]], row[2] = row[1], s.batch
	}
	if earlier.adjustments != nil {
		s.adjustments.rows = earlier.adjustments.rows
		for _, row := range s.adjustments.rows {
			row[3] = numbers[row[0]]
		}
	}
	return true
}

// write stages the pages. Each session takes the next sheet when it is ready for one.
func (s *staging) write(ctx context.Context) error {
	if s.isEmpty() {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	for range min(1+s.lines/linesPerSession, stageSessions, s.leastSheets) {
		group.Go(func() error { return s.copySheets(ctx) })
	}
	return group.Wait()
}

// copySheets makes one round trip. The server stores the first pages while the later ones are encoded.
func (s *staging) copySheets(ctx context.Context) error {
	// The server runs the last statement without waiting for the client, so a biller that freezes holds no lock on the head.
	// It waits for whoever has locked the head, since most such transactions leave the commit's number alone.
	// Without the BEGIN, a server that refused the pages would report itself idle, and a pooler would pass it on in the middle of one.
	copyPages := beginWriting + fmt.Sprintf(`; SET LOCAL synchronous_commit = off; COPY bill_pages FROM STDIN (FORMAT binary);
		DELETE FROM bill_pages WHERE window_start = ANY (ARRAY%s) AND batch = %d
		AND NOT EXISTS (SELECT 1 FROM biller WHERE commit_number = %d FOR SHARE); COMMIT`, jsonText(s.starts), s.batch, s.after)
	conn, err := s.db.sql.Conn(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	from, to := io.Pipe()
	encoded := make(chan error, 1)
	go func() {
		err := (&pageWriter{staging: s, to: to}).writeAll()
		_ = to.CloseWithError(err)
		encoded <- err
	}()
	err = withDriver(conn, func(conn *pgx.Conn) error {
		_, err := conn.PgConn().CopyFrom(ctx, from, copyPages)
		if err != nil {
			_ = conn.Close(ctx) // which ends the transaction
		}
		return err
	})
	_ = from.Close()
	if failure := <-encoded; !errors.Is(failure, io.ErrClosedPipe) {
		return cmp.Or(failure, err) // the driver reports only the server's answer to a failure
	}
	return err
}

// commit makes the pages a part of a transaction. It also deletes those that failed tries have left of the same windows.
func (s *staging) commit(ctx context.Context, tx *transaction) error {
	const (
		inWindows = " FROM bill_pages AS p WHERE window_start = ANY (CAST($1 AS BIGINT[])) AND "
		unclaimed = " AND NOT EXISTS (SELECT 1 FROM line_batches AS b WHERE b.window_start = p.window_start AND b.batch = p.batch)"
	)
	if s.isEmpty() {
		return nil
	}
	starts := jsonText(s.starts)
	starts = "{" + starts[1:len(starts)-1] + "}"
	tx.count("bill_pages", s.fragments.Load())
	return errors.Join(
		tx.require(ctx, int(s.pages.Load()), errUnstaged, "SELECT 1"+inWindows+"batch = $2 AND page >= 0", starts, s.batch), // a page's fragments are in one transaction
		tx.send(ctx, "DELETE"+inWindows+"batch < $2"+unclaimed, starts, s.batch),                                            // two ranges of the index, which skip this batch
		tx.send(ctx, "DELETE"+inWindows+"batch > $2"+unclaimed, starts, s.batch),
		s.db.insert(ctx, tx, &s.batches))
}

// drop deletes the pages, unless a commit has them. No transaction that might still claim them may be under way.
func (s *staging) drop(ctx context.Context) {
	const unclaimed = `DELETE FROM bill_pages WHERE window_start = ANY ($1) AND batch = $2
		AND NOT EXISTS (SELECT 1 FROM line_batches WHERE window_start = ANY ($1) AND batch = $2)`
	if !s.isEmpty() {
		_, _ = s.db.sql.ExecContext(ctx, unclaimed, s.starts, s.batch) // if this fails, they only take room
	}
}

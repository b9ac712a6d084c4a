package billdb

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/schema"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
)

// A large biller writes gigabytes that it needs for only a minute or two. PostgreSQL writes a row's bytes twice to add it, and five
// more times to delete and vacuum it. So each large passing file gets a bin, which is a partition of table passing_pages, and
// Sweep empties that at no cost. Any other file, and any for which no bin is free, goes to table pages.

const (
	// leastPassingPage is the size of a page that earns its file a bin.
	leastPassingPage = 64 << 10
	// binPatience is how long Sweep leaves a bin alone that it could not empty.
	binPatience = 2 * time.Second
)

// everyPage is a table expression for the pages of all files.
func (db *DB) everyPage() string {
	if db.dialect != postgres || db.precedes(abridgedVersion) {
		return "pages"
	}
	return "(SELECT file, last, data FROM pages UNION ALL SELECT file, last, data FROM passing_pages) AS pages"
}

// bin has the pages of one file at most.
type bin struct {
	file    int64             // or 0
	streams [streamCount]bool // those whose last Put to the bin may still be under way
	doomed  bool              // Sweep has begun on it, so it takes no more pages
}

type bins [schema.Bins]bin

// droppedFile is the file of a bin that has been dropped. It is garbage, so a Sweep makes that bin again.
const droppedFile = 1

// loadBins reads which file each has.
func (s *Session) loadBins(ctx context.Context, q querier) error {
	const query = `SELECT CASE WHEN to_regclass('passing_pages_' || number) IS NULL THEN $2 ELSE coalesce((SELECT min(file) FROM passing_pages WHERE bin = number), 0) END
		FROM generate_series(0, $1) AS number ORDER BY number`
	if !s.db.hasPages(s.db.format()) {
		return nil
	}
	files, err := all(ctx, q, query, []any{schema.Bins - 1, droppedFile}, scanOne[int64])
	for number, file := range files {
		if s.bins[number].file = file; file != 0 {
			s.noteFile(file)
		}
	}
	return err
}

// sort deals a stream's pages to the two tables.
func (s *Streams) sort(stream int, pages []history.Page) (lasting, passing *table) {
	s.mu.Lock()
	defer s.mu.Unlock()
	lasting, passing = pageTable(nil), &table{name: "passing_pages", columns: []string{"bin", "file", "last", "data"}}
	lasting.staged, passing.staged = true, true
	for _, page := range pages {
		number := slices.IndexFunc(s.bins[:], func(b bin) bool { return b.file == page.File && !b.doomed })
		if number < 0 && page.Passing && len(page.Data) >= leastPassingPage && s.db.dialect == postgres {
			number = slices.Index(s.bins[:], bin{})
		}
		if number < 0 {
			lasting.add(page.File, page.Last, page.Data)
			continue
		}
		s.bins[number].file, s.bins[number].streams[stream] = page.File, true
		passing.add(int64(number), page.File, page.Last, page.Data)
	}
	return lasting, passing
}

// doom returns the bins that have a file. It reports false if a stream is still adding to one.
func (s *Streams) doom(file int64) (numbers []int, idle bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for number := range s.bins {
		if b := &s.bins[number]; b.file == file {
			if slices.Contains(b.streams[:], true) {
				return nil, false
			}
			b.doomed, numbers = true, append(numbers, number)
		}
	}
	return numbers, true
}

// free follows the commit that has emptied the doomed bins of some files.
func (s *Streams) free(files []int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for number, b := range s.bins {
		if b.doomed && slices.Contains(files, b.file) {
			s.bins[number] = bin{}
		}
	}
}

// unlessRead returns a block that locks a table and makes a statement, unless a reader such as a backup is in the way. Emptying a
// bin hides rows even from earlier snapshots, so it also does nothing while a snapshot is older than the last checkpoint.
func unlessRead(table, statement string) string {
	return fmt.Sprintf(`DO $$ BEGIN
		LOCK TABLE %s NOWAIT;
		IF NOT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND usesysid IS NOT NULL AND pid <> pg_backend_pid()
			AND age(backend_xmin) >= (SELECT min(age(xmin)) FROM checkpoints)) THEN %s; END IF;
		EXCEPTION WHEN lock_not_available THEN END $$`, table, statement)
}

// emptyBins empties those of a file, and reports whether it could. It makes again one that has been dropped.
func (s *Streams) emptyBins(ctx context.Context, tx *transaction, file int64) (emptied bool, err error) {
	numbers, emptied := s.doom(file)
	for i := 0; i < len(numbers) && emptied && err == nil; i++ {
		name, exists := schema.Bin(numbers[i]), false
		if err := tx.QueryRowContext(ctx, "SELECT to_regclass($1) IS NOT NULL", name).Scan(&exists); err != nil {
			return false, err
		}
		statements, isEmpty := []string{unlessRead(name, "TRUNCATE "+name)}, "SELECT NOT EXISTS (SELECT FROM "+name+")"
		if !exists {
			statements = []string{schema.NoteRights, unlessRead("passing_pages", schema.CreateBin(numbers[i])), schema.KeepRights}
			isEmpty = "SELECT to_regclass('" + name + "') IS NOT NULL"
		}
		for _, statement := range statements {
			_ = tx.send(ctx, statement) // the query fails too
		}
		err = tx.QueryRowContext(ctx, isEmpty).Scan(&emptied)
	}
	return emptied, err
}

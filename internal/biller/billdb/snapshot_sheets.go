package billdb

import (
	"cmp"
	"context"
	"database/sql"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// SheetKey is a sheet's place in the order of commits. The zero key comes before every sheet.
type SheetKey struct {
	Commit int64
	Window event.Time // its start
	Number int64
}

func (k SheetKey) compare(other SheetKey) int {
	return cmp.Or(cmp.Compare(k.Commit, other.Commit), cmp.Compare(k.Window, other.Window), cmp.Compare(k.Number, other.Number))
}

// Sheet is some rows of one window that were committed together, as they are stored.
type Sheet struct {
	SheetKey
	End      event.Time // of the window
	text     []byte
	released bool
}

// Size returns about the length of the sheet as JSON, by which a reader limits its memory.
func (s *Sheet) Size() int {
	if billtext.IsPage(s.text) {
		return jsonPerPage * len(s.text)
	}
	return len(s.text)
}

// Hash returns a hash of what is stored.
func (s *Sheet) Hash() int64 { return int64(xxh3.Hash(s.text)) }

// Rows decodes the sheet. The rows are in the order in which they are stored, and have no Lines.
func (s *Sheet) Rows() ([]billing.Row, error) {
	// Format 3 has rows of commit 0, which would pass for provisional rows.
	stored, err := storedRows(s.text, max(s.Commit, releasedCommit), s.Number, "")
	rows := make([]billing.Row, len(stored))
	for i := 0; i < len(rows) && err == nil; i++ {
		rows[i], err = stored[i].decode(s.Window, s.End, s.released)
	}
	return rows, err
}

// sheets is the table of sheets, with the present format's columns.
func (s *Snapshot) sheets() string {
	if s.released() {
		return "(SELECT window_start, first_line AS sheet, window_end AS commit_number, window_end, lines FROM sheets) AS s"
	}
	return "sheets AS s"
}

// Portion limits a read of sheets. The sheet that passes Bytes is the last.
type Portion struct{ Sheets, Bytes int }

// countedCommits is above the numbers of release 0.2, which counted its commits and put several windows in one.
// Later releases give each window a number of its own, which is about the time.
const countedCommits = 1 << 40

// SheetsFrom returns the first sheets of a key's own commit, from that key on.
func (s *Snapshot) SheetsFrom(ctx context.Context, key SheetKey, most Portion) ([]Sheet, error) {
	// The addition has the database walk the primary key, which is in order, and not the index of commits.
	const inAnyWindow = " = $3 AND (window_start, sheet) >= ($4, CAST($5 AS BIGINT)) ORDER BY window_start, sheet"
	choice := "commit_number + 0 = $3 AND window_start = $4 AND sheet >= CAST($5 AS BIGINT) ORDER BY sheet"
	if key.Commit <= releasedCommit { // which has every window of format 2
		choice = "commit_number + 0" + inAnyWindow
	} else if key.Commit < countedCommits {
		choice = "commit_number" + inAnyWindow
	}
	return s.readSheets(ctx, most, choice, key.Commit, int64(key.Window), key.Number)
}

// SheetsAfter returns the first sheets of the commits after one.
func (s *Snapshot) SheetsAfter(ctx context.Context, commit int64, most Portion) ([]Sheet, error) {
	if s.released() { // a commit's number is its window's end, and has no index
		return s.readSheets(ctx, most, "window_start >= $3 ORDER BY window_start, sheet", commit)
	}
	return s.readSheets(ctx, most, "commit_number > $3 ORDER BY commit_number, window_start, sheet", commit)
}

// readSheets takes a condition with an order, whose parameters begin at $3. The database adds up the
// sheets' sizes before it reads their text, since a sheet may have one row or many thousands.
func (s *Snapshot) readSheets(ctx context.Context, most Portion, choice string, args ...any) ([]Sheet, error) {
	query := `SELECT c, w, n, window_end, ` + s.dialect.storedSheet(int(s.Format), "sheets") + ` FROM (
			SELECT c, w, n, sum(size) OVER (ORDER BY c, w, n) - size AS earlier FROM (
				SELECT commit_number AS c, window_start AS w, sheet AS n, ` + s.dialect.sheetSize(int(s.Format)) + ` AS size
				FROM ` + s.sheets() + ` WHERE ` + choice + ` LIMIT $1
			) AS sized
		) AS chosen CROSS JOIN ` + s.sheets() + ` WHERE earlier < $2 AND window_start = w AND sheet = n AND commit_number = c`
	args = append([]any{int64(most.Sheets), int64(most.Bytes)}, args...)
	sheets, err := all(ctx, s.q, query, args, func(rows *sql.Rows) (Sheet, error) {
		sheet := Sheet{released: s.released()}
		err := rows.Scan(&sheet.Commit, &sheet.Window, &sheet.Number, &sheet.End, &sheet.text)
		return sheet, err
	})
	slices.SortFunc(sheets, func(a, b Sheet) int { return a.compare(b.SheetKey) })
	return sheets, err
}

// LastSheetBefore returns the last sheet that was committed before any row of the windows from start on, or the zero key.
func (s *Snapshot) LastSheetBefore(ctx context.Context, start event.Time) (SheetKey, error) {
	query := "SELECT commit_number, window_start, sheet FROM " + s.sheets() +
		" WHERE commit_number < coalesce((SELECT min(commit_number + 0) FROM " + s.sheets() + " WHERE window_start >= $1), $2)" +
		" ORDER BY commit_number DESC, window_start DESC, sheet DESC LIMIT 1"
	keys, err := all(ctx, s.q, query, between(start, event.MaxTime), func(rows *sql.Rows) (key SheetKey, err error) {
		err = rows.Scan(&key.Commit, &key.Window, &key.Number)
		return key, err
	})
	if len(keys) == 0 {
		return SheetKey{}, err
	}
	return keys[0], nil
}

// FirstWindowAfter returns the start of the first window in [from, to) that has a row of a later commit than
// the one given. It returns to if there is none.
func (s *Snapshot) FirstWindowAfter(ctx context.Context, commit int64, from, to event.Time) (first event.Time, err error) {
	query := "SELECT coalesce((SELECT window_start FROM " + s.sheets() +
		" WHERE window_start >= $1 AND window_start < $2 AND commit_number + 0 > $3 ORDER BY window_start LIMIT 1), $2)"
	err = s.q.QueryRowContext(ctx, query, int64(from), int64(to), commit).Scan(&first)
	return first, err
}

// Renumbered returns the key that a sheet has now. The upgrade from format 3 replaces the commit number 0.
func (s *Snapshot) Renumbered(key SheetKey) SheetKey {
	if key != (SheetKey{}) && s.Format >= followVersion {
		key.Commit = max(key.Commit, releasedCommit)
	}
	return key
}

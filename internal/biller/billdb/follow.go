package billdb

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// A database that has lost commits closes their windows again. The rows are the same unless it is rebased
// on the way: upgraded, given other cells, or shown a cell in a new life. Only a follower then has the lost
// rows, and it shows that by a number that no row has. Column rebased_after is the last commit before the
// latest such change, or 0: a new database may have replaced another.
const (
	rebasedColumn = "; ALTER TABLE biller ADD rebased_after BIGINT NOT NULL DEFAULT 0"
	rebase        = "UPDATE biller SET rebased_after = commit_number"
)

// LostRowsError says that a follower has rows which the database has lost, and may not give again as they were.
type LostRowsError struct{ Commit int64 }

func (e *LostRowsError) Error() string {
	return fmt.Sprintf("no row has commit_number %d, as when the database has lost commits, and an upgrade, a recovery, a change of cells or a new database has followed it, "+
		"so the windows that are closed again may have other rows; ask from --after-commit 0, and charge the difference from what you have charged", e.Commit)
}

// rebases returns the cells' lives after a write, and reports whether it has one in another life than before.
func (s *Session) rebases(w *Write) (lives []uint64, changed bool) {
	lives = s.lastLives
	note := func(next []uint64) {
		if len(next) > 0 {
			lives, changed = next, changed || len(lives) > 0 && !slices.Equal(lives, next)
		}
	}
	if w.Checkpoint != nil {
		note(w.Checkpoint.Lives)
	}
	for _, window := range w.Windows {
		note(window.Lives)
	}
	return lives, changed
}

// checkFollower refuses a number that is of no row, and that was given out before the database was last rebased.
func checkFollower(ctx context.Context, q querier, commit int64) error {
	query := `SELECT NOT EXISTS (SELECT 1 FROM sheets WHERE commit_number = $1)
		AND NOT EXISTS (SELECT 1 FROM sheets WHERE commit_number > rebased_after AND commit_number < $1) FROM biller`
	switch version, err := readVersion(ctx, q); {
	case err != nil:
		return err
	case version == releasedVersion: // here and below, it has gone back to an earlier release, whose numbers are lower
		query = "SELECT NOT EXISTS (SELECT 1 FROM windows WHERE window_end = $1)"
	case version < schemaVersion:
		query = "SELECT commit_number < $1 FROM biller"
	}
	var lost bool
	if err := q.QueryRowContext(ctx, query, commit).Scan(&lost); err != nil || !lost {
		return err
	}
	return &LostRowsError{commit}
}

// RowsAfter is TenantRows for the rows of later commits than the one given.
func (db *DB) RowsAfter(ctx context.Context, commit int64, tenant string, from, to event.Time) iter.Seq2[billing.Row, error] {
	if commit <= 0 {
		return db.TenantRows(ctx, tenant, from, to)
	}
	// The addition keeps the database from walking the windows in order, instead of the commits.
	query := "SELECT coalesce(min(window_start + 0), $2) FROM sheets WHERE commit_number > $1"
	if db.released {
		query = "SELECT coalesce(min(window_start), $2) FROM windows WHERE window_end > $1"
	}
	return func(yield func(billing.Row, error) bool) {
		var first event.Time
		err := db.reading(ctx)(func(q querier) error {
			if err := checkFollower(ctx, q, commit); err != nil {
				return err
			}
			return q.QueryRowContext(ctx, query, commit, int64(event.MaxTime)).Scan(&first)
		})
		if err != nil {
			yield(billing.Row{}, err)
			return
		}
		for row, err := range db.TenantRows(ctx, tenant, max(from, first), to) {
			if (err != nil || row.Commit > commit) && !yield(row, err) {
				return
			}
		}
	}
}

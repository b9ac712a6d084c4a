package billdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

// A database that has lost commits closes their windows again. The rows are the same unless it is rebased
// on the way: upgraded, given other cells, shown a cell in a new life, or written by a biller that has forgotten
// any sandbox, since two billers forget at different moments. Only a follower then has the lost
// rows, and it shows that by a number that no row has. Column rebased_after is the last commit before the
// latest such change, or 0: a new database may have replaced another.
//
// A later row would take that number from the follower, and hide the loss from a later change or a newer backup.
// So it is given none until the database has caught up with column due_through (Write.Due): by whole windows, or by
// column level_through (core.Window.Level).

const rebase = "UPDATE biller SET rebased_after = commit_number"

// LostRowsError says that a follower has rows which the database has lost, and may not give again as they were.
type LostRowsError struct{ Commit int64 }

func (e *LostRowsError) Error() string {
	return fmt.Sprintf("no row has commit_number %d, as when the database has lost commits, and an upgrade, a recovery, a change of cells, a forgotten sandbox or a new database has followed it, "+
		"so the windows that are closed again may have other rows; ask from --after-commit 0, and charge the difference from what you have charged", e.Commit)
}

// ErrBehind tells a follower to ask again later, with the same number.
var ErrBehind = errors.New("no row has the commit_number given, as when the database has lost commits, and it has yet to close again all the windows that they may have had")

// rebases returns the cells' lives after a write, and reports whether the write rebases the database.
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
		changed = changed || window.Forgetful || window.UnresolvedByReason()[billing.Forgotten] > 0
	}
	return lives, changed
}

// checkFollower refuses a number that is of no row, and that was given out before the database was last rebased.
// One that has billed nothing cannot say yet which windows it leaves out, so the follower must wait.
func checkFollower(ctx context.Context, q querier, commit int64) error {
	const query = `SELECT NOT EXISTS (SELECT 1 FROM sheets WHERE commit_number = $1)
		AND NOT EXISTS (SELECT 1 FROM sheets WHERE commit_number > rebased_after AND commit_number < $1) FROM biller`
	const hasBilled = "SELECT EXISTS (SELECT 1 FROM windows) OR EXISTS (SELECT 1 FROM sheets)"
	var lost, billed bool
	if err := q.QueryRowContext(ctx, query, commit).Scan(&lost); err != nil || !lost {
		return err
	}
	if err := q.QueryRowContext(ctx, hasBilled).Scan(&billed); err != nil || !billed {
		return cmp.Or(err, ErrBehind)
	}
	return &LostRowsError{commit}
}

// mayLackFrom returns the start of the windows in which a follower may lack rows with lower numbers than its own, or
// MaxTime. It gives ErrBehind if the database has lost that commit, and may have yet to close again what that had closed.
func mayLackFrom(ctx context.Context, q querier, commit int64) (event.Time, error) {
	const query = `SELECT pin, closed_through, level_through, due_through, commit_number, EXISTS (SELECT 1 FROM sheets WHERE commit_number = $1) FROM biller`
	var pin Pin
	var closed, level, due event.Time
	var last int64
	var known, mayLack bool
	if err := q.QueryRowContext(ctx, query, commit).Scan(asJSON{&pin}, &closed, &level, &due, &last, &known); err != nil || known {
		return event.MaxTime, err
	}
	if closed.Add(pin.Window()) <= due && level < due || pin.Window() == 0 {
		return event.MaxTime, ErrBehind
	}
	from := vouchedBy(commit, pin.Window())
	const lower = "SELECT EXISTS (SELECT 1 FROM sheets WHERE window_start >= $1 AND commit_number + 0 < $2)"
	if err := q.QueryRowContext(ctx, lower, int64(from), commit).Scan(&mayLack); err != nil || !mayLack {
		return event.MaxTime, err
	}
	if last < commit { // no biller has run since, so it is not known what is due, or whether a cell has been recovered
		return event.MaxTime, ErrBehind
	}
	return from, nil
}

// FirstCommitFrom returns the lowest number of the rows that RowsAfter has in the windows from start on, or MaxInt64.
func (db *DB) FirstCommitFrom(ctx context.Context, commit int64, tenant string, start event.Time) (first int64, err error) {
	if tenant == "" && !db.released {
		const query = `SELECT min(number) FROM (SELECT min(commit_number) AS number FROM sheets WHERE commit_number > $1 AND window_start >= $2
			UNION ALL SELECT min(commit_number + 0) FROM sheets WHERE window_start >= $3 UNION ALL SELECT CAST($4 AS BIGINT)) AS numbers`
		err = db.reading(ctx)(func(q querier) error {
			lacks, err := db.admitFollower(ctx, q, commit)
			if err != nil {
				return err
			}
			return q.QueryRowContext(ctx, query, commit, int64(start), int64(max(start, lacks)), int64(math.MaxInt64)).Scan(&first)
		})
		return first, err
	}
	for row, err := range db.RowsAfter(ctx, commit, tenant, start, 0) { // their numbers never fall
		return row.Commit, err
	}
	return math.MaxInt64, nil
}

// FirstWindowSince returns the start of the first window with a row of a commit or of a later one, or Unset if there is none.
func (db *DB) FirstWindowSince(ctx context.Context, commit int64) (first event.Time, err error) {
	if commit <= 0 || db.released {
		return event.Unset, nil
	}
	err = db.reading(ctx)(func(q querier) error {
		return q.QueryRowContext(ctx, "SELECT coalesce(min(window_start + 0), 0) FROM sheets WHERE commit_number >= $1", commit).Scan(&first)
	})
	return first, err
}

// admitFollower is mayLackFrom for a number that checkFollower accepts.
func (db *DB) admitFollower(ctx context.Context, q querier, commit int64) (event.Time, error) {
	if commit <= 0 {
		return event.MaxTime, nil
	}
	if db.precedes(followVersion) { // as when a backup from before the upgrade has been restored
		closed, err := db.readClosed(ctx, q)
		if err == nil && commit > closed.Commit {
			err = &LostRowsError{commit}
		}
		return event.MaxTime, err
	}
	from, err := mayLackFrom(ctx, q, commit) // first, so that no change can come between the two
	return from, cmp.Or(checkFollower(ctx, q, commit), err)
}

// RowsAfter is TenantRows for the rows of later commits than the one given. If the database has lost that
// commit, it adds the rows of the windows that may not have been closed by then.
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
		var first, lacks event.Time
		err := db.reading(ctx)(func(q querier) (err error) {
			if lacks, err = db.admitFollower(ctx, q, commit); err != nil {
				return err
			}
			return q.QueryRowContext(ctx, query, commit, int64(event.MaxTime)).Scan(&first)
		})
		if err != nil {
			yield(billing.Row{}, err)
			return
		}
		for row, err := range db.TenantRows(ctx, tenant, max(from, min(first, lacks)), to) {
			if (err != nil || row.Commit > commit || row.Start >= lacks) && !yield(row, err) {
				return
			}
		}
	}
}

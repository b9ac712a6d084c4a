package billdb

import (
	"context"
	"database/sql"
	"fmt"

	"github.com/larchpoint/plimsoll/event"
)

// Snapshot is one state of the database, as the stream of bills reads it. A follower outlives upgrades and
// restores, so a Snapshot goes by the format that the database has now, and not the format at opening.
type Snapshot struct {
	Head
	q       querier
	dialect *dialect
}

// Head is how far a Snapshot's bills reach. It changes with every commit of rows or windows.
type Head struct {
	Basis
	ClosedThrough event.Time // the end of the last window that is closed for every tenant
	Frontier      event.Time // the end of the last window that is closed for any tenant
	LastCommit    int64      // of any row
}

// Basis identifies the cells, their lives and the rules by which a database closes windows. See follow.go.
type Basis struct {
	Format        int64
	RebasedAfter  int64      // the last commit before the latest change of basis, or 0
	FirstCommit   int64      // the first commit of rows since then, or 0
	FirstClosedAt event.Time // when the database closed its first window, or Unset
}

// Continues reports whether a database with this basis closes a lost window with the same rows as it had under an
// earlier reading of the basis. Two copies of a database may each have been rebased after the same commit, in
// different ways, so the two must also share a commit that came after that.
func (b Basis) Continues(earlier Basis) bool {
	shareRows := b.FirstCommit == earlier.FirstCommit && b.FirstCommit != 0
	shareWindow := b.FirstClosedAt == earlier.FirstClosedAt && b.FirstClosedAt != event.Unset && b.RebasedAfter == 0
	return b.Format == earlier.Format && b.RebasedAfter == earlier.RebasedAfter && (shareRows || shareWindow)
}

// AddConnections enlarges the pool, for readers that must not take connections from the biller.
func (db *DB) AddConnections(more int) {
	size := db.sql.Stats().MaxOpenConnections + more
	db.sql.SetMaxOpenConns(size)
	db.sql.SetMaxIdleConns(size)
}

// Snapshot does work in one read-only transaction. If the format changes meanwhile, it does the work again.
func (db *DB) Snapshot(ctx context.Context, work func(*Snapshot) error) error {
	format := schemaVersion
	if db.earlier != 0 {
		var err error
		if format, err = readVersion(ctx, db.sql); err != nil {
			return err
		}
	}
	for {
		err := db.snapshotOfFormat(ctx, format, work)
		if err == nil && format == schemaVersion {
			return nil
		}
		found, failure := readVersion(ctx, db.sql) // outside the transaction; see checkFormat
		if failure != nil {
			return failure
		}
		if found == format {
			return err
		}
		format = found
	}
}

func (db *DB) snapshotOfFormat(ctx context.Context, format int, work func(*Snapshot) error) error {
	if format < releasedVersion || format > schemaVersion {
		return unknownVersion(format)
	}
	return db.transact(ctx, snapshot, func(tx *transaction) error {
		s := &Snapshot{q: tx, dialect: db.dialect}
		query := headQuery(format)
		if db.dialect == postgres {
			query += walkIndexes
		}
		row := tx.QueryRowContext(ctx, query)
		if err := row.Scan(&s.Format, &s.ClosedThrough, &s.FirstClosedAt, &s.Frontier, &s.LastCommit, &s.RebasedAfter, &s.FirstCommit); err != nil {
			return err
		}
		if s.Format != int64(format) {
			return ErrUpgraded
		}
		s.Frontier = max(s.Frontier, s.ClosedThrough)
		return work(s)
	})
}

// walkIndexes keeps the rest of a transaction to plain walks of indexes. PostgreSQL has no statistics of a window
// that has just closed, and would read and sort all its sheets for each page. As a condition, this costs no round trip.
const walkIndexes = ` WHERE set_config('enable_bitmapscan', 'off', true) || set_config('enable_seqscan', 'off', true)
	|| set_config('enable_hashjoin', 'off', true) || set_config('enable_mergejoin', 'off', true) || set_config('jit', 'off', true) <> ''`

func headQuery(format int) string {
	const (
		common   = "SELECT version, closed_through, coalesce((SELECT closed_at FROM windows ORDER BY window_start LIMIT 1), 0), "
		numbered = common + `coalesce((SELECT max(closed_through) FROM closed_tenants), 0), coalesce((SELECT max(commit_number) FROM sheets), 0),
			%[1]s, coalesce((SELECT min(commit_number) FROM sheets WHERE commit_number > %[1]s), 0) FROM biller`
	)
	switch {
	case format == releasedVersion:
		return common + "0, 0, 0, 0 FROM biller"
	case format < followVersion:
		return fmt.Sprintf(numbered, "0")
	}
	return fmt.Sprintf(numbered, "rebased_after")
}

func (s *Snapshot) released() bool { return s.Format == releasedVersion }

// Check is DB.Check, for a reader that has checked the windows before a time.
func (s *Snapshot) Check(ctx context.Context, from event.Time) error {
	if s.released() {
		return checkReleased(ctx, s.q)
	}
	if _, _, err := check(ctx, s.q); err != nil {
		return err
	}
	return s.dialect.checkDetails(ctx, s.q, int(s.Format), from, s.dialect.billed(int(s.Format)))
}

// Pin returns what the database bills.
func (s *Snapshot) Pin(ctx context.Context) (pin Pin, err error) {
	err = s.q.QueryRowContext(ctx, "SELECT pin FROM biller").Scan(asJSON{&pin})
	return pin, err
}

// Windows returns the first closed windows that start in [from, to), in order.
func (s *Snapshot) Windows(ctx context.Context, from, to event.Time, limit int) ([]Window, error) {
	query := selectWindows(int(s.Format)) + " ORDER BY window_start LIMIT $3"
	return all(ctx, s.q, query, []any{int64(from), int64(to), int64(limit)}, scanWindow)
}

// selectWindows is a query for scanWindow, of the windows that start in [$1, $2).
func selectWindows(format int) string {
	added := "lapsed, ignored, unsized, unresolved, adjustments, cells"
	if format == releasedVersion {
		added = "0, 0, 0, 0, 0, ''"
	}
	drops := ", drops"
	if format < levelsVersion {
		drops = ", '[]'"
	}
	cutoff := ", complete_through, passed, late"
	if format < witnessedVersion {
		cutoff = ", window_end, '[]', ''"
	}
	return "SELECT window_start, window_end, events, moved, digest, losses, closed_at, " + added + drops + cutoff +
		" FROM windows WHERE window_start >= $1 AND window_start < $2"
}

func scanWindow(rows *sql.Rows) (w Window, err error) {
	var digest []byte
	err = rows.Scan(&w.Start, &w.End, &w.Events, &w.Moved, &digest, asJSON{&w.Losses}, &w.ClosedAt,
		&w.Lapsed, &w.Ignored, &w.Unsized, &w.Unresolved, &w.Adjustments, asJSON{&w.cells}, asJSON{&w.Drops},
		&w.CompleteThrough, asJSON{&w.Passed}, asJSON{&w.late})
	if err != nil {
		return w, err
	}
	return w, w.Digest.UnmarshalText(digest)
}

package billdb

import (
	"context"
	"database/sql"
	"fmt"
	"maps"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// A window's fingerprint is a hash of its rows, their lines, its losses and drops, and the previous fingerprint.
// So two databases with the same fingerprint for a window have the same bills up to that window. The hashes of
// a window's rows are added up, because two databases may close the rows in different orders and commits.
// Table parts keeps the sum for each commit of early rows, until the window closes.
//
// A window that an earlier release closed has no fingerprint. The time of its close stands in, which
// only copies of the same commit share.
const fingerprintColumns = "; ALTER TABLE windows ADD fingerprint BIGINT; ALTER TABLE parts ADD rows_hash BIGINT NOT NULL DEFAULT 0"

// selectFingerprint is a query for the fingerprint of the last window that starts before $1, or 0 if there is none.
func selectFingerprint(format int64) string {
	column := "coalesce(fingerprint, closed_at)"
	if format < levelsVersion {
		column = "closed_at"
	}
	return "SELECT coalesce((SELECT " + column + " FROM windows WHERE window_start < $1 ORDER BY window_start DESC LIMIT 1), 0)"
}

// Fingerprint identifies the bills of all the windows before a time.
func (s *Snapshot) Fingerprint(ctx context.Context, end event.Time) (fingerprint int64, err error) {
	if end != event.Unset {
		err = s.q.QueryRowContext(ctx, selectFingerprint(s.Format), int64(end)).Scan(&fingerprint)
	}
	return fingerprint, err
}

// HashesRows reports whether a window that is closed again with the same rows gets the same Fingerprint.
func (s *Snapshot) HashesRows() bool { return s.Format >= levelsVersion }

// hashRows returns the sum of the rows' hashes.
func hashRows(rows []billing.Line) int64 {
	var total atomic.Uint64
	inParts(len(rows), len(rows)/linesPerTask, func(first, end int) {
		var sum uint64
		var content []byte
		for i := first; i < end; i++ {
			content = rows[i].AppendContent(content[:0])
			sum += xxh3.Hash(content)
		}
		total.Add(sum)
	})
	return int64(total.Load())
}

// fingerprintColumn is its place among the columns of table windows.
const fingerprintColumn = 14

// setFingerprints fills in that column of each new window. It can be called again when a commit is retried.
func (t *billTables) setFingerprints(ctx context.Context, tx *transaction) error {
	if len(t.whole) == 0 {
		return nil
	}
	var fingerprint int64
	if err := tx.QueryRowContext(ctx, selectFingerprint(schemaVersion), int64(event.MaxTime)).Scan(&fingerprint); err != nil {
		return err
	}
	sums := maps.Clone(t.rowHashes)
	_, err := all(ctx, tx, "SELECT window_start, rows_hash FROM parts", nil, func(rows *sql.Rows) (start event.Time, err error) {
		var sum int64
		err = rows.Scan(&start, &sum)
		sums[start] += sum
		return start, err
	})
	if err != nil {
		return err
	}
	for i, window := range t.whole {
		fingerprint = nextFingerprint(fingerprint, window, sums[window.Start])
		t.windows.rows[i][fingerprintColumn] = fingerprint
	}
	return nil
}

// nextFingerprint leaves out the unresolved entries, which can vary with the moments at which rows closed early.
// An empty window changes nothing, since a new database can begin with more or fewer of those.
func nextFingerprint(previous int64, w *core.Window, rowsHash int64) int64 {
	if rowsHash == 0 && len(w.Losses)+len(w.Drops) == 0 {
		return previous
	}
	return int64(xxh3.HashString(fmt.Sprint(previous, int64(w.Start), int64(w.End), rowsHash, len(w.Losses), len(w.Drops))))
}

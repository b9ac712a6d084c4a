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
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// A window's fingerprint is a hash of its rows, their lines, its losses and drops, and the previous fingerprint.
// So two databases with the same fingerprint for a window have the same bills up to that window. The hashes of
// a window's rows are added up, because two databases may close the rows in different orders and commits.
// Table parts keeps the sum for each commit of early rows, until the window closes.
//
// A window that an earlier release closed has no fingerprint. The time of its close stands in, which
// only copies of the same commit share.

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
			if (i-first)%warm.Together == 0 {
				for next := i; next < min(i+warm.Together, end); next++ {
					warm.Name(rows[next].Tenant)
				}
			}
			content = rows[i].AppendContent(content[:0])
			sum += xxh3.Hash(content)
		}
		total.Add(sum)
	})
	return int64(total.Load())
}

// openWindows is what a commit must know of the earlier ones. The Session keeps it, so that a commit reads nothing.
type openWindows struct {
	fingerprint int64                // of the last closed window
	rowHashes   map[event.Time]int64 // of each open window's early rows
	unresolved  map[event.Time]int64 // the number of each one's next entry
}

func readOpenWindows(ctx context.Context, q querier, closedThrough event.Time) (openWindows, error) {
	const query = `SELECT window_start, rows_hash, 0 FROM parts
		UNION ALL SELECT window_start, 0, max(number) + 1 FROM unresolved WHERE window_start >= $1 GROUP BY window_start`
	o := openWindows{rowHashes: map[event.Time]int64{}, unresolved: map[event.Time]int64{}}
	if err := q.QueryRowContext(ctx, selectFingerprint(schemaVersion), int64(event.MaxTime)).Scan(&o.fingerprint); err != nil {
		return o, err
	}
	_, err := all(ctx, q, query, []any{int64(closedThrough)}, func(rows *sql.Rows) (start event.Time, err error) {
		var sum, entries int64
		err = rows.Scan(&start, &sum, &entries)
		o.rowHashes[start] += sum
		o.unresolved[start] += entries
		return start, err
	})
	return o, err
}

func (o openWindows) clone() openWindows {
	return openWindows{o.fingerprint, maps.Clone(o.rowHashes), maps.Clone(o.unresolved)}
}

// close returns the fingerprint of a window, all of whose rows are in rowHashes, and forgets the window.
func (o *openWindows) close(w *core.Window) int64 {
	o.fingerprint = nextFingerprint(o.fingerprint, w, o.rowHashes[w.Start])
	delete(o.rowHashes, w.Start)
	delete(o.unresolved, w.Start)
	return o.fingerprint
}

// nextFingerprint leaves out the unresolved entries, which can vary with the moments at which rows closed early.
// An empty window changes nothing, since a new database can begin with more or fewer of those.
func nextFingerprint(previous int64, w *core.Window, rowsHash int64) int64 {
	if rowsHash == 0 && len(w.Losses)+len(w.Drops) == 0 {
		return previous
	}
	return int64(xxh3.HashString(fmt.Sprint(previous, int64(w.Start), int64(w.End), rowsHash, len(w.Losses), len(w.Drops))))
}

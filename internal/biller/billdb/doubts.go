package billdb

import (
	"cmp"
	"context"
	"database/sql"
	"iter"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/schema"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// Doubts is what the closed rows of a range may lack. Every reader of a range takes them from here.
type Doubts struct {
	Losses []Loss // each once, in the order of their windows
	Drops  []Drop // likewise
	// So many windows have a loss, and the first of those starts then.
	WindowsWithLosses int
	FirstWithLoss     event.Time
	// Unresolved counts the entries of UnresolvedAbout.
	Unresolved int64
	// Last is the range's last window that is closed for every tenant, if that is not complete.
	Last *Window
}

// Doubts returns those of the windows that start in [from, to), which must be closed for the tenant. An empty tenant means any.
func (db *DB) Doubts(ctx context.Context, tenant string, from, to event.Time) (d Doubts, err error) {
	parts, err := db.partLosses(ctx, from, to) // first, since a part may become whole meanwhile
	if err != nil {
		return d, err
	}
	seen, wholeThrough := map[any]bool{}, event.Unset
	note := func(w Window) {
		if len(w.Losses) > 0 {
			d.WindowsWithLosses, d.FirstWithLoss = d.WindowsWithLosses+1, cmp.Or(d.FirstWithLoss, w.Start)
		}
		d.Losses, d.Drops = appendUnseen(d.Losses, w.Losses, seen), appendUnseen(d.Drops, w.Drops, seen)
	}
	for w, err := range db.windowsWithLossesOrDrops(ctx, from, to) {
		if err != nil {
			return d, err
		}
		note(w)
		wholeThrough = w.End
	}
	for _, part := range slices.DeleteFunc(parts, func(w Window) bool { return w.Start < wholeThrough }) {
		note(part)
	}
	if db.released {
		return d, nil
	}
	if err := db.noteUnproven(ctx, &d, from, to, note); err != nil {
		return d, err
	}
	err = db.reading(ctx)(func(q querier) error {
		return q.QueryRowContext(ctx, "SELECT count(*) FROM unresolved WHERE "+aboutRange, int64(from), int64(to), billtext.Escape(tenant)).Scan(&d.Unresolved)
	})
	return d, err
}

func appendUnseen[T comparable](list, more []T, seen map[any]bool) []T {
	for _, item := range more {
		if !seen[item] {
			list, seen[item] = append(list, item), true
		}
	}
	return list
}

func (db *DB) windowsWithLossesOrDrops(ctx context.Context, from, to event.Time) iter.Seq2[Window, error] {
	if db.precedes(levelsVersion) {
		return db.WindowsWithLosses(ctx, from, to)
	}
	return db.windowsWhere(ctx, from, to, " AND (losses LIKE '[{%' OR drops LIKE '[{%')")
}

// partLosses returns windows that have only a Start, Losses and Drops.
func (db *DB) partLosses(ctx context.Context, from, to event.Time) ([]Window, error) {
	const query = "SELECT window_start, losses, drops FROM part_losses WHERE window_start >= $1 AND window_start < $2 ORDER BY window_start"
	if db.precedes(transcriptVersion) {
		return nil, nil
	}
	return readAll(ctx, db, query, between(from, to), func(rows *sql.Rows) (w Window, err error) {
		err = rows.Scan(&w.Start, asJSON{&w.Losses}, asJSON{&w.Drops})
		return w, err
	})
}

// writePartLosses records those of the parts among some windows, and forgets those of the windows that are now whole.
func (db *DB) writePartLosses(ctx context.Context, tx *transaction, windows []*core.Window, closedThrough event.Time) error {
	const update = "losses = $2, drops = $3 WHERE window_start = $1"
	for _, w := range windows {
		if w.Closed == nil || len(w.Losses)+len(w.Drops) == 0 {
			continue
		}
		if err := tx.put(ctx, "part_losses", update, int64(w.Start), jsonText(append([]Loss{}, w.Losses...)), jsonText(append([]Drop{}, w.Drops...))); err != nil {
			return err
		}
	}
	return tx.deleteFrom(ctx, "part_losses", "window_start < $1", int64(closedThrough))
}

// aboutRange selects the unresolved entries that bear on the windows in [$1, $2), for the tenant $3 unless that is empty. An entry
// bears on every window from the one that it is for to the one that records it, but two reasons bear only on those two windows.
// The entries for dropped leases and for events that were written off have no end.
const aboutRange = `CAST($2 AS BIGINT) > $1 AND ($3 = '' OR tenant IN ($3, '')) AND (window_start >= $1 AND (window_start < $2
		OR for_window_start < $2 AND (for_window_start >= $1 OR reason NOT IN ('resealed', 'maybe_billed')))
	OR window_start = (SELECT min(window_start) FROM unresolved WHERE ` + schema.IsDroppedLeases + `) AND window_start < $1 AND ` + schema.IsDroppedLeases + `
	OR window_start = (SELECT min(window_start) FROM unresolved WHERE ` + isWrittenOff + `) AND window_start < $1 AND ` + isWrittenOff + ")"

const isWrittenOff = "reason = 'resealed' AND detail = '" + core.WrittenOff + "'"

// UnresolvedAbout yields the entries that bear on the same rows as Doubts, also those that a later window has recorded.
func (db *DB) UnresolvedAbout(ctx context.Context, tenant string, from, to event.Time) iter.Seq2[Unresolved, error] {
	return db.unresolvedWhere(ctx, aboutRange, int64(from), int64(to), billtext.Escape(tenant))
}

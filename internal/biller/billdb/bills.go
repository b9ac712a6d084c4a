package billdb

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"iter"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// Window is a closed window. Its Tally is that of core.Window.
type Window struct {
	Start event.Time `json:"window_start"`
	End   event.Time `json:"window_end"`
	event.Tally
	Losses   []Loss     `json:"losses"`
	Drops    []Drop     `json:"drops"`
	ClosedAt event.Time `json:"closed_at"`
	billing.Counts
	Unresolved  int64 `json:"unresolved"`
	Adjustments int64 `json:"adjustments"`
	// CompleteThrough and Passed are as in bills.Window, but no host is left out.
	CompleteThrough event.Time `json:"complete_through"`
	Passed          []Passed   `json:"passed"`

	cells []event.Tally
	late  map[int]core.Late
}

// Loss is a declared loss that touches a window.
type Loss = core.Loss

// ClosedThrough returns the end of the last window that was closed or left out, or Unset.
func (db *DB) ClosedThrough(ctx context.Context) (t event.Time, err error) {
	err = db.sql.QueryRowContext(ctx, "SELECT closed_through FROM biller").Scan(&t)
	return t, err
}

// Pinned returns what the database bills, which is nothing before a biller has reached its cells.
func (db *DB) Pinned(ctx context.Context) (pin Pin, err error) {
	err = db.sql.QueryRowContext(ctx, "SELECT pin FROM biller").Scan(asJSON{&pin})
	return pin, err
}

// Windows yields the closed windows that start in [from, to), in order. An Unset to has no limit.
func (db *DB) Windows(ctx context.Context, from, to event.Time) iter.Seq2[Window, error] {
	return db.windowsWhere(ctx, from, to, "")
}

// WindowsWithLosses is Windows, for those that a declared loss touches.
func (db *DB) WindowsWithLosses(ctx context.Context, from, to event.Time) iter.Seq2[Window, error] {
	return db.windowsWhere(ctx, from, to, " AND losses LIKE '[{%'")
}

func (db *DB) windowsWhere(ctx context.Context, from, to event.Time, condition string) iter.Seq2[Window, error] {
	query := selectWindows(cmp.Or(db.earlier, schemaVersion)) + condition + " ORDER BY window_start LIMIT 4096"
	return batches(func() ([]Window, error) {
		return readAll(ctx, db, query, between(from, to), func(rows *sql.Rows) (Window, error) {
			w, err := scanWindow(rows)
			from = w.Start + 1
			return w, err
		})
	})
}

func between(from, to event.Time) []any {
	if to == event.Unset {
		to = event.MaxTime
	}
	return []any{int64(from), int64(to)}
}

// Billed is that of core.Config.
func (db *DB) Billed(ctx context.Context, from, to event.Time) (billed []core.Billed, err error) {
	const query = "SELECT for_window_start, cell FROM unresolved WHERE reason = 'resealed' AND for_window_start >= $1 AND for_window_start < $2"
	disputed := map[event.Time][]string{}
	_, err = all(ctx, db.sql, query, between(from, to), func(rows *sql.Rows) (start event.Time, err error) {
		var cell string
		err = rows.Scan(&start, &cell)
		disputed[start] = append(disputed[start], cell)
		return start, err
	})
	if err != nil {
		return nil, err
	}
	var windows []Window
	for w, err := range db.Windows(ctx, from, to) {
		if err != nil {
			return nil, err
		}
		windows = append(windows, Window{Start: w.Start, End: w.End, CompleteThrough: w.CompleteThrough, late: w.late})
		billed = append(billed, core.Billed{Start: w.Start, Tallies: w.cells, Disputed: disputed[w.Start]})
	}
	return billed, db.countLate(ctx, billed, windows)
}

// Rows yields the closed rows of the windows that start in [from, to), by window and then by tenant.
func (db *DB) Rows(ctx context.Context, from, to event.Time) iter.Seq2[billing.Row, error] {
	return db.TenantRows(ctx, "", from, to)
}

// TenantRows is Rows for one tenant, or for all if that is empty.
func (db *DB) TenantRows(ctx context.Context, tenant string, from, to event.Time) iter.Seq2[billing.Row, error] {
	query := db.sheetQuery("sheets", "window_end", tenant)
	if tenant != "" && !db.released {
		numbers, err := readAll(ctx, db, "SELECT sheet FROM tenants WHERE name = $1", []any{billtext.Escape(tenant)}, scanOne[string])
		if len(numbers) == 0 {
			return batches(func() ([]billing.Row, error) { return nil, err })
		}
		query.number = numbers[0]
	}
	return db.rows(query.sheets(ctx, db.reading(ctx), from, to))
}

// Adjustment is what the window at Start has added to its tenant's row, for an earlier window.
type Adjustment struct {
	For event.Time
	billing.Row
}

// Adjustments yields those of the same rows as TenantRows, by window, then by For and then by tenant.
func (db *DB) Adjustments(ctx context.Context, tenant string, from, to event.Time) iter.Seq2[Adjustment, error] {
	query := db.sheetQuery("adjustment_sheets", "for_window_start", tenant)
	return func(yield func(Adjustment, error) bool) {
		if db.released {
			return
		}
		for row, err := range db.rows(query.sheets(ctx, db.reading(ctx), from, to)) {
			adjusted := row.End
			row.End = event.Unset
			if !yield(Adjustment{adjusted, row}, err) {
				return
			}
		}
	}
}

// Posted returns a tenant's rows, with no For, and then the adjustments in them.
func (db *DB) Posted(ctx context.Context, tenant string, from, to event.Time) (posted []Adjustment, err error) {
	for row, err := range db.TenantRows(ctx, tenant, from, to) {
		if err != nil {
			return nil, err
		}
		posted = append(posted, Adjustment{Row: row})
	}
	for a, err := range db.Adjustments(ctx, tenant, from, to) {
		if err != nil {
			return nil, err
		}
		posted = append(posted, a)
	}
	return posted, nil
}

// Unresolved is one that the window at Start has recorded.
type Unresolved struct {
	Start event.Time
	billing.Unresolved
}

const selectUnresolved = "SELECT window_start, number, for_window_start, reason, tenant, sandbox, cell, detail FROM unresolved"

func scanUnresolved(rows *sql.Rows) (u Unresolved, number int64, err error) {
	err = rows.Scan(&u.Start, &number, &u.For, &u.Reason, &u.Tenant, &u.Sandbox, &u.Cell, &u.Detail)
	u.Tenant, u.Sandbox = billtext.Unescape(u.Tenant), billtext.Unescape(u.Sandbox)
	return u, number, err
}

// LastUnresolved returns when the latest window with an unresolved entry was closed, or Unset if none has
// one. A window that is closed only for some tenants has no such time, and gives now.
func (db *DB) LastUnresolved(ctx context.Context, now event.Time) (at event.Time, err error) {
	const query = `SELECT CASE WHEN latest IS NULL THEN 0 ELSE coalesce(closed_at, $1) END
		FROM (SELECT max(window_start) AS latest FROM unresolved) AS u LEFT JOIN windows ON window_start = latest`
	err = db.sql.QueryRowContext(ctx, query, int64(now)).Scan(&at)
	return at, err
}

// Unresolved yields those of the same windows as Windows.
func (db *DB) Unresolved(ctx context.Context, from, to event.Time) iter.Seq2[Unresolved, error] {
	return db.unresolvedWhere(ctx, "window_start >= $1 AND window_start < $2", between(from, to)...)
}

func (db *DB) unresolvedWhere(ctx context.Context, condition string, args ...any) iter.Seq2[Unresolved, error] {
	query := fmt.Sprintf("%s WHERE (window_start, number) >= ($%d, $%d) AND %s ORDER BY window_start, number LIMIT 4096", selectUnresolved, len(args)+1, len(args)+2, condition)
	next := []any{int64(0), int64(0)}
	return batches(func() ([]Unresolved, error) {
		if db.released {
			return nil, nil
		}
		return readAll(ctx, db, query, slices.Concat(args, next), func(rows *sql.Rows) (Unresolved, error) {
			u, number, err := scanUnresolved(rows)
			next = []any{int64(u.Start), number + 1}
			return u, err
		})
	})
}

package billdb

import (
	"context"
	"database/sql"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/sums"
)

// A subtotal is the sum of one day's rows, in UTC, for each tenant of one run of sheets. With hourly windows, a month then takes
// 31 to 54 reads of a run in place of 744.
//
// Subtotals only save time. A sum reads the rows wherever it finds none, so no commit waits for them, and no restore needs them.
// Each has the closed_at of its day's last window, and counts only while table windows has the same. So if the database goes
// back and closes the day again, perhaps with other rows or sheets, the old subtotals are ignored.

// Day is the time that a subtotal covers. Every length of window divides it.
const Day = 24 * time.Hour

// TenantsPerRead is about how many tenants a subtotal has. Their sheets are a run, and lie side by side in each window.
const TenantsPerRead = 1024

const (
	// subtotalDays is how far back missing subtotals are made, which covers the last month.
	subtotalDays = 62
	// subtotalLines is the most lines that a tenant has in one. With more, its lines are read from the rows.
	subtotalLines = 256
)

// subtotalDecoder serves several sums at once, unlike the drafts' decompressor.
var subtotalDecoder = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil) // it cannot fail with no options
	return decoder
})

// sheetsPerRun depends only on what never changes, since subtotals are stored by their runs.
func (d *dialect) sheetsPerRun(window time.Duration) int64 {
	return TenantsPerRead / int64(d.tenantsPerSheet(window))
}

// isCurrent is a condition on table subtotals. Its parameter $1 is the length of a window, less that of a day.
const isCurrent = "closed_at = (SELECT closed_at FROM windows WHERE window_start = day_start - $1)"

// countSheets returns how many tenants and sheets the database has.
func (db *DB) countSheets(ctx context.Context) (tenants, sheets int64, err error) {
	const query = "SELECT tenants, coalesce((SELECT sheet + 1 FROM tenants ORDER BY number DESC LIMIT 1), 0) FROM biller"
	err = db.reading(ctx)(func(q querier) error { return q.QueryRowContext(ctx, query).Scan(&tenants, &sheets) })
	return tenants, sheets, err
}

// MakeSubtotals makes those that the last closed days lack, unless the tenants are too few to need any. It uses one core,
// and calls pause before each piece of work, which takes about 100 ms at most.
func (db *DB) MakeSubtotals(ctx context.Context, pause func()) (made int, err error) {
	pin, badPin := db.Pinned(ctx)
	closed, badClosed := db.ClosedThrough(ctx)
	tenants, sheets, err := db.countSheets(ctx)
	if err := errors.Join(badPin, badClosed, err); err != nil || tenants < TenantsPerRead || pin.Window() > Day/4 {
		return 0, err
	}
	a := adding{db: db, window: pin.Window(), windowsAtOnce: windowsOfMany, pause: pause}
	for day, left := closed.Window(Day).Add(-Day), subtotalDays; left > 0; day, left = day.Add(-Day), left-1 {
		// First, so that a subtotal does not count if the day is closed again while it is being read.
		last, err := db.LastWindow(ctx, day.Add(Day))
		if err != nil || last.End != day.Add(Day) {
			return made, err
		}
		const query = "SELECT first_sheet FROM subtotals WHERE day_start = $1 AND closed_at = $2 ORDER BY first_sheet"
		have, err := all(ctx, db.sql, query, []any{int64(day), int64(last.ClosedAt)}, scanOne[int64])
		for first := int64(0); first < sheets && err == nil; first += db.sheetsPerRun(a.window) {
			if _, has := slices.BinarySearch(have, first); !has {
				err = a.makeSubtotal(ctx, day, last.ClosedAt, first)
				made++
			}
		}
		if err != nil {
			return made, err
		}
	}
	return made, nil
}

func (a *adding) makeSubtotal(ctx context.Context, day, closedAt event.Time, firstSheet int64) error {
	const patience = 30 * time.Minute // for a connection that has died without closing
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var run sums.Table[string, sums.Total]
	sheets := Sheets{firstSheet, firstSheet + a.db.sheetsPerRun(a.window) - 1}
	err := a.addWindows(ctx, sheets, day, day.Add(Day), func(tenant string, _ event.Time) *sums.Total {
		_, total := run.At(tenant)
		total.MostLines = subtotalLines
		return total
	})
	if err != nil {
		return err
	}
	var data []byte
	for tenant, total := range run.All {
		data = total.Append(data, tenant)
	}
	row := table{name: "subtotals", staged: true, onConflict: " ON CONFLICT (day_start, first_sheet) DO UPDATE SET closed_at = excluded.closed_at, data = excluded.data"}
	row.add(int64(day), firstSheet, int64(closedAt), compressor.EncodeAll(data, []byte{}))
	a.pause()
	return a.db.transact(ctx, nil, func(tx *transaction) error { return a.db.insert(ctx, tx, &row) })
}

// addSubtotals adds those that a run of sheets has for whole days in [from, to), and returns the days' starts, in order.
func (a *adding) addSubtotals(ctx context.Context, firstSheet int64, from, to event.Time, into Into) (days []event.Time, err error) {
	var wanted []int64
	for day := from.Add(Day - time.Microsecond).Window(Day); day.Add(Day) <= to; day = day.Add(Day) {
		wanted = append(wanted, int64(day))
	}
	if len(wanted) == 0 || a.db.precedes(abridgedVersion) {
		return nil, nil
	}
	query := "SELECT day_start, data FROM subtotals WHERE " + isCurrent + " AND first_sheet = $2 AND " + a.db.isAnyOf("day_start", "$3")
	lacking := map[event.Time][]string{}
	var plain []byte
	err = a.db.readByIndexes(ctx, func(q querier) (err error) {
		days, err = all(ctx, q, query, []any{(a.window - Day).Microseconds(), firstSheet, jsonText(wanted)}, func(rows *sql.Rows) (day event.Time, err error) {
			var data sql.RawBytes
			if err := rows.Scan(&day, &data); err != nil {
				return day, err
			}
			if plain, err = subtotalDecoder().DecodeAll(data, plain[:0]); err != nil {
				return day, contradiction("table `subtotals` has a damaged row for the day at %v; delete its rows, which are made again: %v", day, err)
			}
			lacking[day], err = sums.AddStored(plain, func(tenant string) *sums.Total {
				if tenant != a.tenant {
					return nil
				}
				return into(tenant, day)
			})
			return day, err
		})
		return err
	})
	for day, tenants := range lacking {
		for i := 0; i < len(tenants) && err == nil; i++ {
			err = a.db.AddTenantRows(ctx, tenants[i], Span{From: day, To: day.Add(Day)}, into)
		}
	}
	slices.Sort(days)
	return days, err
}

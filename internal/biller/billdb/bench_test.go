package billdb

import (
	"database/sql"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billdb/billtext"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	monthTenants = flag.Int("tenants", 20_000, "in BenchmarkMonth")
	monthHours   = flag.Int("hours", 745, "in BenchmarkMonth")
)

// BenchmarkMonth reads a database of 20,000 tenants and 745 hours, which takes up to a minute and 1.3 GB to make.
func BenchmarkMonth(b *testing.B) {
	for name, dsn := range map[string]func(testing.TB) string{
		"sqlite":   func(b testing.TB) string { return b.TempDir() + "/bills.db" },
		"postgres": func(b testing.TB) string { _, url := billingtest.Postgres(b); return url },
	} {
		b.Run(name, func(b *testing.B) {
			tenants, hours := *monthTenants, *monthHours
			db, lines := openNew(b, dsn(b)), make([]billing.Line, tenants)
			s := load(b, db)
			for n := range hours {
				for i := range lines {
					micros := rand.Uint64N(1e11)
					lines[i] = billing.Line{Tenant: fmt.Sprint("tenant-", i), Usage: billing.Usage{
						Events: micros / 2e7, Running: billing.Sum{micros}, Sized: [2]billing.Sum{{micros * 2000}, {micros * 4096}},
					}}
				}
				testkit.Check(b, s.Write(b.Context(), hour(n, lines...)))
			}
			if db.dialect == postgres {
				testkit.Must(db.sql.Exec("ANALYZE")) // as autovacuum would have
			}
			tenant := func() string { return lines[rand.N(tenants)].Tenant }
			count := func(name string, want int, rows func() int) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						if got := rows(); got != want {
							b.Fatalf("%d rows, want %d", got, want)
						}
					}
				})
			}
			view := func(condition string, args ...any) (n int) {
				testkit.Check(b, db.sql.QueryRow("SELECT count(*), sum(running_us) FROM bills WHERE "+condition, args...).Scan(&n, new(any)))
				return n
			}
			start, day := int64(billingtest.Start), 24*time.Hour.Microseconds()
			count("tenant", hours, func() (n int) {
				for _, err := range db.TenantRows(b.Context(), tenant(), 0, 0) {
					testkit.Check(b, err)
					n++
				}
				return n
			})
			count("tenant-sql", hours, func() int { return view("tenant = $1", tenant()) })
			count("tenant-range-sql", min(hours, 720), func() int {
				return view("tenant = $1 AND window_start >= $2 AND window_start < $3", tenant(), start, start+30*day)
			})
			if db.dialect == postgres {
				count("month", hours*tenants, func() int { return sumPages(b, db, (tenants+pagedTenants-1)/pagedTenants) })
			}
			count("window-sql", tenants, func() int { return view("window_start = $1", start+day) })
			count("day-sql", 24*tenants, func() int { return view("window_start >= $1 AND window_start < $2", start, start+day) })
			count("month-sql", hours*tenants, func() int { return view("events >= 0") })
		})
	}
}

// sumPages adds up each tenant's rows, a sheet at a time on eight sessions, and returns how many there were.
func sumPages(b *testing.B, db *DB, sheets int) int {
	query := "SELECT " + db.storedSheet(schemaVersion, "sheets") + " FROM sheets AS s WHERE sheet = $1"
	var count atomic.Int64
	testkit.Check(b, spread.Tasks(8, sheets, func(_, sheet int) error {
		var row billing.Line
		sums := map[string]*billing.Usage{}
		_, err := all(b.Context(), db.sql, query, []any{sheet}, func(rows *sql.Rows) (data sql.RawBytes, err error) {
			testkit.OK(rows.Scan(&data))
			page := testkit.Must(billtext.ParsePage(data))
			for i, tenant := range page.Tenants {
				testkit.Must(page.Row(i, &row))
				sum := sums[tenant]
				if sum == nil {
					sum = new(billing.Usage)
					sums[tenant] = sum
				}
				sum.Events += row.Events
				sum.Running.Add(row.Running)
				sum.Sized[0].Add(row.Sized[0])
				sum.Sized[1].Add(row.Sized[1])
			}
			count.Add(int64(len(page.Tenants)))
			return nil, nil
		})
		return err
	}))
	return int(count.Load())
}

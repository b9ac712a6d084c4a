package billdb

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// BenchmarkMonth reads a database of 20,000 tenants and 745 hours, which takes a minute and 1.3 GB to make.
func BenchmarkMonth(b *testing.B) {
	for name, dsn := range map[string]func(testing.TB) string{
		"sqlite":   func(b testing.TB) string { return b.TempDir() + "/bills.db" },
		"postgres": func(b testing.TB) string { _, url := billingtest.Postgres(b); return url },
	} {
		b.Run(name, func(b *testing.B) {
			const tenants, hours = 20_000, 745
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
			count("tenant-range-sql", 720, func() int {
				return view("tenant = $1 AND window_start >= $2 AND window_start < $3", tenant(), start, start+30*day)
			})
			count("window-sql", tenants, func() int { return view("window_start = $1", start+day) })
			count("day-sql", 24*tenants, func() int { return view("window_start >= $1 AND window_start < $2", start, start+day) })
			count("month-sql", hours*tenants, func() int { return view("events >= 0") })
		})
	}
}

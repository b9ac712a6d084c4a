package billdb

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	monthTenants = flag.Int("tenants", 20_000, "in BenchmarkMonth")
	monthHours   = flag.Int("hours", 744, "in BenchmarkMonth")
	monthDB      = flag.String("month-db", "", "the only database of BenchmarkMonth, which fills it if need be, and keeps it")
)

// monthRows returns a row with two lines for nine tenants in ten. Three lines in five have a meter, and one in five ran for a part of the hour.
func monthRows(r *rand.Rand, tenants int) (kept []billing.Line) {
	rows, clerk := newRows(tenants), lines.Clerk{Ledger: new(lines.Room).NewLedger()}
	for i := range rows {
		for n := range 2 {
			micros := uint64(time.Hour.Microseconds()) * (1 + r.Uint64N(8))
			if r.IntN(5) == 0 {
				micros = 1 + r.Uint64N(micros)
			}
			row, charge := &rows[i], lines.Time{{micros}, {2000 * micros}, {4096 * micros}}
			row.Events += micros / 2e7
			row.Running.Add(charge[0])
			row.Sized[0].Add(charge[1])
			row.Sized[1].Add(charge[2])
			account, dimensions := lines.Account{Tenant: uint32(i)}, sets.Dimensions(fmt.Sprintf(`{"gpu_type":"type-%d","region":"region-%d"}`, n, i%8))
			if clerk.AddTime(account, dimensions, "", &charge); (2*i+n)%5 < 3 {
				clerk.AddMeter(account, dimensions, "tokens", billing.Sum{1 + r.Uint64N(1e6)})
			}
		}
	}
	clerk.Flush()
	rows.finish(clerk.Ledger)
	for _, row := range rows {
		if r.IntN(10) > 0 {
			kept = append(kept, row)
		}
	}
	return kept
}

// BenchmarkMonth reads a database of 20,000 tenants and 744 hours, which takes up to a minute and 3 GB to make.
func BenchmarkMonth(b *testing.B) {
	dsns := map[string]func(testing.TB) string{
		"sqlite":   func(b testing.TB) string { return b.TempDir() + "/bills.db" },
		"postgres": func(b testing.TB) string { _, url := billingtest.Postgres(b); return url },
	}
	if *monthDB != "" {
		dsns = map[string]func(testing.TB) string{"given": func(testing.TB) string { return *monthDB }}
	}
	for name, dsn := range dsns {
		b.Run(name, func(b *testing.B) {
			db := openNew(b, dsn(b))
			if testkit.Must(db.ClosedThrough(b.Context())) < hourStart(*monthHours) {
				fillMonth(b, db)
			}
			readMonth(b, db)
		})
	}
}

func fillMonth(b *testing.B, db *DB) {
	var hours [7][]billing.Line
	r, s := rand.New(rand.NewPCG(1, 1)), load(b, db)
	for i := range hours {
		hours[i] = monthRows(r, *monthTenants)
	}
	for n := range *monthHours {
		testkit.Check(b, s.Write(b.Context(), hour(n, hours[n%len(hours)]...)))
		s.Tidy(b.Context())
	}
	if db.dialect == postgres {
		testkit.Must(db.sql.Exec("ANALYZE")) // as autovacuum would have
	}
}

func readMonth(b *testing.B, db *DB) {
	tenant := func() string { return fmt.Sprintf("tenant-%07d", rand.N(*monthTenants)) }
	count := func(name string, found func() int) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if found() == 0 {
					b.Fatal("no rows")
				}
			}
		})
	}
	sum := func(tenant string, withLines bool) int {
		return int(testkit.Must(sumOf(b, db, tenant, hourStart(0), hourStart(*monthHours), withLines)).Events)
	}
	view := func(condition string, args ...any) (n int) {
		testkit.Check(b, db.sql.QueryRow("SELECT count(*), sum(running_us) FROM bills WHERE "+condition, args...).Scan(&n, new(any)))
		return n
	}
	testkit.Must(db.sql.Exec("DELETE FROM subtotals"))
	count("tenant-sum", func() int { return sum(tenant(), false) })
	count("tenant-sum-lines", func() int { return sum(tenant(), true) })
	count("subtotals", func() int {
		testkit.Must(db.sql.Exec("DELETE FROM subtotals"))
		return testkit.Must(db.MakeSubtotals(b.Context(), func() {}))
	})
	count("tenant-by-day", func() int { return sum(tenant(), false) })
	count("tenant-by-day-lines", func() int { return sum(tenant(), true) })
	count("tenant-rows", func() (n int) {
		for _, err := range db.TenantRows(b.Context(), tenant(), 0, 0) {
			testkit.Check(b, err)
			n++
		}
		return n
	})
	count("tenant-sql", func() int { return view("tenant = $1", tenant()) })
	count("window-sql", func() int { return view("window_start = $1", int64(hourStart(24))) })
	count("day-sql", func() int {
		return view("window_start >= $1 AND window_start < $2", int64(hourStart(0)), int64(hourStart(24)))
	})
}

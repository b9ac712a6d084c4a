package billdb

import (
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/testing/sim/database"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var roundTrip = flag.Duration("round-trip", 7*time.Millisecond, "to PostgreSQL, in BenchmarkCommit")

// fleetRows returns the rows of a million tenants' sandboxes, which have two dimensions of eight values and a further size.
// Three in five have a meter. So many of them run for only a part of the hour.
func fleetRows(sandboxes int, partly float64) []billing.Line {
	var dimensions [64]sets.Dimensions
	for i := range dimensions {
		dimensions[i] = sets.Dimensions(fmt.Sprintf(`{"gpu_type":"type-%d","region":"region-%d"}`, i/8, i%8))
	}
	sizes := sets.Sizes(sets.AppendSizes(nil, []event.Value{{Name: "gpu", Amount: 2}}))
	rows, clerk, r := newRows(1_000_000), lines.Clerk{Ledger: new(lines.Room).NewLedger()}, rand.New(rand.NewPCG(1, 1))
	for i := range sandboxes {
		a, own := lines.Account{Tenant: uint32(math.Pow(float64(len(rows)), r.Float64()))}, dimensions[r.IntN(64)]
		micros := uint64(time.Hour.Microseconds())
		if r.Float64() < partly {
			micros = r.Uint64N(micros)
		}
		row, charge := &rows[a.Tenant], lines.Time{{micros}, {1000 << r.IntN(4) * micros}, {1024 << r.IntN(4) * micros}}
		row.Events += 6
		row.Running.Add(charge[0])
		row.Sized[0].Add(charge[1])
		row.Sized[1].Add(charge[2])
		if clerk.AddTime(a, own, sizes, &charge); i%5 < 3 {
			clerk.AddMeter(a, own, "tokens", billing.Sum{r.Uint64N(4000)})
		}
	}
	clerk.Flush()
	rows.finish(clerk.Ledger)
	return slices.DeleteFunc(rows, func(row billing.Line) bool { return row.Events == 0 })
}

// serve starts a PostgreSQL with its default settings, and returns a URL that leads there with a delay.
func serve(b *testing.B, delay time.Duration) string {
	server, err := database.Start(b.Context(), testkit.FreePorts("127.0.0.1", 1), io.Discard)
	if err != nil {
		b.Skip(err)
	}
	b.Cleanup(func() { _ = server.Close() })
	if delay == 0 {
		return database.URL(server.Addr)
	}
	return database.URL(testkit.Must(database.NewRelay(b.Context(), server.Addr, delay)).Addr())
}

// BenchmarkCommit makes the rows and lines of ten million sandboxes durable. It gives the median and the slowest
// of nine commits, and the CPU time of this process, which includes the relay to PostgreSQL.
func BenchmarkCommit(b *testing.B) {
	for _, c := range []struct {
		name   string
		dsn    func(*testing.B) string
		partly float64
	}{
		{"steady", func(b *testing.B) string { return serve(b, *roundTrip) }, 0.06},
		{"short-lives", func(b *testing.B) string { return serve(b, *roundTrip) }, 1},
		{"sqlite", func(b *testing.B) string { return b.TempDir() + "/bills.db" }, 0.06},
	} {
		b.Run(c.name, func(b *testing.B) {
			db, rows := openNew(b, c.dsn(b)), fleetRows(10_000_000, c.partly)
			session := load(b, db)
			testkit.Check(b, session.Write(b.Context(), hour(0, rows...))) // which adds the tenants
			var took, cpu []time.Duration
			for window := 1; window <= 9; window++ {
				session.Tidy(b.Context())
				runtime.GC()
				began, used := time.Now(), cpuTime()
				testkit.Check(b, session.Write(b.Context(), hour(window, rows...)))
				took, cpu = append(took, time.Since(began)), append(cpu, cpuTime()-used)
			}
			b.Log(took)
			slices.Sort(took)
			slices.Sort(cpu)
			count := 0
			for i := range rows {
				count += rows[i].Lines.Len()
			}
			b.ReportMetric(float64(len(rows)), "rows")
			b.ReportMetric(float64(count), "lines")
			b.ReportMetric(took[len(took)/2].Seconds()*1e3, "median-ms")
			b.ReportMetric(took[len(took)-1].Seconds()*1e3, "slowest-ms")
			b.ReportMetric(cpu[len(cpu)/2].Seconds()*1e3, "cpu-ms")
			var bytes float64
			if db.sql.QueryRow("SELECT sum(length(data)) FROM bill_pages").Scan(&bytes) == nil {
				b.ReportMetric(bytes/10e6, "MB")
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	testkit.OK(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

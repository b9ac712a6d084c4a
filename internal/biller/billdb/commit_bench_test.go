package billdb

import (
	"cmp"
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
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/sets"
	"github.com/larchpoint/plimsoll/internal/testing/sim/database"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var roundTrip = flag.Duration("round-trip", 7*time.Millisecond, "to PostgreSQL, in BenchmarkCommit")

// fleetRows returns the rows of a million tenants' sandboxes, which have two dimensions of eight values and a further size.
// Three in five have a meter. So many of them run for only a part of the hour.
func fleetRows(sandboxes int, partly float64) []billing.Line {
	rows, ledger := fleetLedger(sandboxes, partly)
	rows.finish(ledger)
	return slices.DeleteFunc(rows, func(row billing.Line) bool { return row.Events == 0 })
}

// fleetLedger is fleetRows, before the lines are finished.
func fleetLedger(sandboxes int, partly float64) (numberedRows, *lines.Ledger) {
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
	return rows, clerk.Ledger
}

// BenchmarkLines gives the least CPU time of five tries at each step from the sums of ten million sandboxes to their pages, with no server.
func BenchmarkLines(b *testing.B) {
	rows, ledger := fleetLedger(10_000_000, 0.06)
	session, least := load(b, openNew(b, b.TempDir()+"/bills.db")), map[string]time.Duration{}
	timed := func(step string, do func()) {
		runtime.GC()
		began := cpuTime()
		do()
		least[step] = min(cmp.Or(least[step], time.Hour), cpuTime()-began)
	}
	session.directory.begin()
	for i := range rows {
		session.directory.sheetOf(rows[i].Tenant)
	}
	session.directory.finish()
	closing := ledger.Close()
	for range 5 {
		timed("finish", func() { rows.finishWith(closing) })
		window := hour(0).Windows[0]
		for stripe := range lines.Stripes { // as a Book orders them
			for i := stripe; i < len(rows); i += lines.Stripes {
				if rows[i].Events > 0 {
					window.Lines = append(window.Lines, rows[i])
				}
			}
		}
		bills := session.newBills(new(Write), new(head))
		bills.staging = session.newStaging(nil)
		timed("deal", func() { bills.add(window, 0) })
		timed("encode", func() { testkit.Check(b, (&pageWriter{staging: bills.staging, to: io.Discard}).writeAll()) })
	}
	for step, took := range least {
		b.ReportMetric(took.Seconds()*1e3, step+"-cpu-ms")
	}
	b.ReportMetric(0, "ns/op")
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

// BenchmarkCommit makes bills durable. It gives the median and the slowest of nine commits, the median of what followed their staging,
// and the CPU time of this process, which includes the relay to PostgreSQL.
func BenchmarkCommit(b *testing.B) {
	distant, local := func(b *testing.B) string { return serve(b, *roundTrip) }, func(b *testing.B) string { return b.TempDir() + "/bills.db" }
	fleet := func(partly float64) func() billing.Bill {
		return func() billing.Bill { return billing.Bill{Lines: fleetRows(10_000_000, partly)} }
	}
	for _, c := range []struct {
		name    string
		dsn     func(*testing.B) string
		bill    func() billing.Bill
		windows int // in each commit
	}{
		{"steady", distant, fleet(0.06), 1},
		{"short-lives", distant, fleet(1), 1},
		{"sqlite", local, fleet(0.06), 1},
		{"passed", distant, func() billing.Bill { return returnBill(300) }, 1},
		{"passed-sqlite", local, func() billing.Bill { return returnBill(300) }, 1},
		{"awaited", distant, func() billing.Bill { return returnBill(0) }, 25},
	} {
		b.Run(c.name, func(b *testing.B) {
			db, bill := openNew(b, c.dsn(b)), c.bill()
			session := load(b, db)
			var took, unstaged, cpu []time.Duration
			for commit := range 10 { // the first adds the tenants
				write := new(Write)
				for i := range c.windows {
					write.Windows = append(write.Windows, hour(commit*c.windows + i).Windows[0])
					write.Windows[i].Bill = bill
				}
				session.Tidy(b.Context())
				runtime.GC()
				began, used := time.Now(), cpuTime()
				testkit.Check(b, session.Write(b.Context(), write))
				took, unstaged, cpu = append(took, time.Since(began)), append(unstaged, time.Since(write.Staged)), append(cpu, cpuTime()-used)
			}
			b.Log(took[1:])
			median := func(all []time.Duration) float64 { return slices.Sorted(slices.Values(all[1:]))[4].Seconds() * 1e3 }
			count := 0
			for i := range bill.Lines {
				count += bill.Lines[i].Lines.Len()
			}
			b.ReportMetric(float64(len(bill.Lines)), "rows")
			b.ReportMetric(float64(count), "lines")
			b.ReportMetric(median(took), "median-ms")
			b.ReportMetric(slices.Max(took[1:]).Seconds()*1e3, "slowest-ms")
			b.ReportMetric(median(unstaged), "transaction-ms")
			b.ReportMetric(median(cpu), "cpu-ms")
			var bytes, stored float64
			if db.sql.QueryRow("SELECT sum(length(data)), pg_total_relation_size('bill_pages') FROM bill_pages").Scan(&bytes, &stored) == nil {
				b.ReportMetric(bytes/10e6, "MB")
				b.ReportMetric(stored/10e6, "stored-MB")
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

// returnBill has the rows of 4,000 tenants with no dimensions, and an adjustment of each for so many windows.
func returnBill(missed int) billing.Bill {
	rows, r := newRows(4000), rand.New(rand.NewPCG(1, 1))
	usage := func() (u billing.Usage) {
		micros := r.Uint64N(2e8)
		u.Running[0], u.Sized[0][0], u.Sized[1][0] = micros, micros*1000+r.Uint64N(1e7)*1000, micros*1024+r.Uint64N(1e7)*1024
		return u
	}
	var adjustments []billing.Adjustment
	for i := range rows {
		rows[i].Usage = usage()
		rows[i].Events = 1 + r.Uint64N(500)
		for n := range missed {
			adjusted := billingtest.Start.Add(time.Duration(-1-n) * time.Hour)
			adjustments = append(adjustments, billing.Adjustment{For: adjusted, Line: billing.Line{Tenant: rows[i].Tenant, Usage: usage()}})
		}
	}
	return billing.Bill{Lines: rows, Adjustments: billing.NewAdjustments(adjustments...)}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	testkit.OK(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

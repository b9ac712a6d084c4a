package biller

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/sim/database"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

var closeProfile = flag.String("closeprofile", "", "write CPU profiles of just the close and the load in BenchmarkHourEnd to files with this prefix")

func profile(stage string) {
	if *closeProfile != "" {
		_ = pprof.StartCPUProfile(testkit.Must(os.Create(*closeProfile + "." + stage))) // it fails only beside -cpuprofile
	}
}

// liveCell has real-hour's traffic for the end of one hour: a past, as fast as it is read, and then
// the last seconds at their true pace.
type liveCell struct {
	fakeCell
	hosts   []*traffic.Host
	held    map[string]event.Time // if set, an absent host holds these tenants, and so the watermark
	seq     event.Seq             // of every host's next event
	tally   event.Tally
	index   uint64
	endedAt chan time.Time
}

func (c *liveCell) each(ctx context.Context, _ reader.StreamOptions, visit func(*reader.Page) error) error {
	const past, live, beat = 20 * time.Minute, 40 * time.Second, 40 * time.Millisecond
	start, end := billingtest.Start, billingtest.Start.Add(time.Hour)
	now := end.Add(-past - live)
	absent := now
	send := func(page reader.Page) {
		c.index++
		page.Cursor = cell.Cursor{Cell: c.id, Life: 1, Index: c.index}
		_ = visit(&page) // it fails only once ctx has ended
	}
	send(reader.Page{})
	advance := func(by time.Duration) {
		page := reader.Page{Batches: c.batches(now, by), Watermark: now.Add(by)}
		now = page.Watermark
		if c.held != nil {
			page.Watermark = absent
			page.Early = &cell.Early{Frontier: now.Window(time.Hour), HeldTenants: c.held}
		}
		if now == end {
			profile("close")
			c.endedAt <- time.Now()
		}
		if now == end && c.held != nil {
			page.Early.Tally = c.tally
		} else if now == end {
			page.Sealed = []cell.Manifest{{Start: start, End: end, Sealed: true, Tally: c.tally}}
		}
		send(page)
	}
	for now < end.Add(-live) {
		advance(20 * time.Second)
	}
	for due := time.Now(); clock.Sleep(ctx, time.Until(due)); due = due.Add(beat) {
		advance(beat)
	}
	return ctx.Err()
}

// batches gives every host's events for some time.
func (c *liveCell) batches(from event.Time, length time.Duration) (batches []reader.Batch) {
	builders, events := make([]event.Builder, len(c.hosts)), int(length*hostRate/time.Second)
	generate(c.hosts, builders, from, events, false)
	for i := range builders {
		batch := reader.Batch{Producer: event.Producer{Host: fmt.Sprint("host-", i), Epoch: 1}, FirstSeq: c.seq, Columns: &builders[i].Columns}
		for _, tally := range batch.Tallies(batch.DigestKey(), batch.FirstSeq, time.Hour) {
			c.tally.Add(tally)
		}
		batches = append(batches, batch)
	}
	c.seq += event.Seq(events)
	return batches
}

// distantPostgres starts a server that syncs its commits, behind a delay.
func distantPostgres(b *testing.B, delay time.Duration) string {
	server, err := database.Start(b.Context(), testkit.FreePorts("127.0.0.1", 1), io.Discard)
	if err != nil {
		b.Skip(err)
	}
	b.Cleanup(func() { _ = server.Close() })
	return database.URL(testkit.Must(database.NewRelay(b.Context(), server.Addr, delay)).Addr())
}

// timeLoad returns how long a restart takes to load a database's last checkpoint.
func timeLoad(b *testing.B, dsn string) time.Duration {
	debug.FreeOSMemory()
	profile("load")
	defer pprof.StopCPUProfile()
	began := time.Now()
	db := testkit.Must(billdb.Open(b.Context(), dsn))
	defer db.Close()
	_, _, err := core.New(core.Config{Names: []string{"a"}, Options: billing.Options{
		Window: time.Hour, MaxBytes: DefaultMemory, Pages: db.Pages(b.Context()), Spread: spread.Tasks, Workers: runtime.GOMAXPROCS(0),
	}}, testkit.Must(db.Load(b.Context())).Saved())
	testkit.Check(b, err)
	return time.Since(began)
}

// BenchmarkHourEnd gives the biller's share of a real hour's close: from the page that ends the hour
// to the commit, and what a restart then takes to load the state. Each case takes over a minute. With -v the biller logs each stage.
func BenchmarkHourEnd(b *testing.B) {
	sqlite := func(b *testing.B) string { return filepath.Join(b.TempDir(), "bills.db") }
	distant := func(b *testing.B) string { return distantPostgres(b, 7*time.Millisecond) }
	for _, c := range []struct {
		name     string
		db       func(*testing.B) string
		tenants  int
		zipf     float64
		byTenant bool
	}{
		{"sqlite", sqlite, 20_000, 0.9, false},
		{"distant", distant, 20_000, 0.9, false},
		{"million-sqlite", sqlite, 1_000_000, 0, false},
		{"million-distant", distant, 1_000_000, 0, false},
		{"by-tenant", sqlite, 20_000, 0.9, true},
	} {
		b.Run(c.name, func(b *testing.B) {
			defer debug.SetMemoryLimit(debug.SetMemoryLimit(HeapLimit(DefaultMemory) + 512<<20)) // for the generator
			model := traffic.NewModel(&workload.Workload{
				Seed: 1, Tenants: c.tenants, TenantZipf: c.zipf, SandboxesPerHost: 3200, Lifetime: 17 * time.Minute, Lease: 10 * time.Minute,
			})
			live := &liveCell{fakeCell: fakeCell{id: 1, window: time.Hour}, seq: 1, endedAt: make(chan time.Time, 1)}
			for i := range 333 {
				live.hosts = append(live.hosts, model.Host(i, 0))
			}
			ctx, stop := context.WithCancel(b.Context())
			defer stop()
			config := Config{DB: c.db(b), ByTenant: c.byTenant, ScratchDir: b.TempDir()}
			if testing.Verbose() {
				config.Log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}))
			}
			closed := func() {
				b.ReportMetric(time.Since(<-live.endedAt).Seconds()*1e3, "close-ms")
				pprof.StopCPUProfile()
				stop()
			}
			config.OnClosed = func(_, _ event.Time) { closed() }
			if c.byTenant {
				live.held = map[string]event.Time{"tenant-0001": billingtest.Start}
				config.OnClosedEarly = func(billing.Progress) { closed() }
			}
			if err := run(ctx, config, []source{live}); ctx.Err() == nil {
				b.Fatal(err)
			}
			b.ReportMetric(timeLoad(b, config.DB).Seconds()*1e3, "load-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}

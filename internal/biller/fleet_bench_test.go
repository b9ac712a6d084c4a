package biller

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"io"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	fleetSandboxes   = flag.Int("sandboxes", 1_000_000, "running sandboxes in BenchmarkFleet; the memory and the tenants grow with them")
	sandboxesPerHost = flag.Int("sandboxes-per-host", 5000, "in BenchmarkFleet; at least 20")
	fleetMemory      = flag.Int64("fleet-mib", 0, "the biller's memory in BenchmarkFleet, in place of what suits its sandboxes")
	fleetOrdinary    = flag.Bool("ordinary", false, "give BenchmarkFleet ordinary blocks, as hosts send below level 4")
	fleetProfile     = flag.String("fleetprofile", "", "write profiles of BenchmarkFleet's live part to files with this prefix")
)

// BenchmarkFleet gives the biller's share of the slowest close, its CPU and its live heap, with two cells that serve
// blocks from memory. A case takes one to three minutes, and 600 to 1,300 bytes a sandbox for the blocks. With -v the biller logs each stage.
func BenchmarkFleet(b *testing.B) {
	const short, every = 30 * time.Second, 5 * time.Second
	for _, c := range []fleetCase{
		{name: "short", window: short, every: every},
		{name: "three-distant", window: short, every: every, distant: true, live: 3 * short},
		{name: "six-narrow", window: short, every: every, distant: true, live: 6 * short, beside: narrowAndWatched},
		{name: "outage", window: short, every: every, distant: true, live: 3 * short, beside: narrowAndWatched, outage: 12 * time.Second},
		{name: "tracked-churn", window: short, every: every, distant: true, tracked: true, life: time.Minute},
		{name: "hot-tenant", window: short, every: time.Second, distant: true, live: 2 * short, life: 5 * time.Second, hot: true},
		{name: "shortest", window: 10 * time.Second, every: 3 * time.Second},
		{name: "short-plain", window: short, every: every, plain: true},
		{name: "hour-distant", window: time.Hour, every: every, distant: true},
		{name: "held", window: short, every: every, absence: time.Hour, byTenant: true},
		{name: "behind", window: short, every: every, absence: 40 * time.Second, byTenant: true, behind: true},
		{name: "short-killed", window: short, every: every, killed: fleetBeat},
		{name: "killed-distant", window: short, every: every, distant: true, killed: fleetBeat, live: 2 * short},
		{name: "frozen-distant", window: short, every: every, distant: true, frozen: true, live: 2 * short},
		{name: "killed", window: 2 * time.Minute, every: 25 * time.Second, plain: true, killed: fleetBeat},
	} {
		b.Run(c.name, c.run)
	}
}

type fleetCase struct {
	name     string
	window   time.Duration
	every    time.Duration // each sandbox has an event, on average
	live     time.Duration // how long events come at their real pace; 30 s if it is not set
	plain    bool          // otherwise events have two dimensions and a size, and a fifth are of the type usage
	distant  bool          // whether the database is PostgreSQL, 7 ms away, and not SQLite
	tracked  bool          // whether the events are a tracker's
	life     time.Duration // of a sandbox, if it is not 17 minutes
	hot      bool          // whether the tenants and terms are those of workloads/hot-tenant.yaml, which has 200,000 sandboxes
	byTenant bool
	absence  time.Duration // for which a host holds the watermark, from the start of the live part
	outage   time.Duration // for which the cells are down, up to the end of the first live window
	behind   bool          // whether the live part is a minute long and has all landed, so that the close is the time to catch up
	killed   time.Duration // if set, the biller is killed so long before the last window ends, and restarted at once
	frozen   bool          // whether there is a standby, and the leader freezes in its last commit
	// beside, if set, adds other load to the biller.
	beside func(context.Context, *fleetClock, *Config) (report func(*testing.B))
}

func (c fleetCase) cells(b *testing.B, f *fleetClock) (sources []source) {
	w := &workload.Workload{Seed: 1, Tenants: *fleetSandboxes / 10, TenantZipf: 1, SandboxesPerHost: *sandboxesPerHost, Lifetime: cmp.Or(c.life, 17*time.Minute), Labels: 3}
	if !c.plain {
		w.Dimensions, w.Sizes, w.Usage = 2, 1, 0.2
	}
	if c.hot {
		w.Tenants, w.TenantZipf, w.Dimensions, w.Sizes = *fleetSandboxes/2, 1.5, 8, 2
	}
	model, pages := traffic.NewModel(w), max(*fleetSandboxes / *sandboxesPerHost / hostsPerPage() / 2, 1)
	for i := range 2 {
		served := &fleetCell{fakeCell: fakeCell{id: uint64('a' + i), window: c.window}, fleetClock: f, firstHost: i * pages * hostsPerPage(), pagesPerBeat: pages, tracked: c.tracked}
		if served.isDown = c.outage > 0; served.isDown {
			served.absentFrom, served.absentUntil = f.liveFrom.Add(c.window-c.outage), f.liveFrom.Add(c.window)
		}
		b.Cleanup(served.generate(model, int(time.Duration(*sandboxesPerHost)*fleetBeat/c.every)))
		sources = append(sources, served)
	}
	first := sources[0].(*fleetCell)
	if c.absence > 0 {
		first.absentFrom, first.absentUntil, first.heldTenants = f.liveFrom, f.liveFrom.Add(c.absence), map[string]event.Time{}
		for _, tenant := range model.Host(0, 1).Confine() {
			first.heldTenants[tenant] = f.liveFrom
		}
	}
	if c.killed > 0 {
		first.killAt = billingtest.Start.Add(time.Hour - c.killed)
	}
	debug.FreeOSMemory()
	return sources
}

func (c fleetCase) config(b *testing.B) Config {
	const bytesPerSandbox = 7 << 30 / 10_000_000
	config := Config{DB: filepath.Join(b.TempDir(), "bills.db"), ScratchDir: b.TempDir(), Memory: cmp.Or(*fleetMemory<<20, 1<<30+int64(*fleetSandboxes)*bytesPerSandbox), ByTenant: c.byTenant}
	if c.distant {
		config.DB = distantPostgres(b, 7*time.Millisecond)
	}
	if testing.Verbose() {
		config.Log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	return config
}

func (c fleetCase) run(b *testing.B) {
	const afterwards = 5 * time.Second // events go on during the close
	live, landed, end := cmp.Or(c.live, 30*time.Second), time.Duration(0), billingtest.Start.Add(time.Hour)
	if c.behind {
		live, landed = time.Minute, time.Minute
	}
	f := &fleetClock{from: end.Add(-live - 4*c.every), liveFrom: end.Add(-live), until: end.Add(afterwards), warmed: make(chan struct{})}
	sources, config := c.cells(b, f), c.config(b)
	defer LimitHeap(config.Memory, slog.New(slog.DiscardHandler))()
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	if c.beside != nil {
		defer c.beside(ctx, f, &config)(b)
	}
	var slowest, cpu time.Duration
	var peak atomic.Uint64
	goLive := sync.OnceFunc(func() {
		time.AfterFunc(time.Duration(*fleetSandboxes)*time.Microsecond, func() {
			profileFleet("cpu", pprof.StartCPUProfile)
			f.liveAt, cpu = time.Now().Add(-landed), cpuTime()
			close(f.warmed)
			for clock.Sleep(ctx, fleetBeat) {
				peak.Store(max(peak.Load(), mappedBytes()))
			}
		})
	})
	config.OnWatermark = func(t event.Time) {
		if t >= f.liveFrom {
			goLive()
		}
	}
	closedThrough := f.liveFrom // for the tenants that no host holds
	config.OnClosed = func(_, closed event.Time) {
		if closed <= closedThrough {
			return
		}
		closedThrough = closed
		if !c.behind || closed == end {
			took := time.Since(f.due(closed))
			b.Logf("closed %v after %v", closed, took.Round(time.Millisecond))
			slowest = max(slowest, took)
		}
		if closed == end {
			b.ReportMetric(float64(peak.Load()>>20), "peak-MiB")
			reportFleet(b, slowest, (cpuTime()-cpu).Seconds()/(time.Since(f.liveAt)-landed).Seconds())
			stop()
		}
	}
	config.OnClosedEarly = func(closed billing.Progress) { config.OnClosed(event.Unset, closed.Through) }
	if c.frozen {
		defer leadUntilFrozen(b, config, sources, end)()
		<-f.warmed
	}
	for ctx.Err() == nil {
		if err := run(ctx, config, sources); ctx.Err() == nil && !errors.Is(err, errKilled) {
			b.Fatal(err)
		}
	}
}

// leadUntilFrozen runs a biller that freezes just before it commits the window that ends at a time, with the head locked.
func leadUntilFrozen(b *testing.B, config Config, sources []source, end event.Time) (wait func()) {
	f, dsn := &freezer{statement: "INSERT INTO windows", thaw: make(chan struct{})}, testkit.Must(url.Parse(config.DB))
	server, onWatermark := dsn.Host, config.OnWatermark
	dsn.Host = forward(b, f, func() (string, string) { return "tcp", server })
	config.DB = dsn.String()
	ctx, stop := context.WithCancel(b.Context())
	config.OnWatermark = func(t event.Time) {
		onWatermark(t)
		if f.armed.Store(t >= end); f.frozen.Load() {
			<-ctx.Done() // so that it uses no CPU
		}
	}
	var running sync.WaitGroup
	running.Go(func() { _ = run(ctx, config, sources) }) // a failure shows in the closes
	return func() {
		stop()
		close(f.thaw)
		running.Wait()
	}
}

func reportFleet(b *testing.B, slowest time.Duration, cores float64) {
	pprof.StopCPUProfile()
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&memory)
	profileFleet("heap", pprof.WriteHeapProfile)
	b.ReportMetric(slowest.Seconds()*1e3, "close-ms")
	b.ReportMetric(cores, "cores")
	b.ReportMetric(float64(memory.HeapAlloc>>20), "live-MiB")
	b.ReportMetric(0, "ns/op")
}

// mappedBytes is the memory that the runtime has not given back. It leaves out the cells' blocks.
func mappedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}

func profileFleet(kind string, write func(io.Writer) error) {
	if *fleetProfile != "" {
		_ = write(testkit.Must(os.Create(*fleetProfile + "." + kind))) // it fails only beside -cpuprofile
	}
}

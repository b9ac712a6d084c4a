package biller

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const hostRate = 150

// generate fills a batch for each host with its next events, which begin at start.
func generate(hosts []*traffic.Host, builders []event.Builder, start event.Time, events int, tracked bool) {
	var parts sync.WaitGroup
	cores := runtime.GOMAXPROCS(0)
	for part := range cores {
		parts.Go(func() {
			var e event.Event
			for i := part; i < len(hosts); i += cores {
				builders[i].Reset()
				for n := range events {
					now := start.Add(time.Duration(n) * time.Second / hostRate)
					hosts[i].Next(now, &e)
					e.Time = now
					if tracked {
						track(&e)
					}
					builders[i].Add(&e)
				}
			}
		})
	}
	parts.Wait()
}

// track makes an event one that a tracker has saved in time.
func track(e *event.Event) {
	e.Tracked, e.Boot, e.Change = true, "0123abcd", ""
	if e.Type != event.Renew {
		e.Change = fmt.Sprintf("%012x", int64(e.Time)&(1<<48-1))
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWindow gives the CPU time of each stage of a window of the simulator's traffic, within the
// default memory and with no database. Run one case at a time.
func BenchmarkWindow(b *testing.B) {
	for _, c := range []struct {
		name                                string
		hosts, sandboxes, tenants, perBatch int
		window, lifetime                    time.Duration
	}{
		{"backlog", 300, 200, 5000, 45_000, time.Hour, 17 * time.Minute},
		{"backlog-90s", 300, 200, 5000, 45_000, time.Hour, 90 * time.Second},
		{"short-lives", 100, 200, 1_000_000, 45_000, time.Hour, 9 * time.Second},
		{"real-hour", 333, 3200, 20_000, 9000, time.Hour, 17 * time.Minute},
		{"backlog-90s-tracked", 300, 200, 5000, 45_000, time.Hour, 90 * time.Second},
		{"real-hour-tracked", 333, 3200, 20_000, 9000, time.Hour, 17 * time.Minute},
		{"overdue", 300, 200, 5000, 1500, 10 * time.Second, 17 * time.Minute},
		{"fleet-second", 4000, 200, 5000, 3, time.Second, 17 * time.Minute},
	} {
		b.Run(c.name, func(b *testing.B) {
			defer debug.SetMemoryLimit(debug.SetMemoryLimit(HeapLimit(DefaultMemory)))
			model := traffic.NewModel(&workload.Workload{Seed: 1, Tenants: c.tenants, TenantZipf: 0.9, SandboxesPerHost: c.sandboxes, Lifetime: c.lifetime})
			var hosts []*traffic.Host
			for i := range c.hosts {
				hosts = append(hosts, model.Host(i, 0))
			}
			one := &biller{Config: Config{Memory: DefaultMemory}}
			book := billing.New(billing.Options{
				Cells: 1, Window: c.window, MaxBytes: one.bookBytes(), MaxDormant: one.maxDormant(), Scratch: one.scratch,
				Pages: &discard{}, Spread: spread.Tasks, Workers: runtime.GOMAXPROCS(0),
			}, 1)
			folder, seq := book.Folder(), event.Seq(1)
			defer folder.Discard()
			builders, spent := make([]event.Builder, min(c.hosts, (2<<20)/c.perBatch)), map[string]time.Duration{}
			timed := func(stage string, do func() error) {
				began := cpuTime()
				testkit.Check(b, do())
				spent[stage] += cpuTime() - began
			}
			now, sealed := billingtest.Start, billingtest.Start
			for end := now.Add(time.Duration(b.N) * c.window); now < end; seq += event.Seq(c.perBatch) {
				for first := 0; first < c.hosts; first += len(builders) {
					some := hosts[first:min(first+len(builders), c.hosts)]
					generate(some, builders, now, c.perBatch, strings.HasSuffix(c.name, "-tracked"))
					var batches []billing.Batch
					for j := range some {
						batches = append(batches, billing.Batch{Producer: event.Producer{Host: fmt.Sprint("host-", first+j), Epoch: 1}, FirstSeq: seq, Columns: &builders[j].Columns})
					}
					timed("fold", func() error {
						if _, err := folder.Fold(batches, now); err != nil || folder.Fullness() < 1 {
							return err
						}
						return folder.Spill()
					})
				}
				now = now.Add(time.Duration(c.perBatch) * time.Second / hostRate)
				timed("bill", func() error {
					for slice := folder.Seal(sealed, now); slice != nil; slice = folder.Seal(sealed, now) {
						if err := book.Advance(slice); err != nil {
							return err
						}
						if sealed = slice.End; sealed == sealed.Window(c.window) {
							book.Close()
						}
					}
					return nil
				})
			}
			for stage, d := range spent {
				b.ReportMetric(d.Seconds()*1000/float64(b.N), stage+"-cpu-ms")
			}
			began := cpuTime()
			state, written, err := book.Save()
			testkit.Check(b, err)
			b.ReportMetric((cpuTime()-began).Seconds()*1000, "checkpoint-cpu-ms")
			b.ReportMetric(float64(written>>20), "checkpoint-MiB")
			var archived int64
			for _, run := range state.Runs {
				archived += run.Bytes
			}
			b.ReportMetric(float64(archived>>20), "archive-MiB")
			b.ReportMetric(0, "ns/op") // it would count the generator
		})
	}
}

// discard is a store for an archive that is never read, as this traffic's must not be.
type discard struct{ history.Store }

func (discard) Put([]history.Page) error { return nil }

// BenchmarkBacklog gives the CPU time for each event of 20 minutes from 300 hosts, in windows of 10 s and with no database.
// The windows have waited for the backlog, or else the cutoff has passed its hosts.
func BenchmarkBacklog(b *testing.B) {
	const hostCount, perBatch, window, perRound = 300, 15_000, 10 * time.Second, time.Second
	for _, name := range []string{"awaited", "passed"} {
		b.Run(name, func(b *testing.B) {
			model := traffic.NewModel(&workload.Workload{Seed: 1, Tenants: 5000, TenantZipf: 1.1, SandboxesPerHost: 200, Lifetime: 17 * time.Minute})
			hosts, builders := make([]*traffic.Host, hostCount), make([]event.Builder, hostCount)
			for i := range hosts {
				hosts[i] = model.Host(i, 0)
			}
			one := &biller{Config: Config{Memory: DefaultMemory}}
			book := billing.New(billing.Options{
				Cells: 1, Window: window, MaxBytes: one.bookBytes(), MaxDormant: one.maxDormant(), Scratch: one.scratch, TrailBytes: one.trailBytes(),
				Pages: new(memdb.DB), Spread: spread.Tasks, Workers: runtime.GOMAXPROCS(0), CloseAt: fold.CloseAt{{Cutoff: true}},
			}, 1)
			defer book.Discard()
			folder, start, end := book.Folder(), billingtest.Start, billingtest.Start.Add(20*time.Minute)
			defer folder.Discard()
			var spent time.Duration
			sealed, low, seq := start, start, event.Seq(1)
			if name == "passed" {
				sealed, low = end, end
			}
			for at := start; at < end; seq += perBatch {
				generate(hosts, builders, at, perBatch, false)
				at = at.Add(perBatch * time.Second / hostRate)
				batches := make([]billing.Batch, hostCount)
				for i := range batches {
					batches[i] = billing.Batch{Producer: event.Producer{Host: fmt.Sprint("host-", i), Epoch: 1}, FirstSeq: seq, Columns: &builders[i].Columns, Cutoff: low}
				}
				began := cpuTime()
				testkit.Must(folder.Fold(batches, low))
				if low = max(at, low.Add(perRound)); at >= end {
					low = low.Add(window)
				}
				for slice := folder.Seal(sealed, low); slice != nil; slice = folder.Seal(sealed, low) {
					testkit.Check(b, book.Advance(slice))
					if sealed = slice.End; sealed == sealed.Window(window) {
						testkit.Must(book.Close())
						book.Committed(billing.Progress{Through: sealed})
					}
				}
				spent += cpuTime() - began
			}
			b.ReportMetric(float64(spent.Nanoseconds())/float64(hostCount*int(seq)), "cpu-ns/event")
			b.ReportMetric(0, "ns/op")
		})
	}
}

package biller

import (
	"fmt"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const hostRate = 150

// generate fills a batch for each host with its next events, which begin at start.
func generate(hosts []*traffic.Host, builders []event.Builder, start event.Time, events int) {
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
					builders[i].Add(&e)
				}
			}
		})
	}
	parts.Wait()
}

// BenchmarkWindow times each stage of a window of the simulator's traffic, within the default
// memory. Run one case at a time: its peak is the process's, generator included.
func BenchmarkWindow(b *testing.B) {
	for _, c := range []struct {
		name                     string
		hosts, perBatch, warmUps int
		window, lifetime         time.Duration
	}{
		{"backlog", 300, 45_000, 0, time.Hour, 17 * time.Minute},
		{"short-lives", 300, 45_000, 0, time.Hour, 90 * time.Second},
		{"fleet-hour", 4000, 45_000, 0, time.Hour, 17 * time.Minute},
		{"overdue", 300, 1500, 10, 10 * time.Second, 17 * time.Minute},
		{"fleet-second", 4000, 3, 4, time.Second, 17 * time.Minute},
	} {
		b.Run(c.name, func(b *testing.B) {
			defer debug.SetMemoryLimit(debug.SetMemoryLimit(HeapLimit(DefaultMemory)))
			db, err := billdb.Open(b.Context(), filepath.Join(b.TempDir(), "bills.db"))
			testkit.Check(b, err)
			defer func() { _ = db.Close() }()
			model := traffic.NewModel(&workload.Workload{Seed: 1, Tenants: 5000, TenantZipf: 1.1, SandboxesPerHost: 200, Lifetime: c.lifetime})
			var hosts []*traffic.Host
			for i := range c.hosts {
				hosts = append(hosts, model.Host(i, 0))
			}
			one := &biller{Config: Config{Memory: DefaultMemory, patience: time.Hour}, db: db, sources: make([]source, 1), window: c.window}
			book := one.newBook(func(keys []billing.Key, visit func([]byte) error) error { return db.Recall(b.Context(), keys, visit) })
			folder, seq := book.Folder(event.Unset), event.Seq(1)
			defer folder.Discard()
			builders, batches := make([]event.Builder, min(c.hosts, (2<<20)/c.perBatch)), []billing.Batch{}
			start, after, spent := billingtest.Start, event.Unset, map[string]time.Duration{}
			timed := func(stage string, do func() error) {
				began := time.Now()
				testkit.Check(b, do())
				spent[stage] += time.Since(began)
			}
			for i := range c.warmUps + b.N {
				if i == c.warmUps {
					clear(spent)
				}
				closing := billdb.Closing{After: after, Windows: []billdb.Window{{Start: start, End: start.Add(c.window)}}, Cursors: []cell.Cursor{{}}}
				for ; start < closing.Windows[0].End; start = start.Add(time.Duration(c.perBatch) * time.Second / hostRate) {
					for first := 0; first < c.hosts; first += len(builders) {
						some := hosts[first:min(first+len(builders), c.hosts)]
						generate(some, builders, start, c.perBatch)
						batches = batches[:0]
						for j := range some {
							batches = append(batches, billing.Batch{Producer: event.Producer{Host: fmt.Sprint("host-", first+j), Epoch: 1}, FirstSeq: seq, Columns: &builders[j].Columns})
						}
						timed("fold", func() error {
							if _, err := folder.Fold(batches); err != nil || folder.Fullness() < 1 {
								return err
							}
							return folder.Spill()
						})
					}
					seq += event.Seq(c.perBatch)
				}
				timed("close", func() (err error) { closing.Rows, err = book.Close(folder.Seal(closing.Windows[0].Start)); return err })
				timed("save", func() error { closing.Saved = book.Save(savePeriod(c.window)); return nil })
				timed("commit", func() error { return db.Commit(b.Context(), closing) })
				after = start
			}
			for stage, d := range spent {
				b.ReportMetric(d.Seconds()*1000/float64(b.N), stage+"-ms")
			}
			var usage syscall.Rusage
			testkit.Check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
			b.ReportMetric(float64(usage.Maxrss>>10), "peak-MiB")
			b.ReportMetric(0, "ns/op") // it would count the generator
		})
	}
}

package biller

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core/memdb"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// archivePages counts what a Book stores and looks up.
type archivePages struct {
	history.Store
	bytes, lookups int
}

func (c *archivePages) Put(pages []history.Page) error {
	for _, page := range pages {
		c.bytes += len(page.Data)
	}
	return c.Store.Put(pages)
}

func (c *archivePages) Find(files, numbers []int64) ([]history.Page, error) {
	c.lookups += len(numbers)
	return c.Store.Find(files, numbers)
}

// BenchmarkAgedSandboxes gives the bytes of a sandbox in its shard after half an hour of a hundredth of big-bill, with a hundredth
// of the room that 8 or 16 GiB give the sandboxes. BenchmarkFleet's sandboxes are too young to have a past.
func BenchmarkAgedSandboxes(b *testing.B) {
	const hostCount, perHost, every, window, round, span = 20, 5000, 5 * time.Second, 30 * time.Second, 10 * time.Second, 30 * time.Minute
	const perBatch = int(perHost * round / every)
	for _, gib := range []int64{8, 16} {
		b.Run(fmt.Sprint(gib, "GiB"), func(b *testing.B) {
			model := traffic.NewModel(&workload.Workload{
				Seed: 1, Tenants: 10_000, TenantZipf: 1, SandboxesPerHost: perHost, Lifetime: 17 * time.Minute, Dimensions: 2, Sizes: 1, Usage: 0.2,
			})
			hosts, builders := make([]*traffic.Host, hostCount), make([]event.Builder, hostCount)
			for i := range hosts {
				hosts[i] = model.Host(i, 0)
			}
			one, pages := &biller{Config: Config{Memory: gib << 30}}, &archivePages{Store: new(memdb.DB)}
			book := billing.New(billing.Options{
				Cells: 1, Window: window, MaxBytes: one.bookBytes() / 100, MaxDormant: one.maxDormant() / 100, Scratch: one.scratch,
				Pages: pages, Spread: spread.Tasks, Workers: runtime.GOMAXPROCS(0),
			}, 1)
			defer book.Discard()
			folder, sealed, seq := book.Folder(), billingtest.Start, event.Seq(1)
			defer folder.Discard()
			var spent time.Duration
			for at := sealed; at < billingtest.Start.Add(span); at, seq = at.Add(round), seq+event.Seq(perBatch) {
				batches := make([]billing.Batch, hostCount)
				_ = spread.Tasks(runtime.GOMAXPROCS(0), hostCount, func(_, i int) error {
					new(fleetCell).fill(&builders[i], hosts[i], at, round, perBatch)
					batches[i] = billing.Batch{Producer: event.Producer{Host: fmt.Sprint("host-", i), Epoch: 1}, FirstSeq: seq, Columns: &builders[i].Columns}
					return nil
				})
				began := cpuTime()
				testkit.Must(folder.Fold(batches, at))
				for slice := folder.Seal(sealed, at.Add(round)); slice != nil; slice = folder.Seal(sealed, at.Add(round)) {
					testkit.Check(b, book.Advance(slice))
					if sealed = slice.End; sealed == sealed.Window(window) {
						testkit.Must(book.Close())
						book.Committed(billing.Progress{Through: sealed})
					}
				}
				spent += cpuTime() - began
			}
			var held int64
			for i := range book.Store().Shards {
				held += book.Store().Shards[i].HeldBytes()
			}
			stowed, count := book.Store().Stowed()
			events := float64(hostCount * int(seq))
			b.ReportMetric(float64(held)/float64(count), "B/sandbox")
			b.ReportMetric(float64(stowed), "stowed")
			b.ReportMetric(float64(pages.bytes)/events, "archive-B/event")
			b.ReportMetric(float64(pages.lookups), "lookups")
			b.ReportMetric(float64(spent.Nanoseconds())/events, "cpu-ns/event")
			b.ReportMetric(0, "ns/op")
		})
	}
}

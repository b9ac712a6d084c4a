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
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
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

// aged is what a Book holds and has done, once some of big-bill's hosts have run for a while.
type aged struct {
	archivePages
	events, sandboxes, stowed int
	heldBytes, olderBytes     int
	spent                     time.Duration
}

// age gives the hosts their share of what some memory leaves to the sandboxes of big-bill's 2,000.
func age(tb testing.TB, hostCount int, span time.Duration, memory int64) *aged {
	const perHost, every, window, round = 5000, 5 * time.Second, 30 * time.Second, 10 * time.Second
	const perBatch = int(perHost * round / every)
	model := traffic.NewModel(&workload.Workload{
		Seed: 1, Tenants: 500 * hostCount, TenantZipf: 1, SandboxesPerHost: perHost, Lifetime: 17 * time.Minute, Dimensions: 2, Sizes: 1, Usage: 0.2,
	})
	hosts, builders := make([]*traffic.Host, hostCount), make([]event.Builder, hostCount)
	for i := range hosts {
		hosts[i] = model.Host(i, 0)
	}
	one, a, shares := &biller{Config: Config{Memory: memory}}, &aged{archivePages: archivePages{Store: new(memdb.DB)}}, 2000/hostCount
	book := billing.New(billing.Options{
		Cells: 1, Window: window, MaxBytes: one.bookBytes() / int64(shares), MaxDormant: one.maxDormant() / shares, Scratch: one.scratch,
		Pages: &a.archivePages, Spread: spread.Tasks, Workers: runtime.GOMAXPROCS(0),
	}, 1)
	defer book.Discard()
	folder, sealed, seq := book.Folder(), billingtest.Start, event.Seq(1)
	defer folder.Discard()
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
			testkit.Check(tb, book.Advance(slice))
			if sealed = slice.End; sealed == sealed.Window(window) {
				testkit.Must(book.Close())
				book.Committed(billing.Progress{Through: sealed})
			}
		}
		a.spent, a.events = a.spent+cpuTime()-began, a.events+hostCount*perBatch
	}
	a.stowed, a.sandboxes = book.Store().Stowed()
	for i := range book.Store().Shards {
		shard := &book.Store().Shards[i]
		a.heldBytes += int(shard.HeldBytes())
		shard.Keep(state.SkipNone, func(sb *state.Sandbox) bool {
			a.olderBytes += len(sb.Older())
			return true
		})
	}
	return a
}

func TestBug5700ALargeStateKeepsNoPastInMemory(t *testing.T) {
	t.Parallel()
	const span = 3 * time.Minute
	large, small := age(t, 4, span, 8<<30), age(t, 4, span, 64<<30)
	if large.stowed > 0 || 10*large.olderBytes > small.olderBytes || small.olderBytes < 10*small.sandboxes { // its first slices were small too
		t.Errorf("with little memory it is left with %+v, and with much %+v", large, small)
	}
}

// BenchmarkAgedSandboxes gives the bytes of a sandbox in its shard, after half an hour of a hundredth of big-bill.
// BenchmarkFleet's sandboxes are too young to have a past.
func BenchmarkAgedSandboxes(b *testing.B) {
	for _, gib := range []int64{8, 32} {
		b.Run(fmt.Sprint(gib, "GiB"), func(b *testing.B) {
			a := age(b, 20, 30*time.Minute, gib<<30)
			b.ReportMetric(float64(a.heldBytes)/float64(a.sandboxes), "B/sandbox")
			b.ReportMetric(float64(a.stowed), "stowed")
			b.ReportMetric(float64(a.bytes)/float64(a.events), "archive-B/event")
			b.ReportMetric(float64(a.lookups), "lookups")
			b.ReportMetric(float64(a.spent.Nanoseconds())/float64(a.events), "cpu-ns/event")
			b.ReportMetric(0, "ns/op")
		})
	}
}

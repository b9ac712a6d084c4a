package biller

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// stalledCell makes up its pages as they are read. An absent host holds one tenant in a hundred from
// the start, and returns after the last window. Each window waits for the rows of the one before.
type stalledCell struct {
	fakeCell
	windows, rounds, sandboxes, tenants int // a sandbox has an event in each round of a window, and lives for ten

	closed   chan struct{}
	took     []time.Duration
	peak     uint64
	returned time.Time
}

func (c *stalledCell) each(ctx context.Context, _ reader.StreamOptions, visit func(*reader.Page) error) error {
	const perHost = 100
	cursor, held := cell.Cursor{Cell: c.id, Life: 1}, map[string]event.Time{}
	for tenant := 0; tenant < c.tenants; tenant += 100 {
		held[fmt.Sprint("tenant-", tenant)] = billingtest.Start
	}
	send := func(page reader.Page) {
		cursor.Index++
		page.Cursor = cursor
		_ = visit(&page) // it fails only once ctx has ended
	}
	send(reader.Page{})
	var landed event.Tally
	var sealed []cell.Manifest
	seqs := make([]event.Seq, c.sandboxes/perHost)
	for n := range c.windows {
		start := billingtest.Start.Add(time.Duration(n) * c.window)
		m := cell.Manifest{Start: start, End: start.Add(c.window), Sealed: true}
		for round := range c.rounds {
			for host := range seqs {
				columns := c.events(host*perHost, perHost, n*c.rounds+round)
				batch := reader.Batch{Producer: event.Producer{Host: fmt.Sprint("h", host), Epoch: 1}, FirstSeq: seqs[host] + 1, Columns: columns}
				seqs[host] += event.Seq(batch.Len())
				for _, tally := range batch.Tallies(batch.DigestKey(), batch.FirstSeq, c.window) {
					m.Add(tally)
				}
				send(reader.Page{Batches: []reader.Batch{batch}, Watermark: billingtest.Start})
			}
		}
		landed.Add(m.Tally)
		sealed = append(sealed, m)
		began := time.Now()
		send(reader.Page{Watermark: billingtest.Start, Early: &cell.Early{Frontier: m.End, HeldTenants: held, Tally: landed}})
		select {
		case <-c.closed:
		case <-ctx.Done():
			return ctx.Err()
		}
		c.took = append(c.took, time.Since(began))
		c.peak = max(c.peak, heldBytes())
	}
	c.returned = time.Now()
	send(reader.Page{Watermark: sealed[len(sealed)-1].End, Sealed: sealed})
	<-ctx.Done()
	return ctx.Err()
}

func (c *stalledCell) events(first, count, round int) *event.Columns {
	const life = 10
	sizes := []event.Value{{Name: event.LeaseMS, Amount: 300_000}, {Name: event.MemoryMiB, Amount: 512}, {Name: event.VCPUMilli, Amount: 1000}}
	var b event.Builder
	for slot := first; slot < first+count; slot++ {
		e := event.Event{
			Type: event.Renew, Tenant: fmt.Sprint("tenant-", slot%c.tenants), Sandbox: fmt.Sprint(slot, "-", (round+slot)/life), Values: sizes,
			Time: billingtest.Start.Add(time.Duration(round) * c.window / time.Duration(c.rounds)),
		}
		if age := (round + slot) % life; age == 0 || round == 0 {
			e.Type = event.Claim
		} else if age == life-1 {
			e.Type = event.Reap
		}
		b.Add(&e)
	}
	return &b.Columns
}

func heldBytes() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}

// BenchmarkStallByTenant times each window from the page that makes it final to its commit.
func BenchmarkStallByTenant(b *testing.B) {
	for name, c := range map[string]*stalledCell{
		"six hours of 10 s": {fakeCell: fakeCell{window: 10 * time.Second}, windows: 6 * 360, rounds: 1, sandboxes: 10_000, tenants: 2000},
		"two real hours":    {fakeCell: fakeCell{window: time.Hour}, windows: 2, rounds: 60, sandboxes: 200_000, tenants: 20_000},
	} {
		b.Run(name, func(b *testing.B) {
			memory := int64(128<<20 + c.sandboxes<<12)
			defer debug.SetMemoryLimit(debug.SetMemoryLimit(HeapLimit(memory)))
			debug.FreeOSMemory()
			c.id, c.closed = 1, make(chan struct{}, 1)
			ctx, stop := context.WithCancel(b.Context())
			defer stop()
			config := Config{DB: filepath.Join(b.TempDir(), "bills.db"), Memory: memory, ByTenant: true, ScratchDir: b.TempDir()}
			config.OnClosedEarly = func(billing.Progress) { c.closed <- struct{}{} }
			config.OnClosed = func(_, end event.Time) {
				if end == billingtest.Start.Add(time.Duration(c.windows)*c.window) {
					b.ReportMetric(time.Since(c.returned).Seconds(), "return-s")
					b.ReportMetric(float64(max(c.peak, heldBytes())>>20), "peak-MiB")
					stop()
				}
			}
			if err := run(ctx, config, []source{c}); ctx.Err() == nil {
				testkit.Check(b, err)
			}
			slices.Sort(c.took)
			b.ReportMetric(float64(memory>>20), "limit-MiB")
			b.ReportMetric(c.took[len(c.took)/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(c.took[len(c.took)-1].Seconds()*1e3, "max-ms")
		})
	}
}

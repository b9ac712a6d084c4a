package pack

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// liveTraffic returns about size bytes of entries like those of workloads/peak.yaml: one every
// 4 ms, with a batch from each host every 20 ms.
func liveTraffic(hosts int, rate float64, size int) (entries []seglog.Entry, events int) {
	f := fleets["peak"]
	f.Hosts, f.Rate, f.entryEvery, f.batchEvery = hosts, rate, 4*time.Millisecond, 20*time.Millisecond
	events = f.run(func(e seglog.Entry) bool {
		entries, size = append(entries, e), size-len(e.Data)
		return size > 0
	})
	return entries, events
}

// fleet is a workload with the pace of its cell.
type fleet struct {
	workload.Workload
	entryEvery, batchEvery time.Duration
}

// fleets have the live traffic of the workloads with their names.
var fleets = map[string]fleet{
	"peak": {workload.Workload{
		Seed: 1, Hosts: 300, Rate: 50_000, HostZipf: 0.6, Tenants: 5000, TenantZipf: 1.1, SandboxesPerHost: 200, Lifetime: 17 * time.Minute, IDs: "uuid", Labels: 3,
	}, 25 * time.Millisecond, 250 * time.Millisecond},
	"short-lives": {workload.Workload{
		Seed: 1, Hosts: 333, Rate: 10_000, HostZipf: 0.6, Tenants: 200_000, TenantZipf: 0.9, SandboxesPerHost: 200, Lifetime: 9 * time.Second, IDs: "uuid", Labels: 4,
	}, 25 * time.Millisecond, 250 * time.Millisecond},
	"big-cell": {workload.Workload{
		Seed: 1, Hosts: 15_000, Rate: 1e6, HostZipf: 0.4, Tenants: 200_000, TenantZipf: 1, SandboxesPerHost: 200, Lifetime: 17 * time.Minute, IDs: "uuid", Labels: 3,
		Dimensions: 2, Sizes: 1, Usage: 0.2,
	}, 25 * time.Millisecond, time.Second},
}

// run makes entries until more returns false, and returns the number of their events.
func (f fleet) run(more func(seglog.Entry) bool) (events int) {
	w, hosts, rate, entryEvery, batchEvery := &f.Workload, f.Hosts, f.Rate, f.entryEvery, f.batchEvery
	type host struct {
		sender
		*traffic.Host
		gap float64 // mean microseconds between events
		due event.Time
	}
	model, rng, now := traffic.NewModel(w), rand.New(rand.NewPCG(1, 1)), event.Time(1799000000e6)
	all, weight := make([]host, hosts), 0.0
	for i := range all {
		weight += math.Pow(float64(i+1), -f.HostZipf)
	}
	for i := range all {
		all[i] = host{sender{host: fmt.Sprintf("host-%04d", i), epoch: 1}, model.Host(i, 0), 1e6 / rate * weight * math.Pow(float64(i+1), f.HostZipf), now}
	}
	var b event.Builder
	var e event.Event
	for made, turns := 0, int(batchEvery/entryEvery); ; made++ {
		now = now.Add(entryEvery)
		m := &wire.Entry{Version: wire.EntryVersion, Term: 1, CellClock: int64(now), WatermarkBefore: int64(now) - 354e3, Watermark: int64(now) - 350e3}
		var added []ledger.Window
		for i := made % turns; i < hosts; i += turns {
			h := &all[i]
			for b.Reset(); h.due < now; h.due += event.Time(rng.ExpFloat64() * h.gap) {
				h.Next(h.due, &e)
				e.Time = h.due
				b.Add(&e)
			}
			if events += b.Len(); b.Len() > 0 {
				for start, t := range b.Tallies(event.Producer{Host: h.host, Epoch: 1}.DigestKey(), h.seq+1, time.Second) {
					added = ledger.Merge(added, ledger.Window{Start: start, Tally: t})
				}
				m.Batches = append(m.Batches, h.land(&b.Columns, now-250e3-event.Time(rng.IntN(4000))))
			}
		}
		for _, w := range added {
			m.Added = append(m.Added, w.Wire())
		}
		if !more(seglog.Entry{Index: uint64(made + 1), Term: 1, Data: testkit.Must(proto.Marshal(m))}) {
			return events
		}
	}
}

func BenchmarkPack(b *testing.B) {
	for _, size := range []int{16 << 20, 32 << 20, seglog.DefaultSegmentBytes, 64 << 20} {
		b.Run(fmt.Sprint(size>>20, "MiB"), func(b *testing.B) {
			entries, events := liveTraffic(300, 50000, size)
			var packed []byte
			for b.Loop() {
				packed = packAll(entries)
			}
			b.ReportMetric(float64(size)/float64(events), "raw-B/event")
			b.ReportMetric(float64(len(packed))/float64(events), "B/event")
			b.ReportMetric(b.Elapsed().Seconds()/float64(b.N*events)*1e6, "s/Mevent")
		})
	}
}

func BenchmarkUnpack(b *testing.B) {
	entries, events := liveTraffic(300, 50000, seglog.DefaultSegmentBytes)
	packed := packAll(entries)
	read := func(from, to int) {
		for s := testkit.Must(Unpack(packed)); from < to; from++ {
			_, _, err := s.Entry(from)
			testkit.OK(err)
		}
	}
	b.Run("one", func(b *testing.B) {
		for b.Loop() {
			read(len(entries)/2, len(entries)/2+1)
		}
	})
	b.Run("all", func(b *testing.B) {
		for b.Loop() {
			read(0, len(entries))
		}
		b.ReportMetric(float64(b.N*events)/b.Elapsed().Seconds(), "events/s")
	})
}

// BenchmarkAlternatives measures the size that general compression reaches on the same entries: of
// a whole segment, and of each producer's landings as one stream that is flushed after each.
func BenchmarkAlternatives(b *testing.B) {
	entries, events := liveTraffic(300, 50000, seglog.DefaultSegmentBytes)
	measure := func(name string, compress func(*counter)) {
		b.Run(name, func(b *testing.B) {
			var size counter
			for b.Loop() {
				size = 0
				compress(&size)
			}
			b.ReportMetric(float64(size)/float64(events), "B/event")
			b.ReportMetric(b.Elapsed().Seconds()/float64(b.N*events)*1e6, "s/Mevent")
		})
	}
	measure("segment", func(size *counter) {
		z := testkit.Must(zstd.NewWriter(size, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(64<<20)))
		for _, e := range entries {
			testkit.Must(z.Write(e.Data))
		}
		testkit.OK(z.Close())
	})
	measure("streams", func(size *counter) {
		streams := map[string]*zstd.Encoder{}
		var parsed entry.Entry
		for _, e := range entries {
			testkit.OK(parsed.Parse(e.Data))
			*size += counter(len(e.Data))
			for _, l := range parsed.Landings {
				if streams[string(l.Host)] == nil {
					streams[string(l.Host)] = testkit.Must(zstd.NewWriter(size, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<18)))
				}
				n := testkit.Must(streams[string(l.Host)].Write(l.Block))
				*size -= counter(n)
				testkit.OK(streams[string(l.Host)].Flush())
			}
		}
	})
}

type counter int

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}

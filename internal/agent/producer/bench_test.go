package producer

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// BenchmarkAppend is one connected host, syncing to the real disk. An op is one batch.
func BenchmarkAppend(b *testing.B) {
	for _, load := range []struct {
		writers, batch, sandboxes int
		ids                       bool
	}{{64, 1, 64, false}, {8, 1000, 200, false}, {8, 1000, 200, true}, {8, 1000, 8000, false}, {8, 1000, 8000, true}} {
		b.Run(fmt.Sprintf("writers=%d/batch=%d/sandboxes=%d/ids=%v", load.writers, load.batch, load.sandboxes, load.ids), func(b *testing.B) {
			c := startCell(b)
			cfg := c.config(nil, false)
			cfg.FS, cfg.Dir = disk.OS{}, b.TempDir()
			p := c.open(cfg)
			var started atomic.Int64
			var writers sync.WaitGroup
			b.ResetTimer()
			for writer := range load.writers {
				writers.Go(func() {
					events := c.events(load.batch)
					for i := range events {
						events[i].Sandbox = fmt.Sprint("sb-", (writer*load.batch+i)%load.sandboxes)
						events[i].Values = []event.Value{{Name: event.LeaseMS, Amount: 30_000}, {Name: event.VCPUMilli, Amount: 2000}}
					}
					rng := rand.New(rand.NewPCG(rand.Uint64(), 0))
					for n := started.Add(1); n <= int64(b.N); n = started.Add(1) {
						if load.ids {
							giveUUIDs(events, rng)
						}
						if _, err := p.Append(c.ctx, events); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			writers.Wait()
			b.ReportMetric(float64(b.N*load.batch)/b.Elapsed().Seconds(), "events/s")
		})
	}
}

func giveUUIDs(events []event.Event, rng *rand.Rand) {
	const length = 36
	text, raw := make([]byte, 0, length*len(events)), make([]byte, 0, 16)
	for range events {
		text = event.UnpackID(text, binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(raw, rng.Uint64()), rng.Uint64()))
	}
	all := string(text)
	for i := range events {
		events[i].ID = all[i*length:][:length]
	}
}

package block_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// backlogBlocks returns the first block of each of several hosts, whose rates are uneven.
func backlogBlocks(b *testing.B, name string, size int) (blocks []*event.Columns) {
	w, err := workload.Load("../../../workloads/" + name + ".yaml")
	if err != nil {
		b.Fatal(err)
	}
	hosts, err := w.Deal()
	if err != nil {
		b.Fatal(err)
	}
	model := traffic.NewModel(w)
	for _, host := range hosts {
		if !host.Backlogged || host.Index%16 != 0 {
			continue
		}
		var builder event.Builder
		batches := 0
		for batch := range model.Host(host.Index, 0).Backlog(host, 1799000000e6, size) {
			builder.Reset()
			for i := range batch {
				builder.Add(&batch[i])
			}
			if batches++; batches*size > 20000 { // past the first claims
				break
			}
		}
		blocks = append(blocks, &builder.Columns)
	}
	return blocks
}

// sums keeps the compiler from dropping the work.
var sums uint64

func BenchmarkBlock(b *testing.B) {
	for _, name := range []string{"mass-return", "mass-return-ids"} {
		for _, size := range []int{3, 15, 1000, 16000, 32768, 65536} {
			blocks := backlogBlocks(b, name, size)
			var encoded [][]byte
			var events, bytes float64
			for _, c := range blocks {
				encoded = append(encoded, block.Append(nil, c))
				events, bytes = events+float64(c.Len()), bytes+float64(len(encoded[len(encoded)-1]))
			}
			run := func(what string, each func(i int) error) {
				b.Run(fmt.Sprintf("%s/%d/%s", name, size, what), func(b *testing.B) {
					for b.Loop() {
						for i := range blocks {
							if err := each(i); err != nil {
								b.Fatal(err)
							}
						}
					}
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(bytes/events, "B/event")
					b.ReportMetric(events*float64(b.N)/b.Elapsed().Seconds()/1e6, "Mevents/s")
				})
			}
			var out []byte
			var c event.Columns
			run("encode", func(i int) error { out = block.Append(out[:0], blocks[i]); return nil })
			run("decode", func(i int) error { return block.Decode(encoded[i], &c) })
			run("view", func(i int) error { return block.View(encoded[i], &c) })
			var prints []event.Fingerprint
			run("checksum", func(i int) error {
				prints = blocks[i].Fingerprints(prints[:0])
				sums += uint64(event.Sum(0).After(1, prints))
				return nil
			})
			run("digest", func(i int) error {
				for _, tally := range blocks[i].Tallies(1, 1, time.Hour) {
					sums += uint64(tally.Digest)
				}
				return nil
			})
		}
	}
}

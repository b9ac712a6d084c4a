package reader_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/export"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/reader"
)

const (
	backlogBlock, liveBlock = 32 << 10, 3 // events
)

// serve serves, from memory, a workload's traffic in blocks of the given size. It returns the address,
// the number of events, which is about that wanted, and the cursor at their end.
func serve(b *testing.B, name string, size, wanted int) (addr string, events int, end cell.Cursor) {
	w, err := workload.Load("../workloads/" + name + ".yaml")
	if err != nil {
		b.Fatal(err)
	}
	model, log := traffic.NewModel(w), feedtest.NewLog(1, 0)
	perHost := min(backlogBlock/size, 64)
	var landings []*wire.Landing
	for i := range 32 {
		host := model.Host(i, 0)
		for events := range host.Backlog(workload.Host{Index: i, BacklogRate: w.Backlog.RatePerHost}, feedtest.Origin, size) {
			block := block.Append(nil, eventtest.Columns(events))
			if landings = append(landings, &wire.Landing{Host: fmt.Sprint("h", i), Epoch: 1, FirstSeq: 1, Count: uint32(size), Block: block}); len(landings)%perHost == 0 {
				break
			}
		}
	}
	perEntry := 2 * perHost
	for ; events < wanted; events += perEntry * size {
		log.Add(&wire.Entry{Batches: landings[events/size%len(landings):][:perEntry]})
	}
	return log.Serve(b, 1, link.Options{})[0].Addr, events, feedtest.Cursor(log.Head() + 1)
}

func reportRate(b *testing.B, events int) {
	b.ReportMetric(float64(b.N*events)/b.Elapsed().Seconds()/1e6, "Mevents/s")
}

func BenchmarkBareStream(b *testing.B) {
	for _, name := range []string{"mass-return", "mass-return-ids"} {
		for _, log := range []struct{ size, events int }{{backlogBlock, 32 << 20}, {liveBlock, 2 << 20}} {
			addr, events, _ := serve(b, name, log.size, log.events)
			b.Run(fmt.Sprintf("%s/block=%d", name, log.size), func(b *testing.B) {
				var received atomic.Int64
				client := open(b, reader.Options{Replicas: []string{addr}, Dial: counting(&received)})
				for b.Loop() {
					if err := client.Stream(b.Context(), reader.StreamOptions{Bare: true}).Each(b.Context(), func(*reader.Page) error { return nil }); err != nil {
						b.Fatal(err)
					}
				}
				reportRate(b, events)
				b.ReportMetric(float64(received.Load())/float64(b.N*events), "B/event")
			})
		}
	}
}

func BenchmarkStream(b *testing.B) {
	for _, name := range []string{"mass-return", "mass-return-ids"} {
		for _, log := range []struct{ size, events int }{{backlogBlock, 32 << 20}, {liveBlock, 2 << 20}} {
			addr, events, _ := serve(b, name, log.size, log.events)
			for _, decoders := range []int{1, 8} {
				b.Run(fmt.Sprintf("%s/block=%d/decoders=%d", name, log.size, decoders), func(b *testing.B) {
					client := open(b, reader.Options{Replicas: []string{addr}, Decoders: decoders})
					for b.Loop() {
						if err := client.Stream(b.Context(), reader.StreamOptions{}).Each(b.Context(), func(*reader.Page) error { return nil }); err != nil {
							b.Fatal(err)
						}
					}
					reportRate(b, events)
				})
			}
		}
	}
}

func BenchmarkExport(b *testing.B) {
	addr, events, _ := serve(b, "mass-return-ids", backlogBlock, 1<<20)
	client := open(b, reader.Options{Replicas: []string{addr}})
	for _, format := range []string{"jsonl", "csv", "cloudevents", "parquet"} {
		b.Run(format, func(b *testing.B) {
			var size byteCounter
			for b.Loop() {
				w, err := export.NewWriter(&size, format, "cell", entry.Wanted{})
				if err == nil {
					err = client.Stream(b.Context(), reader.StreamOptions{}).Each(b.Context(), func(p *reader.Page) error {
						var batches []export.Batch
						for _, batch := range p.Batches {
							batches = append(batches, export.Batch{Producer: batch.Producer, FirstSeq: batch.FirstSeq, Columns: batch.Columns})
						}
						return w.Write(batches...)
					})
				}
				if err != nil || w.Close() != nil {
					b.Fatal(err)
				}
			}
			reportRate(b, events)
			b.ReportMetric(float64(size)/float64(b.N*events), "B/event")
		})
	}
}

type byteCounter int

func (c *byteCounter) Write(p []byte) (int, error) {
	*c += byteCounter(len(p))
	return len(p), nil
}

// BenchmarkPages fetches JSON pages one after another, and parses only their cursors.
func BenchmarkPages(b *testing.B) {
	addr, events, end := serve(b, "mass-return-ids", backlogBlock, 1<<19)
	for _, limit := range []int{1000, 10_000, 100_000} {
		b.Run(fmt.Sprint("limit=", limit), func(b *testing.B) {
			var body bytes.Buffer
			for b.Loop() {
				var page struct {
					Cursor string
					Done   bool
				}
				for !page.Done {
					resp, err := http.Get(fmt.Sprintf("http://%s/v1/events?limit=%d&cursor=%s&until=%s", addr, limit, page.Cursor, end))
					if err != nil {
						b.Fatal(err)
					}
					body.Reset()
					_, err = body.ReadFrom(resp.Body)
					tail := body.Bytes()[bytes.LastIndex(body.Bytes(), []byte(`"notices"`)):]
					if err := errors.Join(err, resp.Body.Close(), json.Unmarshal(slices.Concat([]byte("{"), tail), &page)); err != nil {
						b.Fatal(err)
					}
				}
			}
			reportRate(b, events)
		})
	}
}

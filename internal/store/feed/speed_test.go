package feed_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// BenchmarkADayOfSegments passes as many segments as a day at peak has, each with nine windows of
// a second. They hold few events, since passing one costs the same whatever it holds.
func BenchmarkADayOfSegments(b *testing.B) {
	const windows, segmentBytes = 86_400, 1500
	log := feedtest.NewLog(1, 0)
	var events event.Builder
	for i := range uint64(windows) {
		start := feedtest.Origin + event.Time(i*1e6)
		events.Reset()
		events.Add(&event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: start})
		window := []*wire.Window{{Start: int64(start), Events: 1, Digest: i, FirstIndex: i + 1}}
		log.Add(&wire.Entry{
			WatermarkBefore: int64(start), Watermark: int64(start.Add(feedtest.Window)), Added: window, Sealed: window,
			Batches: []*wire.Landing{{Host: "h", Epoch: 1, FirstSeq: i + 1, Count: 1, Block: block.Append(nil, &events.Columns)}},
		})
	}
	b.Chdir(b.TempDir())
	stored := log.Store(b, disk.OS{}, segmentBytes)
	for more := true; more; {
		more = testkit.Must(stored.Index.Step(log.Head(), feedtest.Window, func() error { return nil }))
	}
	client := testkit.Must(reader.Open(reader.Options{Replicas: []string{log.Serve(b, 1, link.Options{})[0].Addr}}))
	defer client.Close()
	b.Run("search", func(b *testing.B) {
		for b.Loop() {
			testkit.OK(client.Stream(b.Context(), reader.StreamOptions{Sandbox: "other"}).Each(b.Context(), func(*reader.Page) error { return nil }))
		}
		b.ReportMetric(float64(len(stored.Log.Segments())), "segments")
	})
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			for _, err := range client.Windows(b.Context(), event.Unset, event.Unset) {
				testkit.OK(err)
			}
		}
	})
}

// BenchmarkAFirstRead reads the last entry of a twentieth of workloads/big-cell.yaml, and so its whole lookback.
func BenchmarkAFirstRead(b *testing.B) {
	const hosts, perEntry, perBatch, beat, beats, life = 750, 50, 17, 250 * time.Millisecond, 600, 480
	model, log := traffic.NewModel(testkit.Must(workload.Load("../../../workloads/big-cell.yaml"))), feedtest.NewLog(1, 0)
	log.Numbering = life * 9 / 8 * hosts / perEntry
	var all []*traffic.Host
	for i := range hosts {
		all = append(all, model.Host(i, 0))
	}
	var events event.Builder
	var e event.Event
	var ordinary, numbered int
	for n := range beats * hosts / perEntry {
		at, added, anew := n*perEntry/hosts, new(wire.Entry), map[string]bool{}
		for i := n * perEntry % hosts; len(added.Batches) < perEntry; i++ {
			events.Reset()
			for k := range perBatch {
				now := feedtest.Origin.Add(time.Duration(at)*beat + time.Duration(k)*beat/perBatch)
				all[i].Next(now, &e)
				e.Time, e.ID = now, all[i].UUID()
				events.Add(&e)
			}
			l := &wire.Landing{Host: fmt.Sprint("h", i), Epoch: 1, FirstSeq: uint64(at*perBatch + 1), Count: perBatch, Block: block.Append(nil, &events.Columns)}
			added.Batches, anew[l.Host] = append(added.Batches, l), (at+i*life/hosts)%life == 0
		}
		before := proto.Size(added)
		if log.AddNumbered(added, anew); at >= life {
			ordinary, numbered = ordinary+before, numbered+proto.Size(added)
		}
	}
	const counted = (beats - life) * hosts * perBatch
	b.Logf("an event takes %.1f bytes, and %.1f in an ordinary block", float64(numbered)/counted, float64(ordinary)/counted)
	for name, o := range map[string]reader.StreamOptions{"all": {}, "tenant": {Tenant: "nobody"}, "host": {Host: "h749"}} {
		b.Run(name, func(b *testing.B) {
			o.From = feedtest.Cursor(log.Head())
			for b.Loop() {
				r := log.Serve(b, 1, link.Options{})[0]
				client := testkit.Must(reader.Open(reader.Options{Replicas: []string{r.Addr}}))
				testkit.OK(client.Stream(b.Context(), o).Each(b.Context(), func(*reader.Page) error { return nil }))
				b.ReportMetric(float64(r.Definitions.Bytes())/(1<<20), "glossary-MiB")
				client.Close()
				r.Stop()
			}
		})
	}
}

package feed_test

import (
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed/feedtest"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/link"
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
	stored := log.Store(b, disk.OS{}, segmentBytes, 0)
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

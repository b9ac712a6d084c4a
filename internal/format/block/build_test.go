package block_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
)

// BenchmarkBuildAndEncode is an append's work on 8,000 events, with few shapes and with one each.
func BenchmarkBuildAndEncode(b *testing.B) {
	for _, sandboxes := range []int{200, 8000} {
		random, events := rand.New(rand.NewPCG(1, 1)), make([]event.Event, 8000)
		for i := range events {
			if i >= sandboxes {
				events[i] = events[random.IntN(sandboxes)]
				continue
			}
			name := func(prefix string) string { return fmt.Sprint(prefix, random.IntN(1000)) }
			events[i] = event.Event{
				Type: event.Renew, Time: 1, Tenant: name("株式会社"), Sandbox: fmt.Sprintf("%016x", random.Uint64()),
				Values: []event.Value{{Name: name("a_meter"), Amount: 1}, {Name: name("b_meter"), Amount: 2}, {Name: event.LeaseMS, Amount: 3}},
				Labels: []event.Label{{Name: name("a/"), Text: name(name("text "))}, {Name: name("b/"), Text: name("text ")}},
			}
		}
		b.Run(fmt.Sprint("sandboxes=", sandboxes), func(b *testing.B) {
			var builder event.Builder
			var data []byte
			for b.Loop() {
				builder.Reset()
				for i := range events {
					builder.Add(&events[i])
				}
				data = block.Append(data[:0], &builder.Columns)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(events)), "ns/event")
		})
	}
}

package intake

import (
	"fmt"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
)

func TestAnEntryOfWideEventsIsLimitedByWhatItDecodesTo(t *testing.T) {
	for _, backlog := range []bool{false, true} {
		r := newRig(t)
		var hosts []*host
		for i := range 20 {
			hosts = append(hosts, r.enrol(fmt.Sprint("h", i)))
		}
		c := eventtest.Columns(eventtest.Wide(0, 300, r.now.Wall))
		for _, h := range hosts {
			h.sum, h.seq = h.sum.After(1, c.Fingerprints(nil)), event.Seq(c.Len())
			h.up(&wire.Up{Batch: &wire.Batch{FirstSeq: 1, Count: uint32(c.Len()), Sum: uint64(h.sum), Block: block.Append(nil, c), Backlog: backlog}})
		}
		r.settle()
		for _, h := range hosts {
			h.wantLanded(h.seq)
		}
		for _, e := range r.log {
			if weight := len(e.Batches) * block.Weight(block.Append(nil, c)); weight > 16<<20 {
				t.Fatalf("an entry weighs %d MiB", weight>>20)
			}
		}
	}
}

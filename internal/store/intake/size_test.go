package intake

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAnEntryOfWideEventsIsLimitedByWhatItDecodesTo(t *testing.T) {
	testkit.Slow(t)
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

// Each host keeps within its own limit. Together they would pass what a frame can carry to a follower.
func TestAnEntryOfGrantsIsLimitedByItsBytes(t *testing.T) {
	r := newRig(t)
	var hosts []*host
	for i := range 40 {
		hosts = append(hosts, r.enrol(fmt.Sprint("h", i)))
	}
	const asks = 15
	for _, h := range hosts {
		for i := range asks {
			h.up(&wire.Up{Grants: &wire.GrantChange{Asks: []string{fmt.Sprint(i, strings.Repeat("x", 60_000))}}})
		}
	}
	r.settle()
	granted := 0
	for _, e := range r.log {
		if granted += len(e.Grants); proto.Size(e) > 4<<20 {
			t.Fatalf("an entry has %d MiB", proto.Size(e)>>20)
		}
	}
	if granted != asks*len(hosts) {
		t.Errorf("%d of %d asks have landed", granted, asks*len(hosts))
	}
}

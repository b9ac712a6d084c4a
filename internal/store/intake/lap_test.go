package intake

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug3821ALookbackCannotFillTheStore(t *testing.T) {
	r, hosts := newCutoffRig(t, 1)
	h := hosts[0]
	r.leader.SetCapacity(leastNumberingStore)
	var encoder generation.Encoder
	b := h.batch(r.now.Wall, r.now.Wall.Add(time.Millisecond))
	var events event.Columns
	r.check(block.Decode(b.Block, &events))
	b.Block = testkit.Must(encoder.Append(nil, event.Seq(b.FirstSeq), &events))
	h.up(&wire.Up{Batch: b})
	r.settle()
	h.wantLanded(h.seq)

	for _, open := range []bool{true, false} {
		r.leader.term.lap.bytes += leastNumberingStore / lapsInStore // as a backlog would
		r.keepUp(time.Second, h)
		if lookback := r.log[len(r.log)-1].Lookback; lookback > 0 != open {
			t.Fatalf("the lookback is %d, and the generation should be open: %t", lookback, open)
		}
	}
	if life := time.Duration(h.last.GenerationMs) * time.Millisecond; life == 0 || life > time.Second {
		t.Errorf("with a lap each second, hosts are told that a generation lasts %v", life)
	}
	r.leader.SetCapacity(leastNumberingStore - 1)
	if r.keepUp(time.Second, h); h.last.GenerationMs != 0 {
		t.Error("a small store takes numbered blocks")
	}
}

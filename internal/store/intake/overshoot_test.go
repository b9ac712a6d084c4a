package intake

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// The reading of free space is exact here, so its age plays no part.
func TestBug3961TheLastBatchThatAStoreTakesFitsInIt(t *testing.T) {
	r := newRig(t)
	h := r.enrol("h")
	r.run(time.Second)
	r.space = testReserve / 2
	events := spanningBlock(r.now.Wall, r.now.Wall)
	h.up(&wire.Up{Batch: &wire.Batch{
		FirstSeq: 1, Count: uint32(events.Len()), Bound: int64(r.now.Wall),
		Block: block.Append(nil, &events.Columns), Sum: uint64(h.sum.After(1, events.Fingerprints(nil))),
	}})
	r.run(time.Second)
	for _, e := range r.log {
		if size := proto.Size(e); int64(size) > r.space {
			t.Errorf("with room for %d bytes, the leader has proposed an entry of %d", r.space, size)
		}
	}
}

// A few of the events have nearly all of the bytes, so parts with equal counts would not do.
func TestBug3961AnUnevenBatchLandsInPartsThatFit(t *testing.T) {
	r := newRig(t)
	h := r.enrol("h")
	r.run(time.Second)
	r.space = testReserve / 2
	events := spanningBlock(r.now.Wall, r.now.Wall)
	for range 5000 {
		events.Add(&event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: r.now.Wall})
	}
	checker := NewChecker(h.id, r.id.Window)
	checker.Reserve = testReserve
	r.leader.Receive(h.session, checker.Check(&wire.Up{Batch: &wire.Batch{
		FirstSeq: 1, Count: uint32(events.Len()), Bound: int64(r.now.Wall),
		Block: block.Append(nil, &events.Columns), Sum: uint64(h.sum.After(1, events.Fingerprints(nil))),
	}}), r.now)
	r.run(10 * time.Second)
	h.wantLanded(event.Seq(events.Len()))
	for _, e := range r.log {
		if size := proto.Size(e); int64(size) > r.space {
			t.Errorf("with room for %d bytes, the leader has proposed an entry of %d", r.space, size)
		}
	}
	if acked := h.last.Standing.Seq; acked != uint64(events.Len()) {
		t.Errorf("the host is told of %d events", acked)
	}
}

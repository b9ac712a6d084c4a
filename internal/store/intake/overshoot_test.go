package intake

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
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
	var wrong error
	for _, e := range r.log {
		if size := proto.Size(e); int64(size) > r.space {
			wrong = fmt.Errorf("with room for %d bytes, the leader has proposed an entry of %d", r.space, size)
		}
	}
	testkit.KnownBug(t, 3961, wrong)
}

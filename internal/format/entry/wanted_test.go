package entry_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/eventtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func init() { _ = flag.Set("rapid.seed", "1") }

func TestAnEntryWithoutIDsIsThatOfTheSameEventsWithNone(t *testing.T) {
	withAndWithout := rapid.Custom(func(t *rapid.T) (blocks [2][]byte) {
		events := slices.Repeat(eventtest.Batch(1, 4).Draw(t, "events"), 300)
		for i := range events {
			events[i].ID = ""
		}
		blocks[1] = block.Append(nil, eventtest.Columns(events))
		if rapid.Bool().Draw(t, "ids") {
			for i := range events {
				events[i].ID = fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, i)))
			}
		}
		blocks[0] = block.Append(nil, eventtest.Columns(events))
		return blocks
	})
	var scratch event.Columns
	small := block.Append(nil, eventtest.Columns([]event.Event{{ID: "kept", Type: event.Renew, Tenant: "t", Sandbox: "s", Time: 1}}))
	rapid.Check(t, func(t *rapid.T) {
		pairs := rapid.SliceOfN(withAndWithout, 0, 4).Draw(t, "blocks")
		entryOf := func(side int) *wire.Entry {
			e := &wire.Entry{Version: wire.EntryVersion, Watermark: 7, Notices: []*wire.Notice{{Host: "h"}}}
			for _, blocks := range pairs {
				e.Batches = append(e.Batches, &wire.Landing{Host: "h", Sum: 3, Block: blocks[side], Bound: 5}, &wire.Landing{Host: "idle", Bound: 6})
				e.Batches = append(e.Batches, &wire.Landing{Host: "live", Block: small})
			}
			return e
		}
		var got wire.Entry
		testkit.OK(proto.Unmarshal(testkit.Must(entry.WithoutIDs(testkit.Must(proto.Marshal(entryOf(0))), &scratch)), &got))
		if want := entryOf(1); !proto.Equal(&got, want) {
			t.Fatalf("got %v, want %v", &got, want)
		}
	})
}

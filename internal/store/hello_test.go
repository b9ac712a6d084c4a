package store_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Each of the journal's starts has saved an event, and none has landed.
func TestP1AJournalWithManyRunsIsWelcomed(t *testing.T) {
	const starts = 100_000
	c := newCell(t, 1, store.Config{})
	c.watermark()
	epoch := &wire.JournalEpoch{JournalId: []byte("j"), Saved: starts}
	for i := range uint64(starts) {
		epoch.Runs = append(epoch.Runs, &wire.Span{Run: i + 1, After: i})
	}
	// A replica waits only seconds for a hello, and under the race detector encoding this one can take as long.
	hello := testkit.Must(proto.Marshal(&wire.Up{Hello: &wire.Hello{Version: wire.ShipVersion, Host: "h", Epochs: []*wire.JournalEpoch{epoch}}}))
	conn := testkit.Must(c.net(link.Host, "h").Dial(testkit.Context(t), c.addrs[0], wire.ShipService))
	defer func() { _ = conn.Close() }()
	c.check(conn.SendBytes(hello))
	var down wire.Down
	for down.Welcome == nil && down.Refusal == nil {
		c.check(conn.Recv(&down))
	}
	if down.Welcome.GetRole() != wire.Role_ROLE_OWNER {
		t.Fatalf("it got %v", down.Refusal)
	}
}

package store_test

import (
	"fmt"
	"testing"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestHostsCannotTakeEveryConnection(t *testing.T) {
	const connections, forHosts = 40, 35
	c := newCell(t, 1, store.Config{})
	c.stops[0]()
	c.configs[0].Net = testkit.Must(link.New(link.Options{TLSDir: c.tlsDir(link.Replica, "replica"), MaxConnections: connections}))
	c.start(0)
	c.watermark()
	network := c.net(link.Operator, "crowd")
	for i := range 2 * connections {
		var conn *link.Conn
		testkit.Retry(t, func() (err error) { // the replica frees a refused host's place just after closing its connection
			conn, err = network.Dial(testkit.Context(t), c.addrs[0], wire.ShipService)
			return err
		})
		t.Cleanup(func() { _ = conn.Close() })
		var down wire.Down
		c.check(conn.Send(&wire.Up{Hello: &wire.Hello{Version: wire.ShipVersion, Host: fmt.Sprint("h", i), Epochs: []*wire.JournalEpoch{{JournalId: []byte("j"), Runs: []*wire.Span{{Run: 1}}}}}}))
		c.check(conn.Recv(&down))
		if busy := down.Refusal.GetKind() == wire.RefusalKind_REFUSAL_BUSY; busy != (i >= forHosts) {
			t.Fatalf("host %d got %v", i, &down)
		}
		if i >= forHosts && conn.Recv(&down) == nil {
			t.Fatalf("host %d was refused, and then got %v", i, &down)
		}
	}
	c.command(0, "test", "status")
}

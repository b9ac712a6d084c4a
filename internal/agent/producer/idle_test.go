package producer

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The deposed leader never falls silent, so only the announcement can move the host.
func TestAHostGreetsAnAnnouncedLeaderOnItsIdleConnection(t *testing.T) {
	testkit.Slow(t)
	network, addrs := testkit.Must(link.New(link.Options{})), make([]string, 2)
	greeted := make(chan *wire.Up, 100)
	deposed := func(ctx context.Context, conn *link.Conn, _ link.Peer) {
		down := &wire.Down{Term: 1, Standing: &wire.Standing{State: wire.State_STATE_LIVE}, Welcome: &wire.Welcome{
			CellId: 7, Life: 1, Epoch: 1, Replicas: addrs, Role: wire.Role_ROLE_OWNER, Agrees: true, Reach: 1 << 40, Findings: &wire.Findings{Life: 1},
		}}
		for err := conn.Recv(new(wire.Up)); err == nil && clock.Sleep(ctx, 20*time.Millisecond); down.Welcome = nil {
			down.CellClock = int64(event.TimeOf(time.Now()))
			err = conn.Send(down)
		}
	}
	next := func(_ context.Context, conn *link.Conn, _ link.Peer) {
		up, announcement := new(wire.Up), &wire.Down{Announcement: &wire.Announcement{CellId: 7, Term: 2}}
		if conn.Recv(up) == nil && up.Idle && up.Listens && conn.Send(announcement) == nil && conn.Recv(up) == nil {
			greeted <- up
		}
	}
	serveShip(t, network, addrs, next, deposed)
	p := testkit.Must(Open(Config{Host: "h", Dir: "/j", Cell: "test", Replicas: addrs[1:], Net: network, FS: memdisk.New(1)}))
	defer p.Close()
	select {
	case up := <-greeted:
		if up.Hello.GetHost() != "h" {
			t.Errorf("the announcement was answered with %v", up)
		}
	case <-time.After(30 * time.Second):
		t.Fatalf("the host stayed: %+v", p.Status())
	}
}

// The leader takes no hello until it has announced itself, and does that only when it is asked a second time.
func TestBug3700AHostLooksAroundWhileItsHelloIsUnanswered(t *testing.T) {
	testkit.Slow(t)
	greeted := make(chan *wire.Up, 100)
	hung := func(ctx context.Context, conn *link.Conn, _ link.Peer) {
		for conn.Recv(new(wire.Up)) == nil && ctx.Err() == nil {
		}
	}
	leader := func(_ context.Context, conn *link.Conn, _ link.Peer) {
		first, second, up := new(wire.Up), new(wire.Up), new(wire.Up)
		if conn.Recv(first) != nil || !first.Idle || conn.Recv(second) != nil || !second.Listens || second.Hello != nil {
			return
		}
		for err := conn.Send(&wire.Down{Announcement: &wire.Announcement{Term: 2}}); err == nil && up.Hello == nil; {
			err = conn.Recv(up)
		}
		if up.Hello != nil {
			greeted <- up
		}
	}
	network, addrs := testkit.Must(link.New(link.Options{})), make([]string, 2)
	serveShip(t, network, addrs, hung, leader)
	p := testkit.Must(Open(Config{Host: "h", Dir: "/j", Cell: "test", Replicas: addrs, Net: network, FS: memdisk.New(1)}))
	defer p.Close()
	select {
	case <-greeted:
	case <-time.After(30 * time.Second):
		t.Fatalf("the host has not found the leader: %+v", p.Status())
	}
}

// serveShip starts a replica for each function, and puts its address in addrs.
func serveShip(t *testing.T, network *link.Net, addrs []string, replicas ...func(context.Context, *link.Conn, link.Peer)) {
	for i, serve := range replicas {
		listener, mux := testkit.Must(network.Listen("127.0.0.1:0")), http.NewServeMux()
		addrs[i] = listener.Addr().String()
		link.Handle(mux, wire.ShipService, serve, link.Host, link.Operator)
		testkit.Background(t, func(ctx context.Context) error { return network.Serve(ctx, listener, mux) })
	}
}

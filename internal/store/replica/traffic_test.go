package replica

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// dialPeer connects to a peer that only reads. prepare sees the socket first, and may wrap it.
func dialPeer(t *testing.T, prepare func(*net.TCPConn) net.Conn) *link.Conn {
	network := testkit.Must(link.New(link.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		return prepare(testkit.Must(new(net.Dialer).DialContext(ctx, "tcp", addr)).(*net.TCPConn)), nil
	}}))
	listener, mux := testkit.Must(network.Listen("127.0.0.1:0")), http.NewServeMux()
	link.Handle(mux, peerService, func(_ context.Context, conn *link.Conn, _ link.Peer) { _, _ = conn.RecvBytes(nil) }, link.Replica)
	testkit.Background(t, func(ctx context.Context) error { return network.Serve(ctx, listener, mux) })
	conn := testkit.Must(network.DialNoting(testkit.Context(t), listener.Addr().String(), peerService, func() {}))
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestAConnectionToAPeerHasBBRUnlessTheReplicaSaysThatItLacksIt(t *testing.T) {
	var fd int
	conn := dialPeer(t, func(socket *net.TCPConn) net.Conn {
		testkit.Check(t, testkit.Must(socket.SyscallConn()).Control(func(own uintptr) { fd = int(own) }))
		testkit.Check(t, unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")) // the machine's default may be BBR
		return socket
	})
	counts := newTraffic(clock.System{})
	defer counts.watch("peer:1", conn, slog.New(slog.DiscardHandler))()
	control := testkit.Must(unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION))
	if counts.lacksBBR.Load() == (control == "bbr") {
		t.Errorf("the socket has %q, and the replica says that it lacks BBR: %t", control, counts.lacksBBR.Load())
	}
	counts.sample()
	testkit.Check(t, conn.SendBytes(make([]byte, 1000)))
	if sent := counts.sample()["peer:1"]; sent.Bytes < 1000 || sent.Packets == 0 {
		t.Errorf("after a message of 1,000 bytes the sample is %+v", sent)
	}
}

func TestAReplicaThatIsRefusedBBRWarnsOnce(t *testing.T) {
	var logged bytes.Buffer
	counts := newTraffic(clock.System{})
	for range 2 {
		conn := dialPeer(t, func(socket *net.TCPConn) net.Conn { return struct{ net.Conn }{socket} })
		counts.watch("peer:1", conn, slog.New(slog.NewTextHandler(&logged, nil)))()
	}
	if !counts.lacksBBR.Load() || strings.Count(logged.String(), "cannot use BBR") != 1 {
		t.Errorf("the log has %q", &logged)
	}
}

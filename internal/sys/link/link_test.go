package link_test

import (
	"bytes"
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// serve runs mux on a loopback port until the test ends.
func serve(t testing.TB, n *link.Net, mux http.Handler) string {
	l := testkit.Must(n.Listen("127.0.0.1:0"))
	done := make(chan error)
	go func() { done <- n.Serve(t.Context(), l, mux) }()
	t.Cleanup(func() {
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return l.Addr().String()
}

func echoMux(roles ...link.Role) *http.ServeMux {
	mux := http.NewServeMux()
	link.Handle(mux, "echo", func(_ context.Context, conn *link.Conn, _ link.Peer) {
		var frame []byte
		for err := error(nil); err == nil; {
			if frame, err = conn.RecvBytes(frame); err == nil {
				err = conn.SendBytes(frame)
			}
		}
	}, roles...)
	return mux
}

func TestStreamKeepsMessagesWhole(t *testing.T) {
	n := testkit.Must(link.New(link.Options{}))
	conn := testkit.Must(n.Dial(t.Context(), serve(t, n, echoMux()), "echo"))
	defer conn.Close()
	for _, size := range []int{0, 1, 4096, 70000, 5 << 20, 3} {
		sent, got := &wire.Batch{Block: bytes.Repeat([]byte{byte(size)}, size)}, &wire.Batch{Count: 9}
		if err := conn.Send(sent); err != nil {
			t.Fatal(err)
		}
		if err := conn.Recv(got); err != nil || got.Count != 0 || !bytes.Equal(got.Block, sent.Block) {
			t.Fatalf("%d bytes came back as %d: %v", size, len(got.Block), err)
		}
	}
	_ = conn.SetReadDeadline(time.Now().Add(20 * time.Millisecond))
	if _, err := conn.RecvBytes(nil); err == nil {
		t.Fatal("a receive outlived its deadline")
	}
}

func TestLastMessageArrivesBeforeTheClose(t *testing.T) {
	n, mux := testkit.Must(link.New(link.Options{})), http.NewServeMux()
	link.Handle(mux, "bye", func(_ context.Context, conn *link.Conn, _ link.Peer) { _ = conn.SendBytes([]byte("b"), []byte("ye")) })
	conn := testkit.Must(n.Dial(t.Context(), serve(t, n, mux), "bye"))
	defer conn.Close()
	if got := string(testkit.Must(conn.RecvBytes(nil))); got != "bye" {
		t.Fatalf("got %q", got)
	}
	if _, err := conn.RecvBytes(nil); err == nil {
		t.Fatal("the stream stayed open")
	}
}

func BenchmarkEcho(b *testing.B) {
	for name, size := range map[string]int{"400B": 400, "256KiB": 256 << 10} {
		b.Run(name, func(b *testing.B) {
			n := testkit.Must(link.New(link.Options{}))
			conn := testkit.Must(n.Dial(b.Context(), serve(b, n, echoMux()), "echo"))
			defer conn.Close()
			frame := make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				if err := conn.SendBytes(frame); err != nil {
					b.Fatal(err)
				}
				frame = testkit.Must(conn.RecvBytes(frame))
			}
		})
	}
}

func TestConnectionsPastTheLimitAreClosed(t *testing.T) {
	n := testkit.Must(link.New(link.Options{MaxConnections: 2}))
	addr := serve(t, n, echoMux())
	open := func() *link.Conn {
		conn := testkit.Must(n.Dial(t.Context(), addr, "echo"))
		testkit.Must(0, conn.SendBytes(nil))
		testkit.Must(conn.RecvBytes(nil))
		return conn
	}
	defer open().Close()
	defer open().Close()
	if _, err := n.Dial(t.Context(), addr, "echo"); err == nil {
		t.Fatal("a third stream was accepted")
	}
}

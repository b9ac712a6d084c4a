package link_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// dialEcho opens a wide stream to an echo server, and returns the connections that it made.
// Dials past the first `working` fail.
func dialEcho(t *testing.T, working int) (*link.Conn, []net.Conn, error) {
	addr := serve(t, testkit.Must(link.New(link.Options{})), echoMux())
	var mu sync.Mutex
	var sockets []net.Conn
	n := testkit.Must(link.New(link.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		mu.Lock()
		defer mu.Unlock()
		if len(sockets) == working {
			return nil, errors.New("no route")
		}
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil {
			sockets = append(sockets, socket)
		}
		return socket, err
	}}))
	conn, err := link.DialStriped(n, t.Context(), addr, "echo")
	return conn, sockets, err
}

func TestWideStreamKeepsOrderAndEndsWithAnyConnection(t *testing.T) {
	conn, sockets, err := dialEcho(t, 100)
	if err != nil || len(sockets) < 2 {
		t.Fatalf("%d connections: %v", len(sockets), err)
	}
	defer conn.Close()
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	random := rand.NewChaCha8([32]byte{})
	for _, size := range []int{0, 128<<10 - 19, 1, 128<<10 - 8, 5 << 20, 3, 1 << 20} { // one header straddles two stripes
		sent := make([]byte, size)
		_, _ = random.Read(sent)
		if err := conn.SendBytes(sent[:size/3], sent[size/3:]); err != nil {
			t.Fatal(err)
		}
		if got, err := conn.RecvBytes(nil); err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("%d bytes came back as %d: %v", size, len(got), err)
		}
	}
	_ = sockets[1].Close()
	if err := conn.SendBytes(make([]byte, 2<<20)); err == nil {
		t.Fatal("a send passed over a closed connection")
	}
}

func TestWideDialFailsWhole(t *testing.T) {
	_, sockets, err := dialEcho(t, 2)
	if cell.CodeOf(err) != cell.Unavailable {
		t.Fatalf("got %v", err)
	}
	for _, socket := range sockets {
		if socket.Close() == nil {
			t.Error("a connection was left open")
		}
	}
}

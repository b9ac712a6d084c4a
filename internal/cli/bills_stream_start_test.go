package cli

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// stopAtRetry ends a command once it says that it will try again.
type stopAtRetry struct {
	said strings.Builder
	stop context.CancelFunc
}

func (w *stopAtRetry) Write(text []byte) (int, error) {
	if strings.Contains(string(text), "will try again") {
		w.stop()
	}
	return w.said.Write(text)
}

func TestBug1051BillsFollowWaitsOutADatabaseThatFailsAtItsStart(t *testing.T) {
	server := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	go func() {
		for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
			_ = conn.Close()
		}
	}()
	follow := func(want int) {
		t.Helper()
		ctx, stop := context.WithCancel(testkit.Context(t))
		defer stop()
		out := &stopAtRetry{stop: stop}
		args := []string{"bills", "--follow", "--db", "postgres://biller@" + server.Addr().String() + "/bills?sslmode=disable"}
		if status := Main(ctx, args, nil, out, out); status != want {
			t.Errorf("it exited with %d, want %d: %s", status, want, &out.said)
		}
	}
	follow(0)
	testkit.Check(t, server.Close())
	follow(1) // with no server, the address may be mistyped
}

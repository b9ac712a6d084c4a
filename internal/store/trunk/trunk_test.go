package trunk

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// slowConn delays each write while slow is set.
type slowConn struct {
	net.Conn
	slow *atomic.Bool
}

func (c slowConn) Write(p []byte) (int, error) {
	if c.slow.Load() {
		time.Sleep(relaySilence / 4)
	}
	return c.Conn.Write(p)
}

func TestBug1087ATrunkIsOfferedOnlyWhileItIsQuick(t *testing.T) {
	testkit.Slow(t)
	var slow atomic.Bool
	network := testkit.Must(link.New(link.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return slowConn{conn, &slow}, nil
	}}))
	hub, mux := new(Hub), http.NewServeMux()
	link.Handle(mux, Service, hub.Serve, link.Replica)
	listener := testkit.Must(network.Listen("127.0.0.1:0"))
	testkit.Background(t, func(ctx context.Context) error { return network.Serve(ctx, listener, mux) })
	testkit.Background(t, func(ctx context.Context) error {
		new(Relay).Run(ctx, network, "follower", func() []string { return []string{listener.Addr().String()} })
		return nil
	})
	awaitOffers := func(what string, want int) {
		testkit.Eventually(t, what, func() bool {
			hub.mu.RLock()
			defer hub.mu.RUnlock()
			return len(hub.offered) == want
		})
	}
	awaitOffers("the first offers", perPeer)
	slow.Store(true)
	awaitOffers("the withdrawal of the slow trunks", 0)
	slow.Store(false)
	awaitOffers("new offers", perPeer)
}

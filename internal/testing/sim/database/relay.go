package database

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
)

// longestPing is more than a driver's ping or BEGIN takes. A pool replaces a connection that fails
// in one of those, and its caller never knows.
const longestPing = 32

// Relay carries connections to a server.
type Relay struct {
	listener net.Listener
	server   string
	net      *fault.Net
	drop     atomic.Pointer[func()]
}

// NewRelay adds delay to each round trip to server, until ctx ends.
func NewRelay(ctx context.Context, server string, delay time.Duration) (r *Relay, err error) {
	r = &Relay{server: server, net: fault.NewNet()}
	r.net.Set(false, delay)
	r.listener, err = listen(ctx, func(client net.Conn) { r.carry(ctx, client) })
	return r, err
}

// listen serves each connection to a new loopback port, until ctx ends.
func listen(ctx context.Context, serve func(net.Conn)) (net.Listener, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serve(client)
		}
	}()
	return listener, nil
}

// Addr is where clients connect.
func (r *Relay) Addr() string { return r.listener.Addr().String() }

// DropNext closes the connection that brings the next request, and then calls dropped.
func (r *Relay) DropNext(dropped func()) { r.drop.Store(&dropped) }

func (r *Relay) carry(ctx context.Context, client net.Conn) {
	defer client.Close()
	server, err := r.net.Dial(ctx, r.server)
	if err != nil {
		return
	}
	defer server.Close()
	go func() {
		_, _ = io.Copy(client, server) // either side's failure shows as a closed connection
		_ = client.Close()
	}()
	buffer := make([]byte, 1<<20)
	for {
		n, err := client.Read(buffer)
		if err != nil {
			return
		}
		if n > longestPing {
			if dropped := r.drop.Swap(nil); dropped != nil {
				(*dropped)()
				return
			}
		}
		if _, err := server.Write(buffer[:n]); err != nil {
			return
		}
	}
}

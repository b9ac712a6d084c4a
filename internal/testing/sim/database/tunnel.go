package database

import (
	"context"
	"net"
	"net/http"

	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// A server listens on loopback and asks for no password. Another machine reaches it through a stream
// of the run's own network, which admits only the role operator.

const tunnelService = "database"

// ServeTunnel lets other machines reach the server through mux.
func ServeTunnel(mux *http.ServeMux, server string) {
	link.Handle(mux, tunnelService, func(ctx context.Context, stream *link.Conn, _ link.Peer) {
		if conn, err := new(net.Dialer).DialContext(ctx, "tcp", server); err == nil {
			splice(conn, stream)
		}
	}, link.Operator)
}

// OpenTunnel returns a loopback address that leads to the ServeTunnel at addr, until ctx ends.
func OpenTunnel(ctx context.Context, network *link.Net, addr string) (string, error) {
	listener, err := listen(ctx, func(conn net.Conn) {
		stream, err := network.Dial(ctx, addr, tunnelService)
		if err != nil {
			_ = conn.Close() // its client tries again
			return
		}
		splice(conn, stream)
	})
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), nil
}

// splice carries bytes both ways until either side fails, and then closes both.
func splice(conn net.Conn, stream *link.Conn) {
	defer conn.Close()
	go func() {
		defer stream.Close()
		buffer := make([]byte, 1<<16)
		for {
			n, err := conn.Read(buffer)
			if err != nil || stream.SendBytes(buffer[:n]) != nil {
				return
			}
		}
	}()
	for data, err := stream.RecvBytes(nil); err == nil; data, err = stream.RecvBytes(data) {
		if _, err := conn.Write(data); err != nil {
			return
		}
	}
}

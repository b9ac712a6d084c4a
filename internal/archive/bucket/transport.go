package bucket

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// idleConnections is enough for the requests that a check makes at once.
	idleConnections = 16
	// unsentBytes limits what the kernel queues on a connection, so that a write returns about when
	// its bytes leave. A queue of megabytes that drains over a slow link would look like silence.
	unsentBytes = 64 << 10
)

// newTransport returns a transport whose requests fail only when no byte has moved, either way, for the given time.
//
// It speaks only HTTP/1.1, where a request has a connection to itself. The connection's silence is
// then the request's, and closing a dead connection makes the next try dial again.
func newTransport(silence time.Duration) *http.Transport {
	dialer := net.Dialer{Timeout: silence, Control: limitUnsent}
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	return &http.Transport{
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dialer.DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return impatientConn{conn, silence}, nil
		},
		Protocols:           protocols,
		Proxy:               http.ProxyFromEnvironment,
		MaxIdleConnsPerHost: idleConnections,
		IdleConnTimeout:     silence / 2, // before an idle connection's own deadline, which could fail the request that takes it
		DisableCompression:  true,
	}
}

func limitUnsent(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes) // a kernel without the option only queues more
	})
}

// impatientConn closes itself after a silence. Each read or write moves the deadline of both, since
// the transport waits for the answer while it sends the request.
type impatientConn struct {
	net.Conn
	silence time.Duration
}

func (c impatientConn) Read(p []byte) (int, error)  { return c.transfer(c.Conn.Read, p) }
func (c impatientConn) Write(p []byte) (int, error) { return c.transfer(c.Conn.Write, p) }

func (c impatientConn) transfer(move func([]byte) (int, error), p []byte) (int, error) {
	if err := c.SetDeadline(time.Now().Add(c.silence)); err != nil {
		return 0, err
	}
	n, err := move(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		_ = c.Close() // or TLS would wait as long again to say goodbye
		return n, fmt.Errorf("the server was silent for %v: %w", c.silence, err)
	}
	return n, err
}

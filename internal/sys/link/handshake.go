package link

import (
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"time"
)

// handshakeSlots limits the TLS handshakes that compute at once. When thousands of hosts connect
// together, theirs would otherwise fill the scheduler's queue ahead of the replicas' heartbeats.
// It goes by the processors that the program starts with, which under a CPU limit are fewer than the machine's.
var handshakeSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

// A handshake that has waited this long for a slot is dropped. A longer queue would end up
// holding only clients that have given up, and nobody would get in.
const handshakeWait = 300 * time.Millisecond

var errCrowded = errors.New("too many handshakes are waiting")

// gatedListener accepts gatedConns.
type gatedListener struct {
	net.Listener
	reviewer *reviewer
}

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &gatedConn{Conn: &reviewedConn{Conn: conn, by: l.reviewer}}, nil
}

// gatedConn holds a slot from its client's hello until it next uses the network, so a slow or
// silent client keeps none.
type gatedConn struct {
	net.Conn
	holding atomic.Bool
}

func (c *gatedConn) takeSlot() error {
	select {
	case handshakeSlots <- struct{}{}:
		c.holding.Store(true)
		return nil
	case <-time.After(handshakeWait):
		_ = c.Close() // before TLS sends an alert, which the client would take for a refusal
		return errCrowded
	}
}

func (c *gatedConn) freeSlot() {
	if c.holding.Load() && c.holding.Swap(false) {
		<-handshakeSlots
	}
}

func (c *gatedConn) Read(p []byte) (int, error) {
	c.freeSlot()
	return c.Conn.Read(p)
}

func (c *gatedConn) Write(p []byte) (int, error) {
	c.freeSlot()
	return c.Conn.Write(p)
}

func (c *gatedConn) Close() error {
	c.freeSlot()
	return c.Conn.Close()
}

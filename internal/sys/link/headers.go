package link

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// net/http limits one request's headers by their bytes, but keeps thirty times that for very short
// lines, on every connection at once. So what it will keep is estimated as it reads, and beyond an
// ordinary request's comes out of a budget that a listener's connections share.
const (
	headerByteCost, headerLineCost = 2, 160
	freeHeaderCost                 = 6 << 10
	headerBudgetEach               = 8 << 10 // for each connection that the listener allows
	maxHeaderBudget                = 64 << 20
	// net/http fills a buffer of bufferedBytes, where it could not be charged for the start of a
	// pipelined request. Those reads are cut short. Larger ones go straight into a body.
	bufferedBytes, aheadBytes = 4 << 10, 512
)

var errHeaderBudget = &net.OpError{Op: "read", Err: errors.New("the budget for headers is spent")}

// meteredListener accepts connections that share a budget.
type meteredListener struct {
	net.Listener
	budget atomic.Int64
}

func meter(l net.Listener, connections int64) net.Listener {
	m := &meteredListener{Listener: l}
	m.budget.Store(min(connections*headerBudgetEach, maxHeaderBudget))
	return m
}

func (l *meteredListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	m := &meteredConn{Conn: conn, budget: &l.budget}
	if secured, ok := conn.(*tls.Conn); ok {
		return meteredTLS{m, secured}, nil
	}
	return m, nil
}

// meteredConn charges for each request's headers.
type meteredConn struct {
	net.Conn
	budget  *atomic.Int64
	phase   atomic.Int32
	mu      sync.Mutex // net/http keeps a read waiting while the handler runs
	cost    int64      // of this request's headers
	refused bool

	userAdmitted bool // by refuseOtherUsers; only handlers use it, and they run one at a time
}

const (
	inHeaders = iota
	inBody
	inStream
)

// meterOf takes a connection of a meteredListener.
func meterOf(conn net.Conn) *meteredConn {
	if secured, ok := conn.(meteredTLS); ok {
		return secured.meteredConn
	}
	return conn.(*meteredConn)
}

func (c *meteredConn) Read(p []byte) (int, error) {
	phase := c.phase.Load()
	if phase != inStream && len(p) <= bufferedBytes {
		p = p[:min(len(p), aheadBytes)]
	}
	if phase != inHeaders {
		return c.Conn.Read(p)
	} else if c.refused {
		return 0, errHeaderBudget
	}
	n, err := c.Conn.Read(p)
	if c.phase.Load() == inHeaders && !c.charge(p[:n]) {
		c.refuse()
		return 0, errHeaderBudget
	}
	return n, err
}

func (c *meteredConn) charge(read []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	cost := c.cost + int64(headerByteCost*len(read)+headerLineCost*bytes.Count(read, []byte{'\n'}))
	if charge := cost - max(c.cost, freeHeaderCost); charge > 0 && c.budget.Add(-charge) < 0 {
		c.budget.Add(charge)
		return false
	}
	c.cost = cost
	return true
}

// refuse answers in the server's place, and keeps it from adding to that.
func (c *meteredConn) refuse() {
	c.refused = true
	_ = c.SetWriteDeadline(time.Now().Add(headerTimeout)) // fails only if the client has gone
	answer(c.Conn, http.StatusServiceUnavailable,
		`{"error":{"code":"unavailable","message":"too many requests with large headers are open: try again"}}`)
	_ = c.CloseWrite()
}

// answer replies on a connection that has no request yet.
func answer(conn net.Conn, status int, body string) {
	reply := http.Response{StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Close: true, ContentLength: int64(len(body)), Body: io.NopCloser(strings.NewReader(body))}
	out := bufio.NewWriter(conn)
	_, _ = reply.Write(out), out.Flush() // if the client has gone there is nobody to tell
}

// release returns what the last request took.
func (c *meteredConn) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cost > freeHeaderCost {
		c.budget.Add(c.cost - freeHeaderCost)
	}
	c.cost = 0
}

// endStream releases a connection that was hijacked, of which the server reports nothing more.
func (c *meteredConn) endStream() {
	if c.phase.Load() == inStream {
		c.release()
	}
}

// CloseWrite lets the server end a reply before it closes on a request that it has not read.
func (c *meteredConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// meteredTLS is a meteredConn around TLS.
type meteredTLS struct {
	*meteredConn
	secured *tls.Conn
}

// ConnectionState does the handshake, which net/http does only for a bare *tls.Conn. It calls this
// once, before it reads. After a failure every read fails.
func (c meteredTLS) ConnectionState() tls.ConnectionState {
	_ = c.SetDeadline(time.Now().Add(headerTimeout)) // a closed connection fails the handshake
	if plain, ok := errors.AsType[tls.RecordHeaderError](c.secured.Handshake()); ok && plain.Conn != nil {
		answer(plain.Conn, http.StatusBadRequest, "Client sent an HTTP request to an HTTPS server.\n")
	}
	_ = c.SetDeadline(time.Time{})
	return c.secured.ConnectionState()
}

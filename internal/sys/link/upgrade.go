package link

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

// A stream starts as an HTTP upgrade, which lets it share the port and its checks.
const (
	protocol   = "plimsoll/1"
	streamPath = "/v1/streams/"
	switching  = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + protocol + "\r\n\r\n"
)

// Dial opens a stream to a service. Only the opening depends on ctx.
func (n *Net) Dial(ctx context.Context, addr, service string) (*Conn, error) {
	return n.dialStream(ctx, addr, service, "")
}

// DialNoting is Dial, and calls accepted between the connection and its handshakes, which do
// not begin if ctx has ended by then.
func (n *Net) DialNoting(ctx context.Context, addr, service string, accepted func()) (*Conn, error) {
	noting := *n
	noting.options.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := n.options.Dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		accepted()
		if ctx.Err() != nil {
			return nil, errors.Join(ctx.Err(), conn.Close())
		}
		return conn, nil
	}
	return noting.Dial(ctx, addr, service)
}

func (n *Net) dialStream(ctx context.Context, addr, service, stripe string) (*Conn, error) {
	timeout := dialTimeout
	if n.rank != FirstRank {
		timeout = hostDialTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	socket, err := n.connect(ctx, addr)
	if err != nil {
		return nil, n.unreachable(addr, err)
	}
	conn := &Conn{socket: socket, in: bufio.NewReader(socket)}
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	err = conn.upgrade(ctx, n.URL(addr, streamPath+service), stripe)
	if !keep() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, n.unreachable(addr, err)
	}
	return conn, nil
}

func (c *Conn) upgrade(ctx context.Context, url, stripe string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	req.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocol}}
	if stripe != "" {
		req.Header.Set(stripeHeader, stripe)
	}
	if err := req.Write(c.socket); err != nil {
		return err
	}
	resp, err := http.ReadResponse(c.in, req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusSwitchingProtocols {
		return httpapi.Refusal(resp)
	}
	return nil
}

// Handle serves a stream to peers that have one of the roles. The Conn is closed when serve
// returns or the server stops.
func Handle(mux *http.ServeMux, service string, serve func(context.Context, *Conn, Peer), roles ...Role) {
	mux.HandleFunc("GET "+streamPath+service, Require(upgradeTo(serve), roles...))
}

// HandleMany is Handle for a service that has thousands of streams, none of them wide. Each is served on a new goroutine once
// its request has ended. That frees the HTTP server's buffers, and a stack that the handshake has made deep.
// The stream outlives serve, so that it can be parked, and lasts until end is called.
func HandleMany(mux *http.ServeMux, service string, serve func(ctx context.Context, conn *Conn, peer Peer, end func()), roles ...Role) {
	mux.HandleFunc("GET "+streamPath+service, Require(func(w http.ResponseWriter, r *http.Request) {
		if conn := acceptStream(w, r); conn != nil {
			s := r.Context().Value(servingKey{}).(*serving)
			go serve(s.ctx, conn, PeerOf(r), s.detach(conn))
		}
	}, roles...))
}

func upgradeTo(serve func(context.Context, *Conn, Peer)) http.HandlerFunc {
	wide := &gatherer{waiting: map[wideKey]*gathering{}}
	return func(w http.ResponseWriter, r *http.Request) {
		stripe, err := parseStripe(r.Header.Get(stripeHeader), PeerOf(r))
		if err != nil {
			httpapi.Fail(w, err)
			return
		}
		conn := acceptStream(w, r)
		if conn == nil {
			return
		}
		defer conn.Close()
		defer context.AfterFunc(r.Context(), func() { conn.Close() })()
		wide.serve(r.Context(), stripe, conn, func(conn *Conn) { serve(r.Context(), conn, PeerOf(r)) })
	}
}

// acceptStream takes over a request's connection. If it returns nil, it has answered the request or closed the connection.
func acceptStream(w http.ResponseWriter, r *http.Request) *Conn {
	if asked := r.Header.Get("Upgrade"); asked != protocol {
		httpapi.Fail(w, cell.Errorf(cell.Invalid, "this release speaks the stream protocol %s, not %.40q", protocol, asked))
		return nil
	}
	socket, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		httpapi.Fail(w, err)
		return nil
	}
	conn := &Conn{socket: meterOf(socket).Conn, in: buffered.Reader}
	if _, err := io.WriteString(socket, switching); errors.Join(err, socket.SetDeadline(time.Time{})) != nil {
		conn.Close()
		return nil
	}
	return conn
}

package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/poll"
)

// Limits of every listener.
const (
	maxConnections = 32768
	sparedFiles    = 64           // descriptors that connections leave, even under a low limit
	maxHeaderBytes = 8<<10 - 4096 // net/http adds 4096
	headerTimeout  = 10 * time.Second
	idleTimeout    = 2 * time.Minute
	drainTimeout   = 2 * time.Second
)

// MaxConnections is how many a listener keeps open. It leaves the process descriptors for its files.
func (n *Net) MaxConnections() int64 {
	limit := cmp.Or(n.options.MaxConnections, maxConnections)
	if files := (syscall.Rlimit{}); syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		spared := max(files.Cur/16, min(files.Cur/2, sparedFiles))
		limit = int64(min(uint64(limit), files.Cur-spared))
	}
	return limit
}

// Listen opens a Unix socket or a TCP port. A port has TLS if the Net has certificates.
func (n *Net) Listen(addr string) (net.Listener, error) {
	return n.listen(addr, func(l net.Listener) net.Listener { return l })
}

// ListenPolled is Listen for a server whose streams may be parked with a poller.
func (n *Net) ListenPolled(addr string, poller *poll.Poller) (net.Listener, error) {
	return n.listen(addr, poller.Wrap)
}

func (n *Net) listen(addr string, wrap func(net.Listener) net.Listener) (net.Listener, error) {
	if err := n.Allow(addr); err != nil {
		return nil, err
	}
	if IsSocket(addr) {
		l, err := ListenSocket(addr, n.options.LocalGroup)
		if err != nil {
			return nil, err
		}
		return wrap(l), nil
	}
	l, err := (&net.ListenConfig{}).Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	if l = wrap(l); n.options.WrapListener != nil {
		l = n.options.WrapListener(l)
	}
	if n.keys == nil {
		return l, nil
	}
	return tls.NewListener(gatedListener{l, n.reviewer, n.handshakes}, &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			conn := hello.Conn.(*gatedConn)
			if err := conn.takeSlot(n.handshakes.rankOf(hello.SupportedProtos)); err != nil {
				return nil, err
			}
			config, _ := n.keys.current() // it has loaded before
			return conn.Conn.(*reviewedConn).secure(config, true), nil
		},
	}), nil
}

// Serve answers on l, which may also be a Unix socket, until ctx ends and the handlers have
// returned. Requests' contexts end with ctx.
func (n *Net) Serve(ctx context.Context, l net.Listener, handler http.Handler) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &serving{ctx: ctx, net: n, handler: handler, limit: n.MaxConnections(), loopback: IsLoopback(l.Addr().String())}
	if n.keys != nil && l.Addr().Network() != "unix" {
		defer n.reviewer.listen()()
	}
	server := &http.Server{
		Handler: s, ConnState: s.track,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, meterOf(conn))
		},
		DisableGeneralOptionsHandler: true, // every request must pass the handler

		BaseContext:    func(net.Listener) context.Context { return context.WithValue(ctx, servingKey{}, s) },
		MaxHeaderBytes: maxHeaderBytes, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(meter(l, s.limit)) }()
	var err error
	select {
	case err = <-failed:
		cancel()
	case <-ctx.Done():
	}
	drain, stop := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer stop()
	if server.Shutdown(drain) != nil {
		err = errors.Join(err, server.Close())
	}
	s.running.Lock()
	s.detached.Wait()
	return err
}

type (
	connKey    struct{}
	servingKey struct{}
)

// serving applies one listener's limits and checks around its handler.
type serving struct {
	ctx      context.Context // ends when the server stops
	net      *Net
	handler  http.Handler
	loopback bool
	limit    int64
	open     atomic.Int64 // connections and streams
	running  sync.RWMutex // each running handler holds it for reading
	detached sync.WaitGroup
}

// detach keeps a stream after its handler has returned. Until end, it counts against the limit, and Serve waits for it.
func (s *serving) detach(conn *Conn) (end func()) {
	s.open.Add(1)
	s.detached.Add(1)
	keep := context.AfterFunc(s.ctx, func() { conn.Close() })
	return func() {
		keep()
		conn.Close()
		s.open.Add(-1)
		s.detached.Done()
	}
}

func (s *serving) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	metered := r.Context().Value(connKey{}).(*meteredConn)
	metered.phase.Store(inBody)
	defer metered.endStream()
	if !s.running.TryRLock() {
		httpapi.Fail(w, cell.Errorf(cell.Unavailable, "the server is stopping"))
		return
	}
	defer s.running.RUnlock()
	if r.TLS != nil {
		s.net.lapses.forget(PeerOfCertificate(r.TLS.PeerCertificates[0]))
	}
	if r.Header.Get("Upgrade") != "" { // a stream is hijacked, so track never hears of its end
		s.open.Add(1)
		defer s.open.Add(-1)
	}
	defer logPanic(r)
	if r.ContentLength != 0 { // net/http lifts this at the body's end, so a handler may take longer
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(httpapi.TransferTimeout))
	}
	defer httpapi.LimitReply(w) // for the part that is still buffered
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if err := s.admit(r, metered); err != nil {
		httpapi.Fail(w, err)
		return
	}
	s.handler.ServeHTTP(w, r)
}

// admit makes the checks that every request must pass.
func (s *serving) admit(r *http.Request, conn *meteredConn) error {
	if err := refuseWebPages(r, s.loopback); err != nil {
		return err
	}
	if err := s.refuseOtherUsers(r, conn); err != nil {
		return err
	}
	if err := s.net.refuseWhileUnsure(r); err != nil {
		return err
	}
	return httpapi.CheckQuery(r)
}

// track counts connections, and closes those over the limit.
func (s *serving) track(conn net.Conn, state http.ConnState) {
	switch metered := meterOf(conn); state {
	case http.StateNew:
		if s.open.Add(1) > s.limit {
			_ = conn.Close() // nothing was sent
		}
	case http.StateIdle: // not at the handler's return, after which the server may wait for the body
		metered.release()
		metered.phase.Store(inHeaders)
	case http.StateClosed:
		metered.release()
		if secured, ok := metered.Conn.(*tls.Conn); ok {
			s.net.lapses.noteHandshake(secured, s.net.keys)
		}
		s.open.Add(-1)
	case http.StateHijacked:
		metered.phase.Store(inStream)
		s.open.Add(-1)
	default:
	}
}

// logPanic makes a handler's panic visible. The server's own log is at the debug level, since it
// also has every failed handshake.
func logPanic(r *http.Request) {
	if cause := recover(); cause != nil {
		if err, _ := cause.(error); !errors.Is(err, http.ErrAbortHandler) {
			slog.Error("a request's handler panicked", "path", r.URL.Path, "panic", cause, "stack", string(debug.Stack()))
		}
		panic(http.ErrAbortHandler)
	}
}

// refuseWebPages keeps other sites' pages out. A page can make a browser send a request to any
// address, and can read the reply after pointing its own name at loopback.
func refuseWebPages(r *http.Request, loopback bool) error {
	if loopback && r.TLS == nil && r.Host != "" && !IsLoopback(r.Host) { // a browser always sends a Host, and a health check may not
		return cell.Errorf(cell.Forbidden, "this loopback listener answers only to localhost and loopback addresses, not %.100q", r.Host)
	}
	site, origin := r.Header.Get("Sec-Fetch-Site"), r.Header.Get("Origin")
	followedLink := r.Method == http.MethodGet && r.Header.Get("Sec-Fetch-Dest") == "document"
	if site != "" && site != "same-origin" && site != "none" && !followedLink ||
		origin != "" && origin != "http://"+r.Host && origin != "https://"+r.Host {
		return cell.Errorf(cell.Forbidden, "requests from other sites' web pages are refused")
	}
	return nil
}

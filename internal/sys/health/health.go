// Package health answers a supervisor's probes on a port with no TLS, because a kubelet or a load balancer
// cannot show a certificate. Anyone may ask, so a reply is only yes or no, and the reason goes to the log.
package health

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// repeatEvery is how often the log repeats why a check still fails.
	repeatEvery = 30 * time.Second
	// maxConnections limits the memory and the files that the port can take from the service.
	maxConnections = 64
	requestTimeout = 5 * time.Second
	maxHeaderBytes = 4 << 10
)

// Probes holds a service's checks. Its methods do nothing on a nil Probes, which stands for no port.
type Probes struct {
	alive, ready check
	server       http.Server

	mu   sync.Mutex
	open []net.Conn // oldest first
}

// Serve answers on the listener until Close. The service counts as alive and not ready until it sets its
// checks, so a long start does not get it killed.
func Serve(listener net.Listener, log *slog.Logger) *Probes {
	p := &Probes{alive: check{log: log.With("probe", "/healthz")}, ready: check{log: log.With("probe", "/readyz")}}
	p.SetAlive(func() error { return nil })
	p.SetReady(func() error { return errors.New("the service is starting") })
	mux := http.NewServeMux()
	mux.Handle("GET /healthz", &p.alive)
	mux.Handle("GET /readyz", &p.ready)
	p.server = http.Server{Handler: mux, ReadTimeout: requestTimeout, MaxHeaderBytes: maxHeaderBytes, ConnState: p.admit}
	p.server.SetKeepAlivesEnabled(false)
	go func() {
		if err := p.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			log.Error("probes are no longer answered", "error", err)
		}
	}()
	return p
}

// admit makes room for a new connection by closing the oldest. If new connections were refused instead,
// a client that left a few open would have a healthy service killed.
func (p *Probes) admit(conn net.Conn, state http.ConnState) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch state {
	case http.StateNew:
		p.open = append(p.open, conn)
	case http.StateClosed:
		p.open = slices.DeleteFunc(p.open, func(other net.Conn) bool { return other == conn })
	}
	if len(p.open) > maxConnections {
		_ = p.open[0].Close() // it may be closing already
		p.open = p.open[1:]
	}
}

// SetReady gives /readyz its check, which returns why the service cannot do its job, or nil.
func (p *Probes) SetReady(ask func() error) {
	if p != nil {
		p.ready.ask.Store(&ask)
	}
}

// SetAlive gives /healthz its check, which must fail only for a fault that a restart may mend.
func (p *Probes) SetAlive(ask func() error) {
	if p != nil {
		p.alive.ask.Store(&ask)
	}
}

// Close closes the port.
func (p *Probes) Close() error {
	if p == nil {
		return nil
	}
	return p.server.Close()
}

// check answers one path. Requests that overlap share one call of ask, which on a replica costs a round of Raft.
type check struct {
	log      *slog.Logger
	ask      atomic.Pointer[func() error]
	flight   singleflight.Group
	loggedAt time.Time // when a failure was last logged, or zero while the check passes; only run uses it
}

func (c *check) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	_, err, _ := c.flight.Do("", func() (any, error) { return nil, c.run() })
	if err != nil {
		http.Error(w, "no: the service's log says why", http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(w, "ok\n") // the prober may have left
}

func (c *check) run() error {
	err := (*c.ask.Load())()
	switch {
	case err != nil && time.Since(c.loggedAt) >= repeatEvery:
		c.loggedAt = time.Now()
		c.log.Warn("a probe fails", "reason", err)
	case err == nil && !c.loggedAt.IsZero():
		c.loggedAt = time.Time{}
		c.log.Info("a probe passes")
	}
	return err
}

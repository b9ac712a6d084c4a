// Package agent serves a host's journal over HTTP, for daemons that do not embed it.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/sys/health"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const (
	// MaxConnections limits the listener for appends. More are closed at once.
	MaxConnections = 256
	// maxWatchers is the same for MetricsListen.
	maxWatchers = 16
	// finishTimeout is how long a stopping agent waits for appends that have begun.
	finishTimeout = time.Second
	// pingTimeout is how long a probe of /healthz waits for the journal's loops.
	pingTimeout = 5 * time.Second
)

// Config describes an agent. Its Log is required.
type Config struct {
	host.Options
	Listen        string // a path or host:port; empty for SocketName in Dir
	SocketGroup   string // a group that may use the socket, beside its owner
	MetricsListen string // an optional host:port that serves all but appends and holds

	Probes *health.Probes // optional

	// RetireOnExit has Run retire the host when its context ends, taking up to RetireTimeout.
	RetireOnExit  bool
	RetireTimeout time.Duration
	// ForceRetire has that reap the sandboxes which are still running, instead of waiting for them.
	ForceRetire bool

	// Metrics are served beside the agent's own.
	Metrics []prometheus.Collector
}

// Run opens the journal and serves it until ctx ends.
func Run(ctx context.Context, cfg Config) (err error) {
	network, err := link.New(link.Options{TLSDir: cfg.TLSDir, Insecure: cfg.Insecure, LocalGroup: cfg.SocketGroup, MaxConnections: MaxConnections})
	if err != nil {
		return err
	}
	network.KeepRevocations(cfg.Dir)
	// A refused address must not leave behind an enrolled host that holds the watermark.
	addr := cmp.Or(cfg.Listen, filepath.Join(cfg.Dir, SocketName))
	listener, err := listen(network, addr, cfg.Dir, cfg.SocketGroup)
	if err != nil {
		return err
	}
	defer listener.Close()
	serveMetrics := func(context.Context, http.Handler) error { return nil }
	if cfg.MetricsListen != "" {
		network, err := link.New(link.Options{TLSDir: cfg.TLSDir, Insecure: cfg.Insecure, AnyLocalUser: true, MaxConnections: maxWatchers})
		if err != nil {
			return err
		}
		network.KeepRevocations(cfg.Dir)
		l, err := network.Listen(cfg.MetricsListen)
		if err != nil {
			return err
		}
		defer l.Close()
		serveMetrics = func(ctx context.Context, h http.Handler) error { return network.Serve(ctx, l, h) }
	}
	journal, err := host.Open(cfg.Options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, journal.Close()) }()
	trackers, err := openTrackers(cfg, journal)
	if err != nil {
		return err
	}
	defer trackers.Close()

	asked := ctx
	ctx, stop := context.WithCancel(context.WithoutCancel(asked))
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	appends, abandon := context.WithCancel(context.WithoutCancel(ctx))
	defer abandon()
	context.AfterFunc(ctx, func() { time.AfterFunc(finishTimeout, abandon) })
	s := newServer(appends, cfg, journal, trackers)
	s.tlsFault = network.TLSFault
	if s.runs, err = loadAppendRuns(cfg.Dir); err != nil {
		return err
	}
	network.Register(s.metrics.registry)
	s.metrics.registry.MustRegister(cfg.Metrics...)
	cfg.Probes.SetReady(s.ready)
	cfg.Probes.SetAlive(func() error {
		ping, cancel := context.WithTimeout(ctx, pingTimeout)
		defer cancel()
		return journal.Ping(ping)
	})
	group.Go(func() error { return network.Serve(ctx, listener, s.routes()) })
	group.Go(func() error { return serveMetrics(ctx, s.watchRoutes()) })
	group.Go(func() error { return supervise(ctx, journal, cfg.Log) })
	group.Go(func() error {
		defer stop()
		return awaitExit(ctx, asked, cfg, journal)
	})
	cfg.Log.Info("agent is listening", "host", cfg.Host, "address", listener.Addr().String())
	return group.Wait()
}

// supervise tells systemd, if it is there, that the agent is up, and feeds its watchdog while the
// journal's loops turn. Being up does not wait for the store, which a host must boot without.
func supervise(ctx context.Context, journal *host.Journal, log *slog.Logger) error {
	notify := func(state string) {
		if _, err := daemon.SdNotify(false, state); err != nil {
			log.Warn("systemd cannot be notified", "error", err)
		}
	}
	limit, err := daemon.SdWatchdogEnabled(false)
	if err != nil {
		return fmt.Errorf("systemd's watchdog: %w", err)
	}
	var tick <-chan time.Time
	if limit > 0 {
		tick = time.Tick(limit / 4)
	}
	notify(daemon.SdNotifyReady)
	for {
		select {
		case <-ctx.Done():
			notify(daemon.SdNotifyStopping)
			return nil
		case <-tick:
		}
		ping, cancel := context.WithTimeout(ctx, limit/2)
		if err := journal.Ping(ping); err == nil {
			notify(daemon.SdNotifyWatchdog)
		} else if ctx.Err() == nil {
			log.Error("the journal does not answer, so the watchdog is not fed", "error", err)
		}
		cancel()
	}
}

// Package store is a replica's process. It joins the replicated log to the intake core, and serves
// hosts, readers and operators on one port.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/herald"
	"github.com/larchpoint/plimsoll/internal/store/intake"
	"github.com/larchpoint/plimsoll/internal/store/replica"
	"github.com/larchpoint/plimsoll/internal/store/trunk"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/health"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/poll"
	"github.com/larchpoint/plimsoll/internal/sys/statuspage"
)

const (
	// DefaultRetain is five weeks, so that a month can still be read after it has been invoiced.
	DefaultRetain = 840 * time.Hour
	// DefaultRelayFrom is about where the packets of busy hosts begin to delay a leader's commits.
	DefaultRelayFrom = 4000
	// A store keeps a quarter of its budget, up to this much, for the producers that hold the watermark.
	maxReserve = 1 << 30
)

// Config describes one replica. Dir, Listen and Net are required.
type Config struct {
	Dir        string
	Listen     string
	Advertise  string        // how the others reach it; by default, Listen
	Retain     time.Duration // by default, DefaultRetain
	RetainMin  time.Duration // what is kept when space is short; zero if all of Retain is
	MaxBytes   int64         // zero for the whole disk
	WitnessDir string        // empty for no witness
	SwapAfter  time.Duration // how long a voter is dead before a spare takes its place; by default, a minute
	RelayFrom  int           // how many hosts must be connected for this replica to relay; by default, DefaultRelayFrom
	Net        *link.Net
	Clock      clock.Clock
	FS         disk.FS
	Log        *slog.Logger
	Probes     *health.Probes // optional
}

type server struct {
	Config
	replica   *replica.Replica
	core      *intake.Core // only on the replica's loop
	progress  atomic.Pointer[progress]
	load      atomic.Pointer[intake.Load] // as watch last saw it; nil at first
	admission *admission
	ration    ration
	poller    *poll.Poller
	post      post
	herald    herald.Herald
	hub       trunk.Hub
	relay     trunk.Relay
	canary    canary
	reserve   atomic.Int64 // the core's, for other goroutines
	metrics   *metrics

	definitions feed.Definitions

	// archivedAt is the last checkpoint that each archiver has reported. It is used only on the replica's loop.
	archivedAt map[string]cell.Cursor

	// Hosts may not take every connection, or replicas, readers and operators could not get in.
	hostsConnected atomic.Int64
	maxHosts       int64
}

// progress is what goroutines other than the loop may know of the applied ledger.
type progress struct {
	watermark, cutoff  event.Time
	serving            error // as intake.Core.Serving
	unconfirmed        bool
	droppedBy          string
	confirmedLife      uint64 // the life that the log has reached, or zero if that is unconfirmed
	producers, windows int    // in the minimum, and open
}

// Run runs a replica until ctx ends or its disk fails.
func Run(ctx context.Context, cfg Config) error {
	cfg.Retain, cfg.Log = cmp.Or(cfg.Retain, DefaultRetain), cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	cfg.Clock, cfg.FS = cmp.Or[clock.Clock](cfg.Clock, clock.System{}), cmp.Or[disk.FS](cfg.FS, disk.OS{})
	if err := cfg.Check(); err != nil {
		return err
	}
	poller, err := poll.New()
	if err != nil {
		return err
	}
	defer poller.Close()
	listener, err := cfg.Net.ListenPolled(cfg.Listen, poller)
	if err != nil {
		return err
	}
	defer listener.Close()
	cfg.Advertise = advertised(cfg, listener.Addr())
	cfg.FS = patientFS(ctx, cfg)
	cfg.Net.KeepRevocations(cfg.Dir)
	s, err := open(cfg)
	if err != nil {
		return err
	}
	s.poller, s.hub.Delivered = poller, s.replica.Wake
	cfg.Probes.SetReady(s.ready)
	cfg.Log.Info("replica started", "listen", listener.Addr().String(), "advertise", cfg.Advertise, "dir", cfg.Dir)

	// The port outlives the loop, which needs it to hand over the lead.
	ctx, stopReplica := context.WithCancel(ctx)
	defer stopReplica()
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	var serveErr, pollErr error
	var running sync.WaitGroup
	running.Go(func() {
		defer stopReplica()
		serveErr = cfg.Net.Serve(serving, listener, s.routes())
	})
	running.Go(func() {
		defer stopReplica()
		pollErr = poller.Run(serving, s.replica.Wake)
	})
	running.Go(func() { s.watch(ctx) })
	running.Go(func() { s.flyCanary(ctx) })
	running.Go(func() { s.mendLog(ctx) })
	running.Go(func() { s.relay.Run(ctx, cfg.Net, cfg.Advertise, s.trunkPeers) })
	err = s.replica.Run(ctx)
	stopServing()
	running.Wait()
	return errors.Join(err, serveErr, pollErr)
}

// Check refuses addresses and a directory that a replica cannot start with. It needs FS, and changes nothing.
func (cfg Config) Check() error {
	addr := cmp.Or(cfg.Advertise, cfg.Listen)
	host, _, err := net.SplitHostPort(addr)
	switch {
	case link.IsSocket(addr):
		err = nil
	case err != nil:
		err = fmt.Errorf("the advertised address %q is not host:port", addr)
	case host == "" || net.ParseIP(host).IsUnspecified():
		err = fmt.Errorf("others cannot reach this replica at %q: give its name or address with --advertise", addr)
	}
	if err := cfg.Net.Allow(cfg.Listen); err != nil {
		return err
	}
	if err != nil {
		return err
	}
	if err := cfg.Net.Allow(addr); err != nil {
		return err
	}
	return disk.CheckOwner(cfg.FS, cfg.Dir, disk.Replica)
}

func advertised(cfg Config, bound net.Addr) string {
	addr := cmp.Or(cfg.Advertise, cfg.Listen)
	host, port, _ := net.SplitHostPort(addr) // Check has split it, unless it is a socket's
	if port != "0" {
		return addr
	}
	_, port, _ = net.SplitHostPort(bound.String()) // a TCP address has both parts
	return net.JoinHostPort(host, port)
}

func open(cfg Config) (*server, error) {
	if err := cfg.FS.MkdirAll(cfg.Dir); err != nil {
		return nil, err
	}
	free, err := cfg.FS.Free(cfg.Dir)
	if err != nil {
		return nil, err
	}
	s := &server{archivedAt: map[string]cell.Cursor{}, Config: cfg, admission: newAdmission(), ration: newRation(), maxHosts: cfg.Net.MaxConnections() * 7 / 8}
	s.core = intake.New(intake.Config{
		Retain: cfg.Retain, RetainMin: cfg.RetainMin, Applied: s.applied, Announce: s.herald.Announce, Lapsed: cfg.Net.Lapsed, Crowded: s.canary.crowded,
		Replicas: func() []string { return s.replica.Status().Replicas },
	})
	s.applied(0, nil)
	s.replica, err = replica.Open(replica.Config{
		Dir: cfg.Dir, Addr: cfg.Advertise, WitnessDir: cfg.WitnessDir, MaxBytes: cfg.MaxBytes, SwapAfter: cfg.SwapAfter, Hosts: s.hostsConnected.Load,
		Net: cfg.Net, Clock: cfg.Clock, FS: cfg.FS, Log: cfg.Log,
		CPU: func() time.Duration { return usage().cpu },
	}, s.core)
	if err != nil {
		return nil, err
	}
	s.core.SetCapacity(s.capacity(free))
	s.setReserve(s.reserveFor(free))
	s.metrics = newMetrics(s)
	return s, nil
}

func (s *server) setReserve(bytes int64) {
	s.reserve.Store(bytes)
	s.core.SetReserve(bytes)
}

func (s *server) capacity(free int64) int64 {
	disk := free + s.replica.Log().Bytes()
	return min(disk, cmp.Or(s.MaxBytes, disk))
}

func (s *server) reserveFor(free int64) int64 { return min(s.capacity(free)/4, maxReserve) }

// growReserve follows a disk that has far more room than at the start. It waits until the room has doubled, so that
// the larger reserve is always free.
func (s *server) growReserve(ctx context.Context) error {
	free, err := s.FS.Free(s.Dir)
	if err != nil {
		return err
	}
	return s.replica.Call(ctx, func(clock.Now) {
		s.core.SetCapacity(s.capacity(free))
		if reserve := s.reserveFor(free); reserve >= 2*s.core.Reserve() && 2*reserve <= free {
			s.setReserve(reserve)
		}
	})
}

func (s *server) routes() http.Handler {
	mux := http.NewServeMux()
	s.replica.Mount(mux)
	feed.Mount(mux, source{s.replica, s})
	link.HandleMany(mux, wire.ShipService, s.ship, link.Host, link.Operator)
	s.replica.Members().Handle(mux, carriedService, s.shipCarried)
	s.replica.Members().Handle(mux, trunk.Service, s.hub.Serve)
	s.mountAPI(mux)
	s.mountDropped(mux)
	statuspage.Mount(mux)
	httpapi.Health(mux, s.ready, s.metrics.registry)
	return link.ForCell(s.replica.Status, mux)
}

// applied runs on the loop after each entry.
func (s *server) applied(_ uint64, e *entry.Entry) {
	l, _ := s.core.Ledger()
	p := &progress{
		watermark: l.Watermark(), cutoff: l.Cutoff(), serving: s.core.Serving(),
		unconfirmed: l.Unconfirmed(), droppedBy: l.DroppedBy(), producers: len(l.Minimum()), windows: l.OpenWindows(),
	}
	if !p.unconfirmed {
		p.confirmedLife = l.Life().GetId()
	}
	s.progress.Store(p)
	if e == nil {
		return
	}
	s.metrics.count(e)
	if _, leads := s.core.Leader(); leads {
		for _, n := range e.AppendNotices(nil) {
			s.logNotice(n)
		}
	}
}

func (s *server) logNotice(n cell.Notice) {
	switch n.Kind {
	case cell.NoticeLost:
		s.Log.Warn("producer declared lost", "producer", n.String(), "landed_seq", n.Loss.LandedSeq, "by", n.Loss.By, "reason", n.Loss.Reason)
	case cell.NoticeDropped:
		s.Log.Warn("silent producer dropped", "producer", n.String(), "landed_seq", n.Drop.LandedSeq, "bound", n.Drop.From)
	case cell.NoticeEnrolled: // thousands come at once
		s.Log.Debug("producer enrolled", "producer", n.String())
		if n.Epoch > 1 {
			s.warnOfNamesake(n.Producer)
		}
	default:
		s.Log.Info("producer "+string(n.Kind), "producer", n.String())
	}
}

// warnOfNamesake looks for another machine that runs under the name of a producer that has just enrolled.
func (s *server) warnOfNamesake(enrolled event.Producer) {
	epochs, _ := s.core.Hosts(enrolled.Host, s.Clock.Now()) // only a leader is asked
	for _, h := range epochs {
		if h.Producer != enrolled && h.Connected && h.Reason != cell.Forked && h.Reason != cell.Damaged {
			s.Log.Warn("two machines run under one name: give each its own --host", "enrolled", enrolled.String(), "running", h.String())
		}
	}
}

// serving returns nil if this replica may answer readers, or else why not.
func (s *server) serving() error {
	if err := s.replica.Serving(); err != nil {
		return err
	}
	return s.progress.Load().serving
}

// ready returns nil if a read of the cell's latest events would succeed here and its TLS directory is in force, or else why not.
func (s *server) ready() error {
	const patience = 5 * time.Second // for a loop that is stuck; less than a scrape may take
	if err := s.Net.TLSFault(); err != nil {
		return err
	}
	if err := s.serving(); err != nil {
		return err
	}
	if s.replica.Status().Leader == "" {
		return errNoLeader
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	_, err := s.replica.Barrier(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return cell.Errorf(cell.Unavailable, "this replica has not caught up within %v", patience)
	}
	return err
}

var errNoLeader = cell.Errorf(cell.Unavailable, "the cell has no leader at the moment")

// onLoop returns the result of f, which runs on the replica's loop.
func onLoop[T any](ctx context.Context, s *server, f func(clock.Now) (T, error)) (T, error) {
	var result T
	var failure error
	if err := s.replica.Call(ctx, func(now clock.Now) { result, failure = f(now) }); err != nil {
		return *new(T), err // f may still be running
	}
	return result, failure
}

package store

import (
	"context"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/intake"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

const (
	watchEvery = time.Second
	// A watermark this far behind the cell clock is logged as a stall.
	stallAfter = 10 * time.Second
)

var reasons = []cell.Reason{cell.Healthy, cell.Unreachable, cell.Backlog, cell.Hold, cell.Clock, cell.Fenced, cell.Forked, cell.Damaged}

// metrics has no label per host. The counters include entries that a restart applies again.
type metrics struct {
	registry *prometheus.Registry

	entries, events, moved, sealed, losses, drops prometheus.Counter
	refusals                                      *prometheus.CounterVec

	// Zero except on the leader.
	sessions, pace, queued, pushingBack, backlog, passed prometheus.Gauge
	producers                                            *prometheus.GaugeVec
	clocks                                               *clockMetrics

	paths pathMetrics
}

func newMetrics(s *server) *metrics {
	const prefix = "plimsoll_store_"
	registry := prometheus.NewRegistry()
	s.Net.Register(registry)
	registry.MustRegister(retentionCollector{s})
	add := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return add.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	gauge := func(name, help string) prometheus.Gauge {
		return add.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	reading := func(name, help string, read func() float64) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, read)
	}
	reading("watermark_timestamp_seconds", "The watermark, in seconds since 1970.", func() float64 { return float64(s.progress.Load().watermark) / 1e6 })
	reading("watermark_lag_seconds", "How far the watermark is behind the cell clock.", func() float64 { return s.lag().Seconds() })
	reading("cutoff_lag_seconds", "How far the cutoff is behind the cell clock.", func() float64 { return s.lagOf(s.progress.Load().cutoff).Seconds() })
	reading("window_seconds", "The length of the cell's windows.", func() float64 { return s.replica.Identity().Window.Seconds() })
	reading("open_windows", "Unsealed windows that have events.", func() float64 { return float64(s.progress.Load().windows) })
	reading("minimum_producers", "Producers that have not left the minimum.", func() float64 { return float64(s.progress.Load().producers) })
	reading("leader", "1 if this replica leads.", func() float64 { return oneIf(s.replica.Status().Role == cell.Leader) })
	reading("ready", "1 if this replica serves readers, knows a leader and has caught up with it.", func() float64 { return oneIf(s.ready() == nil) })
	reading("voters", "The cell's voting replicas. With fewer than three, the loss of any one stops it.", func() float64 { return float64(s.replica.Voters()) })
	reading("term", "The Raft term, which rises at each election.", func() float64 { return float64(s.replica.Status().Term) })
	reading("applied_index", "The last applied entry.", func() float64 { return float64(s.replica.Applied()) })
	reading("log_bytes", "The size of the retained log.", func() float64 { return float64(s.replica.Status().Bytes) })
	addReplicaMetrics(s, registry)
	m := &metrics{
		registry:    registry,
		clocks:      newClockMetrics(s, add),
		paths:       newPathMetrics(s, add),
		entries:     counter("entries_total", "Entries applied."),
		events:      counter("events_total", "Events landed."),
		moved:       counter("moved_events_total", "Events landed with a time other than their own."),
		sealed:      counter("sealed_windows_total", "Windows sealed that have events."),
		losses:      counter("losses_total", "Producers declared lost."),
		drops:       counter("drops_total", "Silent producers that were dropped, with no loss."),
		refusals:    add.NewCounterVec(prometheus.CounterOpts{Name: prefix + "refusals_total", Help: "Hosts' connections refused."}, []string{"kind"}),
		pace:        gauge("pace_seconds", "The gap that a large cell's leader asks for between each host's messages."),
		sessions:    gauge("sessions", "Hosts' connections to this leader."),
		queued:      gauge("queued_bytes", "Batches waiting on this leader for an entry."),
		pushingBack: gauge("pushing_back", "1 if this leader holds back events for lack of space."),
		backlog:     gauge("backlog_events", "Backlog that connected hosts report to this leader."),
		passed:      gauge("passed_producers", "Producers that this leader's cutoff has gone on without."),
		producers:   add.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + "producers", Help: "Producers in the minimum, as this leader explains their bounds."}, []string{"reason"}),
	}
	for kind := wire.RefusalKind_REFUSAL_NOT_LEADER; kind <= wire.RefusalKind_REFUSAL_BUSY; kind++ {
		m.refusalsOf(kind) // a series that starts at zero shows its first increase
	}
	return m
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func (m *metrics) count(e *entry.Entry) {
	m.entries.Inc()
	m.events.Add(float64(e.Events))
	m.sealed.Add(float64(len(e.Sealed)))
	for _, w := range e.Added {
		m.moved.Add(float64(w.Moved))
	}
	for _, n := range e.Notices {
		m.losses.Add(oneIf(n.Kind == wire.NoticeKind_NOTICE_LOST))
		m.drops.Add(oneIf(n.Kind == wire.NoticeKind_NOTICE_DROPPED))
	}
}

func (m *metrics) refusalsOf(kind wire.RefusalKind) prometheus.Counter {
	return m.refusals.WithLabelValues(strings.ToLower(strings.TrimPrefix(kind.String(), "REFUSAL_")))
}

func (s *server) lag() time.Duration { return s.lagOf(s.progress.Load().watermark) }

func (s *server) lagOf(t event.Time) time.Duration {
	if t != event.Unset {
		return max(0, s.replica.CellClock().Sub(t))
	}
	return 0
}

// watch keeps the leader's gauges current, and logs each stall with its cause.
func (s *server) watch(ctx context.Context) {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	var logged cell.Reason // of the stall in progress
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		_ = s.growReserve(ctx) // the next tick tries again
		load, err := onLoop(ctx, s, func(now clock.Now) (intake.Load, error) { return s.core.Load(now), nil })
		for err == nil && !load.Done() {
			err = s.replica.Call(ctx, func(now clock.Now) { s.core.CountMore(&load.Count, now) })
		}
		if err != nil {
			return
		}
		s.load.Store(&load)
		s.metrics.clocks.set(load)
		s.metrics.sessions.Set(float64(load.Sessions))
		s.metrics.pace.Set(load.Pace.Seconds())
		s.metrics.queued.Set(float64(load.QueuedBytes))
		s.metrics.pushingBack.Set(oneIf(load.PushingBack))
		s.metrics.backlog.Set(float64(load.BacklogEvents))
		s.metrics.passed.Set(float64(load.Passed))
		for _, reason := range reasons {
			s.metrics.producers.WithLabelValues(string(reason)).Set(float64(load.Reasons[reason]))
		}
		switch h, lag := load.Furthest, s.lag(); {
		case lag < stallAfter && logged != "":
			s.Log.Info("the watermark has caught up")
			logged = ""
		case lag >= stallAfter && h.Reason != "" && h.Reason != cell.Healthy && h.Reason != logged:
			s.Log.Warn("the watermark is held back", "behind", lag.Round(time.Second).String(), "producer", h.String(), "reason", h.Reason, "remedy", h.Remedy)
			logged = h.Reason
		}
	}
}

package agent

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/hostmetrics"
	"github.com/larchpoint/plimsoll/internal/agent/hosted"
)

type metrics struct {
	registry      *prometheus.Registry
	appendSeconds prometheus.Histogram
	refusals      *prometheus.CounterVec
}

func newMetrics(status func() host.Status, tracker func() hosted.Status) *metrics {
	m := &metrics{
		registry: prometheus.NewRegistry(),
		appendSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: hostmetrics.Prefix + "append_seconds", Help: "Time from a request's arrival until its events were saved.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
		}),
		refusals: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: hostmetrics.Prefix + "refusals_total", Help: "Requests that failed, by error code.",
		}, []string{"code"}),
	}
	m.registry.MustRegister(m.appendSeconds, m.refusals, hostmetrics.Collector(status),
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.refusals.WithLabelValues(string(cell.Sealed)) // from zero, so that an alert sees the first
	m.watchTracker(tracker)
	return m
}

func (m *metrics) watchTracker(status func() hosted.Status) {
	gauge := func(name, help string, read func(hosted.Status) int) {
		opts := prometheus.GaugeOpts{Name: hostmetrics.Prefix + name, Help: help}
		m.registry.MustRegister(prometheus.NewGaugeFunc(opts, func() float64 { return float64(read(status())) }))
	}
	gauge("tracker_sandboxes", "Sandboxes that the agent's tracker takes to be running.", func(s hosted.Status) int { return s.Sandboxes })
	gauge("tracker_bytes", "Memory that counts against the tracker's limit.", func(s hosted.Status) int { return s.Bytes })
	gauge("tracker_max_bytes", "The tracker's limit, past which new sandboxes are refused.", func(s hosted.Status) int { return s.MaxBytes })
	gauge("tracker_queued", "What the tracker has been given and has yet to save.", func(s hosted.Status) int { return s.Queued })
	gauge("tracker_silent_seconds", "Time since the running tracker's daemon made a request, or 0 with no tracker.", func(s hosted.Status) int {
		if !s.Running {
			return 0
		}
		return int(time.Since(s.LastHeard).Seconds())
	})
	starts := prometheus.CounterOpts{Name: hostmetrics.Prefix + "tracker_starts_total", Help: "Trackers that were started or resumed."}
	m.registry.MustRegister(prometheus.NewCounterFunc(starts, func() float64 { return float64(status().Starts) }))
}

func (m *metrics) refuse(err error) {
	m.refusals.WithLabelValues(string(cmp.Or(cell.CodeOf(err), cell.Internal))).Inc()
}

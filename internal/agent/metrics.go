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

func newMetrics(status func() host.Status, trackers func() map[string]hosted.Status) *metrics {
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
	m.watchTrackers(trackers)
	return m
}

// watchTrackers gives one number for the trackers of all names.
func (m *metrics) watchTrackers(all func() map[string]hosted.Status) {
	fold := func(add func(total int, s hosted.Status) int) func() float64 {
		return func() float64 {
			total := 0
			for _, s := range all() {
				total = add(total, s)
			}
			return float64(total)
		}
	}
	gauge := func(name, help string, add func(int, hosted.Status) int) {
		m.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: hostmetrics.Prefix + name, Help: help}, fold(add)))
	}
	gauge("tracker_sandboxes", "Sandboxes that the agent's trackers take to be running.", func(sum int, s hosted.Status) int { return sum + s.Sandboxes })
	gauge("tracker_queued", "What the trackers have been given and have yet to save.", func(sum int, s hosted.Status) int { return sum + s.Queued })
	gauge("tracker_silent_seconds", "The longest time since a running tracker's daemon made a request, or 0 with no tracker.", func(most int, s hosted.Status) int {
		if !s.Running {
			return most
		}
		return max(most, int(time.Since(s.LastHeard).Seconds()))
	})
	starts := prometheus.CounterOpts{Name: hostmetrics.Prefix + "tracker_starts_total", Help: "Trackers that were started or resumed."}
	m.registry.MustRegister(prometheus.NewCounterFunc(starts, fold(func(sum int, s hosted.Status) int { return sum + s.Starts })))
}

func (m *metrics) refuse(err error) {
	m.refusals.WithLabelValues(string(cmp.Or(cell.CodeOf(err), cell.Internal))).Inc()
}

package agent

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/hostmetrics"
)

type metrics struct {
	registry      *prometheus.Registry
	appendSeconds prometheus.Histogram
	refusals      *prometheus.CounterVec
}

func newMetrics(status func() host.Status) *metrics {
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
	return m
}

func (m *metrics) refuse(err error) {
	m.refusals.WithLabelValues(string(cmp.Or(cell.CodeOf(err), cell.Internal))).Inc()
}

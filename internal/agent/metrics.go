package agent

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/host"
)

const metricPrefix = "plimsoll_agent_"

type metrics struct {
	registry      *prometheus.Registry
	appendSeconds prometheus.Histogram
	refusals      *prometheus.CounterVec
}

func newMetrics(status func() host.Status) *metrics {
	m := &metrics{
		registry: prometheus.NewRegistry(),
		appendSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "append_seconds", Help: "Time from a request's arrival until its events were saved.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
		}),
		refusals: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "refusals_total", Help: "Requests that failed, by error code.",
		}, []string{"code"}),
	}
	m.registry.MustRegister(m.appendSeconds, m.refusals, statusCollector(status),
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.refusals.WithLabelValues(string(cell.Sealed)) // from zero, so that an alert sees the first
	return m
}

func (m *metrics) refuse(err error) {
	m.refusals.WithLabelValues(string(cmp.Or(cell.CodeOf(err), cell.Internal))).Inc()
}

// statusCollector exports one reading of the journal's status.
type statusCollector func() host.Status

func (c statusCollector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c statusCollector) Collect(out chan<- prometheus.Metric) {
	s := c()
	emit := func(kind prometheus.ValueType, name, help string, v float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), kind, v)
	}
	counter := func(name, help string, v uint64) { emit(prometheus.CounterValue, name, help, float64(v)) }
	gauge := func(name, help string, v float64) { emit(prometheus.GaugeValue, name, help, v) }
	flag := func(name, help string, on bool) { gauge(name, help, map[bool]float64{true: 1}[on]) }

	counter("saved_events_total", "Events saved.", s.Counts.Events)
	counter("moved_events_total", "Events that could not keep their own time.", s.Counts.Moved)
	counter("duplicate_events_total", "Retries recognized by their id.", s.Counts.Duplicates)
	counter("commits_total", "Group commits of the journal.", s.Counts.Commits)
	gauge("unlanded_events", "Events saved and not yet landed.", float64(s.SavedSeq-min(s.LandedSeq, s.SavedSeq)))
	gauge("bound_timestamp_seconds", "The landed bound.", float64(s.Bound)/1e6)
	gauge("epoch", "The journal's epoch, or 0 before it is enrolled.", float64(s.Epoch))
	gauge("holds", "Holds that are open.", float64(s.Holds))
	gauge("grants", "Tenants whose grants are held or asked for.", float64(s.Grants))
	gauge("journal_bytes", "The journal's size on disk.", float64(s.Bytes))
	flag("connected", "1 while connected to the cell's leader.", s.Connected)
	flag("accepting", "1 while appends are accepted.", s.Refusal == "")
	flag("sealed", "1 once the journal is sealed.", s.Sealed)
	flag("clock_fault", "1 while the wall clock is not believed.", s.ClockFault)
}

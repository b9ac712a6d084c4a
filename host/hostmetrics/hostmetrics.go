// Package hostmetrics gives an embedded journal the agent's metrics, so that the same alerts and
// dashboard serve both.
//
//	prometheus.MustRegister(hostmetrics.Collector(journal.Status))
package hostmetrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/host"
)

// Prefix begins each metric's name.
const Prefix = "plimsoll_agent_"

// Collector exports one reading of a journal's status at each scrape.
type Collector func() host.Status

// Describe implements prometheus.Collector.
func (c Collector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

// Collect implements prometheus.Collector.
func (c Collector) Collect(out chan<- prometheus.Metric) {
	s := c()
	emit := func(kind prometheus.ValueType, name, help string, v float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(Prefix+name, help, nil, nil), kind, v)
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

package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// pathMetrics count what hosts send to this replica while it follows.
type pathMetrics struct {
	carried prometheus.Gauge
}

func newPathMetrics(s *server, add promauto.Factory) pathMetrics {
	const prefix = "plimsoll_store_"
	counter := func(name, help string, read func() int64) {
		add.NewCounterFunc(prometheus.CounterOpts{Name: prefix + name, Help: help}, func() float64 { return float64(read()) })
	}
	counter("copied_bytes_total", "Backlog that hosts have copied to this replica.", func() int64 { return s.replica.CopyCounts().KeptBytes })
	counter("copied_bytes_used_total", "Copied backlog that the leader did not have to send.", func() int64 { return s.replica.CopyCounts().UsedBytes })
	counter("copy_misses_total", "Appends dropped for want of a copy.", func() int64 { return s.replica.CopyCounts().Misses })
	counter("relayed_messages_total", "Hosts' messages that this replica has passed to the leader.", s.relay.Passed.Load)
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "host_connections", Help: "Hosts' connections, idle ones included."},
		func() float64 { return float64(s.hostsConnected.Load()) })
	return pathMetrics{
		carried: add.NewGauge(prometheus.GaugeOpts{Name: prefix + "carried_hosts", Help: "Hosts that reach the leader through this replica."}),
	}
}

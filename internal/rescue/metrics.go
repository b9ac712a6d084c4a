package rescue

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "plimsoll_rescue_"

type metrics struct {
	attempts                       *prometheus.CounterVec
	restrained                     *prometheus.GaugeVec
	hostsAway, running, unresolved prometheus.Gauge
}

func newMetrics(registry prometheus.Registerer) *metrics {
	add := promauto.With(registry)
	gauge := func(name, help string) prometheus.Gauge {
		return add.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
	}
	m := &metrics{
		attempts: add.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "attempts_total", Help: "Attempts at a rescue, by how they ended.",
		}, []string{"outcome"}),
		restrained: add.NewGaugeVec(prometheus.GaugeOpts{
			Name: metricPrefix + "restrained", Help: "1 while this cause keeps any program from being started.",
		}, []string{"cause"}),
		hostsAway:  gauge("hosts_away", "Hosts with a producer in the minimum and no connected epoch, in all the cells."),
		running:    gauge("running", "Attempts under way."),
		unresolved: gauge("unresolved_producers", "Producers that are still away after an attempt."),
	}
	for o := range messages {
		m.attempts.WithLabelValues(string(o)) // a series that starts at zero shows its first increase
	}
	return m
}

func (m *metrics) setRestraint(present restraint) {
	for _, cause := range []restraint{noLeader, tooManyAway, sameName} {
		value := 0.0
		if cause == present {
			value = 1
		}
		m.restrained.WithLabelValues(string(cause)).Set(value)
	}
}

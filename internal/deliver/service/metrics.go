package service

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/larchpoint/plimsoll/internal/deliver"
	"github.com/larchpoint/plimsoll/internal/deliver/state"
)

type metrics struct {
	rows, markers, failures  prometheus.Counter
	through, refused, halted prometheus.Gauge
	findings                 *prometheus.GaugeVec
	kinds                    map[string]int // the count of each kind of finding that has ever been seen
}

func newMetrics(registry prometheus.Registerer, secondsBehind func() float64) *metrics {
	with := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge := func(name, help string) prometheus.Gauge {
		return with.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "plimsoll_deliver_behind_seconds", Help: "How long ago the billing database last had nothing more to deliver."}, secondsBehind)
	return &metrics{
		rows:     counter("plimsoll_deliver_rows_total", "Rows that the receiver has taken."),
		markers:  counter("plimsoll_deliver_windows_total", "Markers of closed windows that the receiver has taken."),
		failures: counter("plimsoll_deliver_failures_total", "Attempts that failed, and were followed by a pause."),
		through:  gauge("plimsoll_deliver_through_timestamp_seconds", "The end of the last window that was delivered."),
		refused:  gauge("plimsoll_deliver_refused_rows", "Rows that the receiver has refused, and that are kept."),
		halted:   gauge("plimsoll_deliver_halted", "1 if delivery has stopped until a person acts, as on cursor_diverged."),
		findings: with.NewGaugeVec(prometheus.GaugeOpts{Name: "plimsoll_deliver_findings", Help: "Problems other than refused rows that a person should look at."}, []string{"kind"}),
		kinds:    map[string]int{},
	}
}

func (m *metrics) record(ctx context.Context, outcome deliver.Outcome, store *state.Store) error {
	m.rows.Add(float64(outcome.Rows))
	m.markers.Add(float64(outcome.Markers))
	m.through.Set(float64(outcome.Through) / 1e6)
	refused, err := store.CountRefused(ctx)
	if err != nil {
		return err
	}
	m.refused.Set(float64(refused))
	counts, err := store.CountFindings(ctx)
	if err != nil {
		return err
	}
	for kind := range m.kinds {
		m.kinds[kind] = 0
	}
	for _, found := range counts {
		m.kinds[found.Kind] = found.Count
	}
	for kind, count := range m.kinds {
		m.findings.WithLabelValues(kind).Set(float64(count))
	}
	return nil
}

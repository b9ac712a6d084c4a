package archive

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	takenAt                      atomic.Pointer[time.Time] // of the archive's last checkpoint; until that is known, the start
	checkpoints, windows, events prometheus.Counter
	failures                     *prometheus.CounterVec
}

func newMetrics(registry prometheus.Registerer) *metrics {
	with := promauto.With(registry)
	m := &metrics{
		checkpoints: with.NewCounter(prometheus.CounterOpts{Name: "plimsoll_archive_checkpoints_total", Help: "Checkpoints that this archiver has written."}),
		windows:     with.NewCounter(prometheus.CounterOpts{Name: "plimsoll_archive_windows_total", Help: "Windows that this archiver has written."}),
		events:      with.NewCounter(prometheus.CounterOpts{Name: "plimsoll_archive_events_total", Help: "Events in those windows."}),
		failures: with.NewCounterVec(prometheus.CounterOpts{
			Name: "plimsoll_archive_failures_total", Help: "Tries at checkpoints or at windows that failed, and were made again.",
		}, []string{"task"}),
	}
	m.takenAt.Store(new(time.Now()))
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "plimsoll_archive_checkpoint_age_seconds", Help: "The age of the archive's last checkpoint or, until one is known, of the archiver.",
	}, func() float64 { return time.Since(*m.takenAt.Load()).Seconds() })
	return m
}

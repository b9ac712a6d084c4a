package store

import (
	"log/slog"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/intake"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// clockMetrics shows and logs what is wrong with the cell's time.
type clockMetrics struct {
	log             *slog.Logger
	ahead, disputed prometheus.Gauge
	troubles        []cell.Trouble // at the last look
}

func newClockMetrics(s *server, add promauto.Factory) *clockMetrics {
	add.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "plimsoll_store_clock_offset_seconds", Help: "How far this replica's wall clock is ahead of the cell clock.",
	}, func() float64 { return s.Clock.Now().Wall.Sub(s.replica.CellClock()).Seconds() })
	return &clockMetrics{
		log: s.Log,
		ahead: add.NewGauge(prometheus.GaugeOpts{
			Name: "plimsoll_store_watermark_ahead_seconds", Help: "How far this leader finds the watermark ahead of the clocks.",
		}),
		disputed: add.NewGauge(prometheus.GaugeOpts{
			Name: "plimsoll_store_clock_disputed", Help: "1 if this leader cannot tell which of the replicas' clocks are right.",
		}),
	}
}

func (m *clockMetrics) set(load intake.Load) {
	m.ahead.Set(load.Ahead.Seconds())
	m.disputed.Set(oneIf(hasCause(load.Troubles, cell.CauseCellClock)))
	for _, t := range load.Troubles {
		if !hasCause(m.troubles, t.Cause) {
			m.log.Warn(t.Detail, "cause", t.Cause, "remedy", t.Remedy)
		}
	}
	m.troubles = load.Troubles
}

func hasCause(troubles []cell.Trouble, cause cell.Cause) bool {
	return slices.ContainsFunc(troubles, func(t cell.Trouble) bool { return t.Cause == cause })
}

func (s *server) acceptClocks(_ http.ResponseWriter, r *http.Request) (any, error) {
	_, err := onLoop(r.Context(), s, func(clock.Now) (struct{}, error) { return struct{}{}, s.core.AcceptClocks() })
	if err == nil {
		s.Log.Warn("the replicas' wall clocks are taken to be right", "by", link.PeerOf(r).Name)
	}
	return nil, err
}

package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// addReplicaMetrics adds the metrics that describe the cell's other replicas.
func addReplicaMetrics(s *server, registry *prometheus.Registry) {
	reading := func(name, help string, read func() float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	reading("plimsoll_store_spares", "The cell's spare replicas.", func() float64 { return float64(len(s.replica.Status().Spares)) })
	reading("plimsoll_store_spares_voting", "The spares that vote in place of a dead replica.", func() (voting float64) {
		for _, spare := range s.replica.Status().Spares {
			voting += oneIf(spare.StandsInFor != "")
		}
		return voting
	})
}

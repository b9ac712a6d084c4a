package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// addReplicaMetrics adds the metrics that describe the cell's spares, the links to other replicas, and the forecast of disk space.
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
	reading("plimsoll_store_lossy_links", "This replica's links to other replicas that are losing packets.", func() float64 { return float64(len(s.replica.Status().LossyLinks)) })
	reading("plimsoll_store_lacks_bbr", "1 if the kernel refuses BBR on the connections to other replicas.", func() float64 { return oneIf(s.replica.Status().LacksBBR) })
	reading("plimsoll_store_shortfall_bytes", "How much more disk this replica needs for --retain of the last day's traffic.", func() float64 {
		if shortfall := s.replica.Status().Shortfall; shortfall != nil {
			return float64(shortfall.Bytes)
		}
		return 0
	})
	counter := func(name, help string, read func() float64) {
		promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, read)
	}
	counter("plimsoll_store_peer_packets_total", "TCP packets sent to other replicas.", func() float64 {
		sent, _ := s.replica.Packets()
		return float64(sent)
	})
	counter("plimsoll_store_peer_retransmissions_total", "TCP packets sent again to other replicas.", func() float64 {
		_, resent := s.replica.Packets()
		return float64(resent)
	})
}

package store

import (
	"github.com/prometheus/client_golang/prometheus"
)

var (
	readerBehind = prometheus.NewDesc("plimsoll_store_reader_behind_seconds",
		"How far the watermark is past the end of the window that a registered reader is in.", []string{"reader"}, nil)
	readerPins = prometheus.NewDesc("plimsoll_store_reader_pins_retention",
		"1 if entries are kept only because this reader is behind.", []string{"reader"}, nil)
	readerClosed = prometheus.NewDesc("plimsoll_store_reader_closed_through_timestamp_seconds",
		"The end of the last window that a registered reader has closed, or 0. Under the cutoff it can be past the watermark.", []string{"reader"}, nil)
	roomBytes = prometheus.NewDesc("plimsoll_store_room_bytes",
		"On the leader, what the cell can take before it is into its reserve.", nil, nil)
)

// retentionCollector exports the series that come and go: one that is deleted must not linger, and
// one that stays must be in every scrape.
type retentionCollector struct{ *server }

func (retentionCollector) Describe(out chan<- *prometheus.Desc) {
	out <- readerBehind
	out <- readerPins
	out <- readerClosed
	out <- roomBytes
}

func (c retentionCollector) Collect(out chan<- prometheus.Metric) {
	load := c.load.Load()
	if load == nil {
		return
	}
	for _, r := range load.Readers {
		out <- prometheus.MustNewConstMetric(readerBehind, prometheus.GaugeValue, r.BehindSeconds, r.Name)
		out <- prometheus.MustNewConstMetric(readerPins, prometheus.GaugeValue, oneIf(r.PinsRetention), r.Name)
		out <- prometheus.MustNewConstMetric(readerClosed, prometheus.GaugeValue, float64(r.ClosedThrough)/1e6, r.Name)
	}
	if load.Room != "" {
		out <- prometheus.MustNewConstMetric(roomBytes, prometheus.GaugeValue, float64(load.RoomBytes))
	}
}

package monitor

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
)

// findings adds up what the committed windows say of their own bills.
type findings struct {
	adjustments, losses, drops int
	unresolved                 map[billing.Reason]int
	counts                     billing.Counts
	unresolvedAt, lossAt       event.Time // when a window last had one
}

// Committed takes a window, or some tenants' part of one, that is in the database.
func (m *Monitor) Committed(w *core.Window) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f, now := &m.findings, event.TimeOf(time.Now())
	f.adjustments += w.Adjustments.Len()
	if f.unresolved == nil {
		f.unresolved = map[billing.Reason]int{}
	}
	for reason, count := range w.UnresolvedByReason() {
		f.unresolved[reason] += count
		f.unresolvedAt = now
	}
	if w.Closed != nil { // the whole window brings the losses and the counts
		return
	}
	if len(w.Losses) > 0 {
		f.losses += len(w.Losses)
		f.lossAt = now
	}
	f.drops += len(w.Drops)
	// A counter must not fall.
	f.counts.Lapsed += max(w.Lapsed, 0)
	f.counts.Ignored += max(w.Ignored, 0)
	f.counts.Unsized += max(w.Unsized, 0)
}

// Recalled takes when the database last left something unresolved, and when it last closed a window with a loss.
func (m *Monitor) Recalled(unresolvedAt, lossAt event.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.findings.unresolvedAt = max(m.findings.unresolvedAt, unresolvedAt)
	m.findings.lossAt = max(m.findings.lossAt, lossAt)
}

var unresolvedByReason = prometheus.NewDesc(metricPrefix+"unresolved_by_reason_total",
	"Unresolved entries, by the reason that `bills --unresolved` gives.", []string{"reason"}, nil)

func (f *findings) collect(out metrics) {
	unresolved := 0
	for reason, count := range f.unresolved {
		unresolved += count
		out <- prometheus.MustNewConstMetric(unresolvedByReason, prometheus.CounterValue, float64(count), string(reason))
	}
	out.counter("unresolved_total", "Adjustments that could not be worked out.", float64(unresolved))
	out.counter("adjustments_total", "Adjustments made for earlier windows.", float64(f.adjustments))
	out.counter("losses_total", "Declared losses, once for each closed window that they touch.", float64(f.losses))
	out.counter("drops_total", "Drops of silent hosts, once for each closed window that they touch.", float64(f.drops))
	out.counter("lapsed_total", "Leases that ran out with no renew or stop.", float64(f.counts.Lapsed))
	out.counter("ignored_total", "Renews that began no stay, because they followed a stop or only carried meters.", float64(f.counts.Ignored))
	out.counter("unsized_total", "Stays that were charged for time with no vcpu_milli, once for each window.", float64(f.counts.Unsized))
	out.gauge("unresolved_timestamp_seconds", "When a window last closed with an unresolved adjustment, also before this start, or 0.", float64(f.unresolvedAt)/1e6)
	out.gauge("loss_timestamp_seconds", "When a window last closed with a declared loss, also shortly before this start, or 0.", float64(f.lossAt)/1e6)
}

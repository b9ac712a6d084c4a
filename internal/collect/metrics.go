package collect

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	skipped, refused, undatedEnds, unreadEnds prometheus.Counter
}

func newMetrics(c *Collector) *metrics {
	factory := promauto.With(c.Metrics)
	gauge := func(name, help string, amount func(*Sandbox) int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() (sum float64) {
			c.Update(func(b *Book) {
				for _, s := range b.Sandboxes {
					sum += float64(amount(s))
				}
			})
			return sum
		})
	}
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gauge("plimsoll_collect_running", "Sandboxes that run.", func(s *Sandbox) int { return oneIf(s.Running) })
	gauge("plimsoll_collect_unbilled", "Pods or cgroups that cannot be billed, as for want of a tenant. The log names them.", func(s *Sandbox) int { return oneIf(s.skipped) })
	gauge("plimsoll_collect_queued", "Changes that the agent has yet to save.", func(s *Sandbox) int { return len(s.History) - s.Confirmed })
	return &metrics{
		skipped:     counter("plimsoll_collect_unbilled_total", "Pods or cgroups that were found unbillable."),
		refused:     counter("plimsoll_collect_refused_total", "Changes that the agent refused, or that a lost or later state may have billed."),
		undatedEnds: counter("plimsoll_collect_undated_ends_total", "Runs that ended unseen, and were charged up to their last renew."),
		unreadEnds:  counter("plimsoll_collect_unread_ends_total", "Cgroups that went before their last CPU time could be read."),
	}
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

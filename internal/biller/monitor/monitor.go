// Package monitor turns what a running biller reports into metrics and a verdict on its health.
package monitor

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
)

const (
	metricPrefix = "plimsoll_biller_"
	// A biller whose watermark has stood this long, or that has left a sealed window open, is not ready.
	readyWithin = time.Minute
)

// Monitor is a prometheus.Collector. Its methods may be called concurrently, and its zero value is ready to use.
type Monitor struct {
	mu                   sync.Mutex
	watermark            event.Time
	frontier, cutoff     event.Time
	risenAt              time.Time  // any of those
	proven               event.Time // Unset unless some window has closed at the cutoff
	passed               int
	closedThrough        event.Time
	window               time.Duration // zero while closedThrough is not known
	firstStart, firstEnd event.Time    // of the window that a new database closes first
	dueSince             time.Time     // when a sealed window began to wait; zero if none does
	closed               uint64
	findings             findings
	closeDelay           time.Duration
	early                billing.Progress
	unbilled             map[string]int // hosts, by dropped cell
}

// Watermark takes the lowest of the cells' watermarks, as far as the biller has read.
func (m *Monitor) Watermark(w event.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if w > m.watermark {
		m.watermark, m.risenAt = w, time.Now()
	}
	m.noteDue()
}

// Frontier takes the lowest of the cells' frontiers, from a biller that closes by tenant. Bills are being made while that rises.
func (m *Monitor) Frontier(f event.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if f > m.frontier && m.watermark != event.Unset {
		m.frontier, m.risenAt = f, time.Now()
	}
}

// Cutoff takes the time before which the cells have given all that is due. Windows close as that rises.
func (m *Monitor) Cutoff(c event.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if c > m.cutoff {
		m.cutoff, m.risenAt = c, time.Now()
	}
	m.noteDue()
}

// Proven takes the last closed window's complete_through, and how many hosts that window has passed.
func (m *Monitor) Proven(completeThrough event.Time, passed int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.proven, m.passed = completeThrough, passed
}

// Resumed takes what the database holds, each time that it is loaded.
func (m *Monitor) Resumed(closedThrough event.Time, window time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if closedThrough == event.Unset || closedThrough == m.closedThrough {
		return
	}
	m.closedThrough, m.window, m.dueSince = closedThrough, window, time.Time{}
	m.noteDue()
}

// FirstWindow takes the window that a new database is to close first.
func (m *Monitor) FirstWindow(start, end event.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.firstStart, m.firstEnd = start, end
	m.noteDue()
}

// Closed takes a window whose bill has been committed.
func (m *Monitor) Closed(start, end event.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closedThrough, m.window, m.dueSince = end, end.Sub(start), time.Time{}
	m.closed++
	m.closeDelay = max(event.TimeOf(time.Now()).Sub(end), 0)
	m.noteDue()
}

// ClosedEarly takes how far each tenant is closed, after a commit of some tenants' rows.
func (m *Monitor) ClosedEarly(p billing.Progress) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.early = p
}

// Unbilled takes how many hosts use a cell that was dropped.
func (m *Monitor) Unbilled(cell string, hosts int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.unbilled == nil {
		m.unbilled = map[string]int{}
	}
	m.unbilled[cell] = hosts
}

// next returns the window that is to close next, if that is known.
func (m *Monitor) next() (start, end event.Time) {
	if m.window == 0 {
		return m.firstStart, m.firstEnd
	}
	return m.closedThrough, m.closedThrough.Add(m.window)
}

func (m *Monitor) noteDue() {
	if _, end := m.next(); end != event.Unset && m.dueSince.IsZero() && max(m.watermark, m.cutoff) >= end {
		m.dueSince = time.Now()
	}
}

func (m *Monitor) waiting() time.Duration {
	if m.dueSince.IsZero() {
		return 0
	}
	return time.Since(m.dueSince)
}

// Waiting returns how long the biller has had a sealed window and closed none, or 0 if no window is due.
func (m *Monitor) Waiting() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.waiting()
}

// HasRead reports whether every cell has answered at some time.
func (m *Monitor) HasRead() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.risenAt.IsZero()
}

// Ready returns nil if bills are being made, or else why not.
func (m *Monitor) Ready() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case m.risenAt.IsZero():
		return errors.New("the biller has yet to open its database and read from every cell")
	case m.waiting() > readyWithin:
		start, _ := m.next()
		return fmt.Errorf("the window at %v has been sealed for %v, and is not closed: see the biller's log", start, m.waiting().Round(time.Second))
	case time.Since(m.risenAt) > readyWithin:
		return fmt.Errorf("the biller has read no further than %v for %v: see its log, and `plimsoll status` on each cell", max(m.watermark, m.cutoff), time.Since(m.risenAt).Round(time.Second))
	}
	return nil
}

// Reading returns the lowest of the cells' watermarks as far as the biller has read, which is Unset at
// first, and how long it has had a sealed window and closed none.
func (m *Monitor) Reading() (watermark event.Time, waiting time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.watermark, m.waiting()
}

// metrics takes the series of one scrape.
type metrics chan<- prometheus.Metric

func (out metrics) gauge(name, help string, v float64) {
	out.emit(prometheus.GaugeValue, name, help, v)
}
func (out metrics) counter(name, help string, v float64) {
	out.emit(prometheus.CounterValue, name, help, v)
}

func (out metrics) emit(kind prometheus.ValueType, name, help string, v float64) {
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), kind, v)
}

// Describe declares nothing, since a series is left out until its value is known.
func (*Monitor) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *Monitor) Collect(out chan<- prometheus.Metric) {
	gauge := metrics(out).gauge
	ready := 0.0
	if m.Ready() == nil {
		ready = 1
	}
	gauge("ready", "1 while bills are being made.", ready)

	m.mu.Lock()
	defer m.mu.Unlock()
	metrics(out).counter("closed_windows_total", "Windows closed.", float64(m.closed))
	m.findings.collect(out)
	gauge("waiting_seconds", "How long a window has been sealed in every cell with none being closed.", m.waiting().Seconds())
	unbilled := 0
	for _, hosts := range m.unbilled {
		unbilled += hosts
	}
	gauge("unbilled_hosts", "Hosts in the cells that were dropped and are still named.", float64(unbilled))
	if !m.risenAt.IsZero() {
		gauge("watermark_timestamp_seconds", "The lowest of the cells' watermarks, as far as the biller has read.", float64(m.watermark)/1e6)
	}
	if m.window > 0 {
		gauge("closed_through_timestamp_seconds", "The end of the last closed window.", float64(m.closedThrough)/1e6)
		gauge("complete_through_timestamp_seconds", "How far the bills are proven complete.", float64(cmp.Or(m.proven, m.closedThrough))/1e6)
		gauge("passed_hosts", "Hosts that the last window was closed without.", float64(m.passed))
	}
	if closed := m.early.Max(billing.Progress{Through: m.closedThrough}); closed.Through != event.Unset {
		gauge("frontier_timestamp_seconds", "The end of the last window that is closed for the tenants that no host holds.", float64(closed.Through)/1e6)
		gauge("held_tenants", "Tenants whose windows are not closed that far.", float64(len(closed.Held)))
	}
	if m.closed > 0 {
		gauge("close_delay_seconds", "From the end of the last closed window to its commit.", m.closeDelay.Seconds())
	}
}

package monitor

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestABillerIsReadyOnlyWhileItReadsAndCloses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Monitor
		start := event.TimeOf(time.Now())
		read := func(d time.Duration) {
			for range d / time.Second {
				time.Sleep(time.Second)
				m.Watermark(event.TimeOf(time.Now()))
			}
		}
		expect := func(words string) {
			t.Helper()
			if got := fmt.Sprint(m.Ready()); !strings.Contains(got, words) {
				t.Errorf("got %q, want %q", got, words)
			}
		}
		expect("has yet to")
		m.Resumed(start, time.Hour)
		read(time.Hour + 30*time.Second)
		expect("<nil>")
		read(time.Minute)
		m.Resumed(start, time.Hour) // as after each failure of the database
		expect("has been sealed for 1m30s")
		m.Closed(start, start.Add(time.Hour))
		expect("<nil>")
		time.Sleep(2 * time.Minute)
		expect("has read no further")
	})
}

func TestWhatWasLeftUnresolvedShowsAtTheFirstScrape(t *testing.T) {
	var closed, restarted Monitor
	shows := func(m *Monitor) bool {
		registry := prometheus.NewRegistry()
		registry.MustRegister(m)
		for _, family := range testkit.Must(registry.Gather()) {
			if strings.HasSuffix(family.GetName(), "unresolved_timestamp_seconds") {
				return family.GetMetric()[0].GetGauge().GetValue() != 0
			}
		}
		t.Fatal("there is no such metric")
		return false
	}
	closed.Recalled(event.Unset, event.Unset)
	if closed.Committed(new(core.Window)); shows(&closed) {
		t.Error("nothing is unresolved yet")
	}
	closed.Committed(&core.Window{Bill: billing.Bill{Unresolved: []billing.Unresolved{{Reason: billing.NotRetained}}}})
	restarted.Recalled(event.TimeOf(time.Now()), event.Unset)
	if !shows(&closed) || !shows(&restarted) {
		t.Errorf("after a close: %v; after a restart: %v", shows(&closed), shows(&restarted))
	}
}

func TestEachFindingOfAWindowHasAMetric(t *testing.T) {
	var m Monitor
	bill := billing.Bill{Unresolved: []billing.Unresolved{{Reason: "unwatched"}, {Reason: "unwatched"}, {Reason: billing.Resealed}}}
	m.Committed(&core.Window{Closed: new(billing.Progress), Bill: bill})
	bill.Counts = billing.Counts{Lapsed: 3, Ignored: 5, Unsized: 7}
	m.Committed(&core.Window{Losses: make([]core.Loss, 2), Bill: bill})
	registry := prometheus.NewRegistry()
	registry.MustRegister(&m)
	got := map[string]float64{}
	for _, family := range testkit.Must(registry.Gather()) {
		for _, series := range family.GetMetric() {
			name := strings.TrimPrefix(family.GetName(), metricPrefix)
			for _, label := range series.GetLabel() {
				name += " " + label.GetValue()
			}
			got[name] = series.GetCounter().GetValue()
		}
	}
	for name, want := range map[string]float64{
		"losses_total": 2, "lapsed_total": 3, "ignored_total": 5, "unsized_total": 7, "unresolved_total": 6,
		"unresolved_by_reason_total unwatched": 4, "unresolved_by_reason_total resealed": 2,
	} {
		if got[name] != want {
			t.Errorf("%s is %v, want %v", name, got[name], want)
		}
	}
}

func TestBug3012ABillerThatClosesByTenantIsReadyWhileTheFrontierRises(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Monitor
		m.Watermark(event.TimeOf(time.Now()))
		for range 100 {
			time.Sleep(time.Second)
			m.Frontier(event.TimeOf(time.Now()))
		}
		testkit.Check(t, m.Ready())
		stuck := event.TimeOf(time.Now())
		time.Sleep(2 * readyWithin)
		if m.Frontier(stuck); m.Ready() == nil {
			t.Error("it is ready with a frontier that stands")
		}
	})
}

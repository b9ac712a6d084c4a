package monitor

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/event"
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
	closed.Unresolved(event.Unset)
	if closed.Adjusted(1, 0); shows(&closed) {
		t.Error("nothing is unresolved yet")
	}
	closed.Adjusted(0, 1)
	restarted.Unresolved(event.TimeOf(time.Now()))
	if !shows(&closed) || !shows(&restarted) {
		t.Errorf("after a close: %v; after a restart: %v", shows(&closed), shows(&restarted))
	}
}

package hostmetrics_test

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/host/hostmetrics"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/celltest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAnEmbeddedJournalHasTheAgentsMetrics(t *testing.T) {
	testkit.Slow(t)
	cell := celltest.Start(celltest.Options{})
	defer cell.Close()
	journal := testkit.Must(host.Open(host.Options{Host: "h", Dir: t.TempDir(), WitnessDir: t.TempDir(), Cell: celltest.Name, Replicas: cell.Addrs}))
	defer journal.Close()
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(hostmetrics.Collector(journal.Status))
	testkit.Check(t, journal.WaitEnrolled(testkit.Context(t)))
	testkit.Must(journal.Append(t.Context(), []event.Event{{Type: event.Claim, Tenant: "t", Sandbox: "s"}}))
	got := map[string]float64{}
	for _, family := range testkit.Must(registry.Gather()) {
		got[family.GetName()] = family.GetMetric()[0].GetCounter().GetValue() + family.GetMetric()[0].GetGauge().GetValue()
	}
	if got["plimsoll_agent_saved_events_total"] != 1 || got["plimsoll_agent_accepting"] != 1 {
		t.Fatal(got)
	}
}

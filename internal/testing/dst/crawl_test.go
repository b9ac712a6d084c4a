package dst

import "testing"

// A paused replica with no witness is signalled to stop. If it restarted after the crawl had killed the leader,
// the cell would rightly wait for an operator.
func TestACrawlWaitsForAStopThatOutlastsTheCalm(t *testing.T) {
	result := RunWithHealthyDisposableHosts(511016, nil)
	if result.Failure != nil {
		t.Fatal(result.Failure)
	}
	if result.Reached["stop that outlasts a calm"] == 0 {
		t.Fatal("the seed no longer has such a stop")
	}
}

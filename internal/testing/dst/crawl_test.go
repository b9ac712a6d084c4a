package dst

import "testing"

// A paused replica with no witness is signalled to stop. If it restarted after the crawl had killed the leader,
// the cell would rightly wait for an operator.
func TestACrawlWaitsForAStopThatOutlastsTheCalm(t *testing.T) {
	if failure := RunWithHealthyDisposableHosts(511016, nil).Failure; failure != nil {
		t.Fatal(failure)
	}
}

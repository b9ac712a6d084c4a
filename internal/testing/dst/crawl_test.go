package dst

import (
	"slices"
	"testing"
	"time"
)

// A paused replica with no witness is signalled to stop. If it restarted after the crawl had killed the leader,
// the cell would rightly wait for an operator.
func TestACrawlWaitsForAStopThatOutlastsTheCalm(t *testing.T) {
	if result := RunWithHealthyDisposableHosts(511016, nil); result.Failure != nil { // the seed that first had such a stop
		t.Error(result.Failure)
	}
	if result := RunWithHealthyHosts(1455, nil); result.Failure != nil { // here the replica is already down
		t.Error(result.Failure)
	}
	for seed := range uint64(8) {
		w := newWorld(seed, nil)
		w.disposing = &disposing{fenceAfter: 5 * time.Second, healthy: true}
		w.withHealthyHosts()
		w.plan.replicas, w.plan.witness = 3, false
		func() {
			defer func() {
				if failure := recover(); failure != nil {
					t.Errorf("seed %d: %v", seed, failure)
				}
			}()
			w.found()
			w.calm()
			follower := w.replicas[slices.IndexFunc(w.replicas, func(r *replica) bool { return !r.leads() })]
			follower.pausedUntil = w.now + 1200*ms
			follower.stop()
			follower.pausedUntil = 0 // as a calm does
			w.crawl()
			w.calm()
		}()
		if w.reached["stop that outlasts a calm"] == 0 {
			t.Errorf("seed %d has no such stop", seed)
		}
	}
}

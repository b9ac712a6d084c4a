package host

import (
	"testing"
	"time"
)

func TestATrackerBillsWhatRanThroughARecorderThatHasOnlyAppendAndRunning(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		for _, plot := range []func(*world){(*world).outlivedJournals, (*world).slowBootHearsLate} {
			runWorld(t, seed, func(w *world) {
				w.plain = true
				w.startWith(3 * time.Second)
				plot(w)
			})
		}
	}
}

package host

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestATrackerBillsWhatRanThroughARecorderThatHasOnlyAppendAndRunning(t *testing.T) {
	t.Parallel()
	for seed := range testkit.Seeds(uint64(20)) {
		for _, plot := range []func(*world){(*world).outlivedJournals, (*world).slowBootHearsLate} {
			runWorld(t, seed, func(w *world) {
				w.plain = true
				w.startWith(3 * time.Second)
				plot(w)
			})
		}
	}
}

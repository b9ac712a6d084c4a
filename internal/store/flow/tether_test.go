package flow

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// tethered lands backlog at 50 million events a second whenever the tether allows. Its biller reads at a rate, and its reports
// take 150 ms. It returns the events that landed in 20 s, and the longest that an entry waited for the biller.
func tethered(perSecond int, reportsUntil time.Duration) (landed int, longestWait time.Duration) {
	const step, entryEvents, delay = time.Millisecond, 50_000, 150
	var t Tether
	var landedAt []time.Duration
	var progress []uint64 // after each step
	worked := 0
	for now := (clock.Now{Boot: step}); now.Boot <= 20*time.Second; now.Boot += step {
		progress = append(progress, uint64(worked/entryEvents))
		if now.Boot%(100*step) == step && now.Boot < reportsUntil {
			t.Read("tally", progress[max(len(progress)-delay, 0)], now)
		}
		if !t.Taut(now) {
			t.Proposed(uint64(len(landedAt)), entryEvents, now)
			landed, landedAt = landed+entryEvents, append(landedAt, now.Boot)
		}
		if worked = min(worked+perSecond/1000, landed); worked < landed {
			longestWait = max(longestWait, now.Boot-landedAt[worked/entryEvents])
		}
	}
	return landed, longestWait
}

func TestATetheredBacklogKeepsABillerBusyAndNeverFarBehind(t *testing.T) {
	for _, perSecond := range []int{2e6, 16e6, 45e6} {
		landed, wait := tethered(perSecond, time.Hour)
		t.Logf("a biller of %d a second: %d landed a second, and the longest wait was %v", perSecond, landed/20, wait)
		if landed < perSecond*17 || wait > time.Second {
			t.Errorf("that is too slow")
		}
	}
}

func TestABillerThatIsStuckOrGoneDoesNotStopABacklog(t *testing.T) {
	if landed, _ := tethered(0, time.Hour); landed < leastUnread+30*50_000 {
		t.Errorf("behind a stuck biller, %d events landed", landed)
	}
	if landed, _ := tethered(0, time.Second); landed < 15*50e6 {
		t.Errorf("after the biller had gone, %d events landed", landed)
	}
}

// The trickle is each cell's own, so a biller of many cells gets it many times.
func TestBug4362ABacklogWaitsForABillerThatHasLittleTimeToSpare(t *testing.T) {
	const spare = 20_000 // events a second
	var wrong error
	if landed, _ := tethered(spare, time.Hour); landed > leastUnread+2*20*spare {
		wrong = fmt.Errorf("%d events landed in 20 s, of which the biller could read %d", landed, 20*spare)
	}
	testkit.KnownBug(t, 4362, wrong)
}

package flow

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// tethered lands backlog at 50 million events a second whenever the tether allows, from 25 hosts that each make 500 a second. Its biller
// reads at a rate, has room for 0.6 s of that, and its reports take 150 ms. It returns the events that landed in 20 s, and the longest
// that an entry waited for the biller.
func tethered(perSecond int, reportsUntil time.Duration) (landed int, longestWait time.Duration) {
	const step, entryEvents, delay, hosts = time.Millisecond, 50_000, 150, 25
	t := NewTether(clock.Now{})
	var landedAt []time.Duration
	var progress []uint64 // after each step
	worked := 0
	for now := (clock.Now{Boot: step}); now.Boot <= 20*time.Second; now.Boot += step {
		progress = append(progress, uint64(worked/entryEvents))
		if now.Boot%(100*step) == step && now.Boot < reportsUntil {
			t.Read("tally", progress[max(len(progress)-delay, 0)], perSecond*6/10, now)
		}
		if t.Wait(hosts, now); !t.Taut(now) {
			t.Land(new(Turn), Remainder{Events: 100 * entryEvents, Span: 100 * turnSpan}, entryEvents, uint64(len(landedAt)), now)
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
	const made = 20 * 25 * 500
	if landed, _ := tethered(0, time.Hour); landed <= made || landed > made*leastGain {
		t.Errorf("behind a stuck biller, %d events landed while the hosts made %d", landed, made)
	}
	if landed, _ := tethered(0, time.Second); landed < 15*50e6 {
		t.Errorf("after the biller had gone, %d events landed", landed)
	}
}

// Whatever a cell lands of its own accord, a biller of many cells gets many times.
func TestBug4362ABacklogWaitsForABillerThatHasLittleTimeToSpare(t *testing.T) {
	const spare = 20_000 // events a second
	if landed, _ := tethered(spare, time.Hour); landed > 2*20*spare {
		t.Errorf("%d events landed in 20 s, of which the biller could read %d", landed, 20*spare)
	}
}

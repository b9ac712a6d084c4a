package intake

import (
	"testing"
	"time"
)

// pipe runs a throttle for three seconds against a path that carries bytesPerMS, adds delay, and
// acknowledges only every syncEvery. It returns what it saw in the last two.
func pipe(bytesPerMS int, delay, syncEvery time.Duration) (use float64, worst time.Duration, burst int) {
	type sent struct{ at, done time.Duration }
	var w throttle
	var flights []sent
	var free time.Duration
	landed := 0
	for now := time.Duration(0); now < 3*time.Second; now += time.Millisecond {
		for ; now%syncEvery == 0 && len(flights) > 0 && flights[0].done <= now; flights = flights[1:] {
			if w.committed(entryBacklogBytes, now-flights[0].at); now >= time.Second {
				landed, worst = landed+entryBacklogBytes, max(worst, now-flights[0].at)
			}
		}
		for n := 1; w.open(now); n++ {
			w.sent(entryBacklogBytes, now)
			free = max(free, now) + time.Millisecond*entryBacklogBytes/time.Duration(bytesPerMS)
			if flights = append(flights, sent{now, free + delay}); now >= time.Second {
				burst = max(burst, n)
			}
		}
	}
	return float64(landed) / float64(2000*bytesPerMS), worst, burst
}

func TestTheThrottleFillsAPathAndQueuesLittleOnIt(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond} {
		const syncEvery = 4 * time.Millisecond
		use, worst, burst := pipe(500<<10, delay, syncEvery)
		if use < 0.95 || worst > delay+2*syncEvery+2*backlogQueueing || burst > 4 {
			t.Errorf("with a delay of %v: %.0f%% of the path used, commits of up to %v, %d entries at once", delay, 100*use, worst, burst)
		}
	}
}

package flow

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// entryBacklogBytes is the backlog that a leader puts in one entry.
const entryBacklogBytes = 512 << 10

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
			if w.committed(entryBacklogBytes, now-flights[0].at, now); now >= time.Second {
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

// slowDisk returns the bytes a second that land when each entry waits for the sync after the one under way.
func slowDisk(w *throttle, from, syncTakes time.Duration) (rate float64) {
	const length, counted = 20 * time.Second, 10 * time.Second
	var syncing, waiting []time.Duration
	for now := from; now < from+length; now += time.Millisecond {
		if now%syncTakes == 0 {
			for _, at := range syncing {
				w.committed(entryBacklogBytes, now-at, now)
			}
			if now >= from+length-counted {
				rate += float64(len(syncing)*entryBacklogBytes) / counted.Seconds()
			}
			syncing, waiting = waiting, nil
		}
		for w.open(now) {
			w.sent(entryBacklogBytes, now)
			waiting = append(waiting, now)
		}
	}
	w.inFlight = 0
	return rate
}

func TestTheThrottleOpensForDisksThatAreOrBecomeSlow(t *testing.T) {
	const syncTakes = 100 * time.Millisecond
	most := mostInFlight / (2 * syncTakes).Seconds()
	var fresh, used throttle
	slowDisk(&used, 0, 2*time.Millisecond)
	for name, w := range map[string]*throttle{"from the start": &fresh, "later": &used} {
		if rate := slowDisk(w, time.Minute, syncTakes); rate < 0.85*most {
			t.Errorf("slow %s: %.0f MB/s of %.0f", name, rate/1e6, most/1e6)
		}
	}
}

func TestMoreIsInFlightWhileTheFollowersHaveCopies(t *testing.T) {
	now := clock.Now{Boot: time.Second}
	backlog, account := NewBacklog[string](Options{}, now), NewAccount("h", new(ledger.Producer))
	account.Report(1 << 30)
	backlog.Enlist(&account)
	alone := backlog.throttle.size()
	backlog.fan = fan{state: copying, trialAt: now.Boot}
	backlog.Tick(true, 0, now)
	if got := backlog.throttle.size(); got != alone+copiedInFlight {
		t.Errorf("%d bytes with copies, and %d without", got, alone)
	}
	account.Close()
	for range 4 {
		now.Boot += tickEvery
		backlog.Tick(true, 0, now)
		backlog.Grant(func(string) bool { return false }, func(string) {}, now)
	}
	if got := backlog.throttle.size(); got != alone {
		t.Errorf("%d bytes after the backlog, and %d before", got, alone)
	}
}

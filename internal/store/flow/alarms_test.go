package flow

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestEachAlarmRingsOnceAndNeverLate(t *testing.T) {
	for seed := range uint64(20) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Duration(seed)*time.Hour
		wheel, alarms, due := NewAlarms[int](now), make([]Alarm, 30), map[int]time.Duration{}
		for range 3000 {
			i, by := random.IntN(len(alarms)), now+time.Duration(random.Int64N(int64(6*time.Second)))-time.Second
			wheel.Set(i, &alarms[i], by)
			if earlier, set := due[i]; !set || by < earlier {
				due[i] = by
			}
			now += tickEvery + time.Duration(random.Int64N(int64(tickEvery)))
			if random.IntN(200) == 0 { // the process was paused
				now += time.Minute
			}
			for _, rung := range wheel.Ring(now) {
				if at, set := due[rung]; !set || at > now+tickEvery {
					t.Fatalf("seed %d: at %v an alarm rang that was set (%t) for %v", seed, now, set, at)
				}
				delete(due, rung)
			}
			for _, at := range due {
				if at <= now {
					t.Fatalf("seed %d: at %v an alarm for %v has not rung", seed, now, at)
				}
			}
		}
	}
}

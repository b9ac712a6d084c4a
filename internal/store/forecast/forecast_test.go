package forecast

import (
	"math/rand/v2"
	"testing"
	"time"
)

const day, retainHours = 24, 35 * 24

// play runs 100 days of traffic with a daily peak, which is multiplied by growth on day 50. The disk fits 42 days of the earlier traffic.
// It returns the first hour with a warning, and the hour at which the disk is full. Zero means never.
func play(seed uint64, growth int64, periodHours int) (warned, full int) {
	const usual, capacity = 1000, 42 * day * 1000
	rng := rand.New(rand.NewPCG(seed, 0))
	written := []int64{0}
	for hour := 1; hour < 100*day; hour++ {
		bytes := usual*7/10 + rng.Int64N(usual/10)
		if hour%day >= day-2 {
			bytes += 3 * usual
		}
		if hour > 50*day {
			bytes *= growth
		}
		written = append(written, written[hour-1]+bytes)
		last := func(hours int) int64 { return written[hour] - written[max(hour-hours, 0)] }
		u := Usage{
			Retain: retainHours * time.Hour, LogBytes: last(retainHours), RoomBytes: capacity - last(retainHours),
			RecentBytes: last(periodHours), RecentSpan: time.Duration(min(hour, periodHours)) * time.Hour,
		}
		if warned == 0 && u.Shortfall() != nil {
			warned = hour
		}
		if u.RoomBytes < 0 {
			return warned, hour
		}
	}
	return warned, 0
}

func TestGrowthIsForecastDaysAheadAndADailyPeakIsNot(t *testing.T) {
	period := int(Period / time.Hour)
	for seed := range uint64(20) {
		if warned, full := play(seed, 1, period); warned != 0 || full != 0 {
			t.Errorf("seed %d: steady traffic is warned of at hour %d, and fills the disk at %d", seed, warned, full)
		}
		if warned, full := play(seed, 2, period); warned <= 50*day || full-warned < 5*day {
			t.Errorf("seed %d: doubled traffic is warned of at hour %d, and fills the disk at %d", seed, warned, full)
		}
		if warned, _ := play(seed, 1, 1); warned == 0 {
			t.Errorf("seed %d: a planted forecast by the last hour alone gives no false warning", seed)
		}
	}
}

func TestAShortfallSaysWhatFitsAndWhenTheDiskIsFull(t *testing.T) {
	s := Usage{Retain: 100 * time.Second, LogBytes: 200, RoomBytes: 400, RecentBytes: 100, RecentSpan: 10 * time.Second}.Shortfall()
	if s.Bytes != 400 || s.FitsSeconds != 60 || s.FullInSeconds != 40 {
		t.Errorf("the shortfall is %+v", s)
	}
}

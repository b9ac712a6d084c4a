package clock

import (
	"testing"
	"time"
)

func TestOnlyASuspensionCountsAsOne(t *testing.T) {
	awake := time.Hour
	s := suspensions{monotonic: func() time.Duration { return awake }, running: func() time.Duration { return awake - time.Minute }}
	slept := 10 * time.Second
	read := func(pause time.Duration) time.Duration {
		boot := awake + slept
		awake += pause
		return s.at(boot)
	}
	for _, step := range []struct {
		name               string
		sleep, pause, want time.Duration
	}{
		{"a pause during the first reading", 0, 4 * time.Second, 6 * time.Second},
		{"the next reading", 0, 0, 10 * time.Second},
		{"a later pause", 0, time.Minute, 10 * time.Second},
		{"after that pause", 0, 0, 10 * time.Second},
		{"a suspension", time.Minute, 0, 70 * time.Second},
	} {
		slept += step.sleep
		if got := read(step.pause); got != step.want {
			t.Errorf("%s: suspended for %v, want %v", step.name, got, step.want)
		}
	}
}

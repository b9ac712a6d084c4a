package clock

import (
	"testing"
	"time"
)

func TestOnlyASuspensionCountsAsOne(t *testing.T) {
	awake, slept := time.Hour, 10*time.Second
	var pauses []time.Duration // each follows one reading of the boot-time clock
	s := suspensions{monotonic: func() time.Duration { return awake }, running: func() time.Duration { return awake - time.Minute }}
	s.boot = func() time.Duration {
		read := awake + slept
		if len(pauses) > 0 {
			awake, pauses = awake+pauses[0], pauses[1:]
		}
		return read
	}
	for _, step := range []struct {
		name   string
		sleep  time.Duration
		pauses []time.Duration
	}{
		{"pauses during the first reading", 0, []time.Duration{time.Second, time.Second, 0, time.Second, time.Second}},
		{"the next reading", 0, nil},
		{"a later pause", 0, []time.Duration{time.Minute}},
		{"after that pause", 0, nil},
		{"a suspension", time.Minute, nil},
	} {
		slept, pauses = slept+step.sleep, step.pauses
		if got := s.at(s.boot()); got != slept {
			t.Errorf("%s: suspended for %v, want %v", step.name, got, slept)
		}
	}
}

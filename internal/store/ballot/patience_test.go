package ballot

import (
	"testing"
	"time"
)

func TestALeadersOwnCollectionsEarnItLittleGrace(t *testing.T) {
	const usual, delay = 400 * time.Millisecond, 250 * time.Millisecond
	for cpu, want := range map[time.Duration]time.Duration{delay: 2100 * time.Millisecond, 7 * delay: 100 * time.Millisecond} {
		if got := Grace(usual, Weigh(delay, cpu), 0); got != want {
			t.Errorf("after a delay in which the process used %v, the grace is %v, want %v", cpu, got, want)
		}
	}
}

package flow

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

func TestBug6032ABacklogThatStandsHasNoTimeLeft(t *testing.T) {
	b := NewBacklog[int](Options{}, clock.Now{})
	b.wanting = make([]*Account[int], 1)
	b.Committed(0, 1_000_000, 0, clock.Now{})
	for i, want := range []float64{10, 20, 40, 0, 0} {
		b.measureRate(clock.Now{Boot: time.Duration(i+1) * time.Second})
		if got := b.SecondsToLand(10_000_000); got != want {
			t.Errorf("%d s after the last landing, %v s are left, want %v", i, got, want)
		}
	}
}

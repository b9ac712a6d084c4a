package agent

import (
	"testing"
	"time"
)

func TestBug5842OnlyALiveHeapThatLastsRaisesTheLimit(t *testing.T) {
	var w lowWater
	for _, step := range []struct{ ms, live, want int64 }{
		{1000, 5, 0}, {2000, 5, 5}, {2900, 40, 5}, {3000, 40, 5}, {3900, 40, 5}, {4000, 40, 40}, {4100, 6, 6},
	} {
		if got := w.least(time.Duration(step.ms)*time.Millisecond, step.live); got != step.want {
			t.Errorf("at %d ms it gave %d, want %d", step.ms, got, step.want)
		}
	}
}

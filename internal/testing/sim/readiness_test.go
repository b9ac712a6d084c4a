package sim

import (
	"testing"
	"time"
)

func TestALateStartIsForecastFromThePaceSoFar(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		took       time.Duration
		share      float64
		left, want time.Duration
	}{{10 * s, 0.25, 20 * s, 10 * s}, {10 * s, 0.25, 40 * s, 0}, {s, 0.001, s, 0}, {10 * s, 0, s, 0}} {
		if got := lateBy(c.took, c.share, c.left); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

package biller

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/biller/core"
)

func TestACellIsToldOfAPositionOnlyOnceItsLateStepsArePaidFor(t *testing.T) {
	t.Parallel()
	var a allowance
	for i, c := range []struct {
		folded, paid, want int64 // -1 for no new position
	}{
		{0, 500, 0}, // which is not saved up
		{300, 100, -1},
		{400, 100, -1},
		{400, 100, 300},
		{450, 100, 400},
		{450, 100, 450},
		{600, 100, -1},
	} {
		got := int64(-1)
		if allowed := a.next([]core.Position{{LateSteps: c.folded / 2}, {LateSteps: c.folded / 2}}, float64(c.paid)); allowed != nil {
			got = 2 * allowed[0].LateSteps
		}
		if got != c.want {
			t.Errorf("step %d allows %d, want %d", i, got, c.want)
		}
	}
}

// A slice takes 10 µs for each late step, beside the live events' share of its second.
func TestABacklogFillsOnlyAShareOfTheBillersTime(t *testing.T) {
	t.Parallel()
	for _, live := range []float64{0, 0.3, 0.5} {
		var pace backlogPace
		var busy float64
		for range 100 {
			steps := pace.rate()
			busy = live + steps*10e-6
			pace.billed(int64(steps), time.Duration(busy*float64(time.Second)))
		}
		if busy < backlogShare-0.01 || busy > backlogShare+0.01 {
			t.Errorf("with %v for live events, the biller is busy for %v of its time", live, busy)
		}
	}
}

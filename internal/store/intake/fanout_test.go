package intake

import (
	"testing"
	"time"
)

func TestCopiesAreAskedForOnlyWhileTheyHelp(t *testing.T) {
	for name, c := range map[string]struct {
		queues      bool
		withCopies  int // bytes a step, against 100 without
		least, most float64
	}{
		"the leader's links are the limit": {true, 300, 0.99, 1},
		"the hosts' links are the limit":   {false, 33, 0, 0},
		"copies make it worse":             {true, 60, 0.01, 0.15},
	} {
		var f fan
		const steps = 4000
		on := 0.0
		for i := range steps {
			f.judge(true, c.queues, time.Duration(i+1)*tickEvery)
			if f.on {
				on++
				f.landed += c.withCopies
			} else {
				f.landed += 100
			}
		}
		if share := on / steps; share < c.least || share > c.most {
			t.Errorf("%s: copies were asked for %.0f%% of the time", name, 100*share)
		}
		f.judge(false, false, (steps+1)*tickEvery)
		if f.on {
			t.Errorf("%s: copies outlast the backlog", name)
		}
	}
}

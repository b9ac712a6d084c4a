package flow

import (
	"testing"
	"time"
)

func TestCopiesAreAskedForOnlyWhileTheyHelp(t *testing.T) {
	for name, c := range map[string]struct {
		queued      int
		withCopies  int // bytes a step, against 100 without
		least, most float64
	}{
		"the leader's links are the limit": {leastCopyCredit, 300, 0.99, 1},
		"the hosts' links are the limit":   {0, 33, 0, 0},
		"copies make it worse":             {leastCopyCredit, 60, 0.01, 0.15},
	} {
		var f fan
		const steps = 4000
		on := 0.0
		for i := range steps {
			f.judge(true, c.queued, time.Duration(i+1)*tickEvery)
			if f.state != direct {
				on++
				f.landed += c.withCopies
			} else {
				f.landed += 100
			}
		}
		if share := on / steps; share < c.least || share > c.most {
			t.Errorf("%s: copies were asked for %.0f%% of the time", name, 100*share)
		}
		f.judge(false, 0, (steps+1)*tickEvery)
		if f.state != direct {
			t.Errorf("%s: copies outlast the backlog", name)
		}
	}
}

func TestCopiesAreNotJudgedByWhatWasQueuedWithoutThem(t *testing.T) {
	var f fan
	for now := tickEvery; now < 3*copiesTrial; now += tickEvery {
		f.judge(true, 2*CreditBudget, now)
		f.landed += 100
		if now > 3*directTrial && f.state == direct {
			t.Fatalf("copies were given up after %v, before any had landed", now)
		}
	}
}

package biller

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/reader"
)

// returning is hosts that are an hour behind, and that land a batch in turn, one in each second.
type returning struct {
	backlogGain
	hosts, second int
	landed        map[int]time.Duration // of each one's journal
}

// land has each host land so many seconds of its journal for each that passes.
func (r *returning) land(seconds int, speed float64, holds bool) {
	for range seconds {
		host := r.second % r.hosts
		r.landed[host] += time.Duration(speed * float64(r.hosts) * float64(time.Second))
		r.folded([]billing.Batch{{
			Producer: event.Producer{Host: fmt.Sprint(host)}, FirstSeq: event.Seq(1 + r.second/r.hosts), Encoded: reader.Encoded{Events: 1},
			Delays: []fold.Delay{{Due: minute(60).Add(time.Duration(r.second) * time.Second), Through: minute(0).Add(r.landed[host])}},
		}})
		r.second++
		r.tick(time.Second, holds)
	}
}

func TestBug5103PacingEndsWhilePassedHostsGainNothingByIt(t *testing.T) {
	t.Parallel()
	for _, hosts := range []int{1, 25} { // of which each lands less than once in an interval
		r := &returning{hosts: hosts, landed: map[int]time.Duration{}}
		for _, c := range []struct {
			what          string
			speed         float64
			holds, unpace bool
		}{
			{"they catch up", 3, true, false},
			{"their own links are slow", 0.5, false, false},
			{"pacing keeps them behind", 0.9, true, true},
			{"they land at full speed", 20, true, true},
			{"they have caught up", 1, false, false},
		} {
			if r.land(50, c.speed, c.holds); r.unpaced.Load() != c.unpace {
				t.Errorf("%d hosts, when %s: whether pacing has ended is %v", hosts, c.what, !c.unpace)
			}
		}
	}
}

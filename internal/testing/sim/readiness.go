package sim

import (
	"context"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
)

// forecastAfter is how long a machine's hosts prepare before their pace is trusted.
const forecastAfter = 5 * time.Second

// warnIfLate says once, as soon as the pace so far shows it, that this machine's hosts will not be ready by the start.
func (r *run) warnIfLate(ctx context.Context) {
	for began := time.Now(); fault.Sleep(ctx, time.Second) == nil; {
		var hosts, done float64
		for _, p := range r.groups {
			hosts, done = hosts+float64(len(p.spec.Hosts)), done+float64(len(p.spec.Hosts))*p.preparedShare()
		}
		if done == hosts {
			return
		}
		if late := lateBy(time.Since(began), done/hosts, -r.elapsed()-r.settle()); late > 0 {
			r.narrate("WARNING: %.0f%% of the hosts' preparation is done, and at this pace the start must be %s later", 100*done/hosts, late.Round(time.Second))
			return
		}
	}
}

// lateBy takes the time that a share of the work took, and the time that is left. It is zero while there is too little to go by.
func lateBy(took time.Duration, share float64, left time.Duration) time.Duration {
	if took < forecastAfter || share == 0 {
		return 0
	}
	return max(time.Duration(float64(took)*(1-share)/share)-left, 0)
}

func (p *process) preparedShare() float64 {
	p.notesMu.Lock()
	defer p.notesMu.Unlock()
	if p.ready {
		return 1
	}
	return p.prepared
}

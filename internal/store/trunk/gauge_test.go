package trunk

import (
	"testing"
	"time"
)

// path is a replica's trunk, which is dialled again as soon as it is withdrawn.
type path struct {
	gauge
	offered   bool
	withdrawn int
}

func (p *path) redial() { p.gauge, p.offered = gauge{addr: p.addr, neighbours: p.neighbours}, false }

func TestBug4282AHubThatIsSlowItselfKeepsItsRelays(t *testing.T) {
	const near, far, slow, silent = 6 * time.Millisecond, 80 * time.Millisecond, 200 * time.Millisecond, 0
	for name, test := range map[string]struct {
		first, then [2]time.Duration // the round trips to two replicas
		broken      bool             // the first trunk fails as the trips change
		offered     bool             // the first trunk is, in the end
	}{
		"both are slow":                    {first: [2]time.Duration{near, near}, then: [2]time.Duration{slow, slow}, offered: true},
		"both are slow, and a trunk fails": {first: [2]time.Duration{near, near}, then: [2]time.Duration{slow, slow}, broken: true, offered: true},
		"a trunk fails under a short queue": {
			first: [2]time.Duration{near, near}, then: [2]time.Duration{2 * shortTrip, near}, broken: true, offered: true,
		},
		"the other is quick":  {first: [2]time.Duration{near, near}, then: [2]time.Duration{slow, near}},
		"the other is silent": {first: [2]time.Duration{near, near}, then: [2]time.Duration{slow, silent}},
		"the other is far":    {first: [2]time.Duration{near, far}, then: [2]time.Duration{slow, far}},
		"it was never near":   {first: [2]time.Duration{2 * shortTrip, near}, then: [2]time.Duration{slow, slow}},
	} {
		var all neighbours
		paths, now := [2]path{{gauge: gauge{addr: "a", neighbours: &all}}, {gauge: gauge{addr: "b", neighbours: &all}}}, time.Hour
		run := func(trips [2]time.Duration) {
			for end := now + 10*time.Second; now < end; now += pulseEvery {
				for i, trip := range trips {
					p := &paths[i]
					if trip != silent && p.echoed(now-trip, now) {
						p.offered = true
					}
					if p.isSlow(now) {
						p.withdrawn++
						p.redial()
					}
				}
			}
		}
		if run(test.first); test.broken {
			paths[0].redial()
		}
		run(test.then)
		if p := paths[0]; p.offered != test.offered || p.offered && p.withdrawn > 0 {
			t.Errorf("%s: the trunk was withdrawn %d times, and is offered: %v", name, p.withdrawn, p.offered)
		}
	}
}

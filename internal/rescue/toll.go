package rescue

import (
	"maps"
	"time"
)

// tollMemory is how long a host that was rescued, and has not come back, counts toward Config.MaxAway.
const tollMemory = 24 * time.Hour

// toll has the hosts that the program was run for, and when, until each is up again. An adoption takes
// a host out of those that are away, so without it an outage that spreads slowly would reach no limit.
type toll map[machine]time.Duration

// see forgets the hosts that are back or long gone, and counts the rest that are no longer away.
func (t toll) see(v view, now time.Duration) (gone int) {
	maps.DeleteFunc(t, func(m machine, at time.Duration) bool { return v.up[m] || now-at > tollMemory })
	for m := range t {
		if !v.away[m] {
			gone++
		}
	}
	return gone
}

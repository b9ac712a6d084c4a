package stall

import (
	"time"

	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// RefusalMemory is how long a refusal shows that its host is up. A refused agent asks again every 2 s.
const RefusalMemory = 10 * time.Second

// Refusals has the last refusal of each host's agent. A refused host has no session, and would otherwise pass for dead.
type Refusals map[string]refusal

type refusal struct {
	why     string
	heardAt time.Duration
}

// Note takes a refusal of an agent that was last heard at a boot time. It ignores the kinds of
// refusal that are only a step on the way to a welcome.
func (r Refusals) Note(host string, kind wire.RefusalKind, why string, heardAt time.Duration) {
	lasts := kind == wire.RefusalKind_REFUSAL_DENIED || kind == wire.RefusalKind_REFUSAL_BAD_BATCH || kind == wire.RefusalKind_REFUSAL_BUSY
	if lasts && heardAt >= r[host].heardAt {
		r[host] = refusal{why, heardAt}
	}
}

// Welcomed forgets a host's refusal.
func (r Refusals) Welcomed(host string) { delete(r, host) }

// of returns why a host's agent has lately been turned away, if it has been.
func (r Refusals) of(host string, now clock.Now) (why string, ok bool) {
	last, ok := r[host]
	return last.why, ok && now.Boot-last.heardAt < RefusalMemory
}

package tracker

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/journal/boots"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// uptimeBySpans returns the uptime at which a wall clock that has stepped last showed a time, or the zero value.
// Like the journal, it expects no reading of a wrong clock after five minutes.
func (c *Core) uptimeBySpans(at event.Time) event.Uptime {
	elapsed, found := c.spans.LastShown(at)
	if !found || c.now.Uptime.BootID == "" || c.now.Uptime.Elapsed-elapsed > journal.MaxHoldTTL {
		return event.Uptime{}
	}
	return event.Uptime{BootID: c.now.Uptime.BootID, Elapsed: elapsed}
}

// renewAtStep is for a late take or resize that was dated after the journal's last look at a clock, and before that clock
// stepped forward. No boot has that moment, so the sandbox is renewed at the first moment that the next boot can have.
func (c *Core) renewAtStep(p *Pending) {
	read, by := p.uptime, clock.OffsetOf(p.event.Time, p.uptime.Elapsed)
	for _, b := range c.breaks {
		between := read.BootID == b.At.BootID && b.At.Elapsed < read.Elapsed && read.Elapsed <= b.ResumedAt.Elapsed+boots.Reach
		after := clock.OffsetOf(b.Resumed, b.ResumedAt.Elapsed)
		if b.Rebooted || !between || by.Within(leastStep, after) {
			continue
		}
		resumed := *b
		resumed.resumed.Uptime.Elapsed = max(b.ResumedAt.Elapsed, read.Elapsed+time.Microsecond)
		resumed.Resumed = after.At(resumed.resumed.Uptime.Elapsed)
		c.renewAtResumes(p.sandbox, []*knownBreak{&resumed}, p.known())
	}
}

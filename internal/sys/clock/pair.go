package clock

import (
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// together is how long one attempt at reading both clocks may take at first.
const together = time.Millisecond

// pairer reads the wall clock and the boot-time clock as of one instant, which no system call does.
//
// Cores take any change in the difference between the two for a step of the wall clock. So a delay between the
// two readings must not show in a Now, however long or short it is. The kernel keeps that difference constant
// until the wall clock is set, and so a pairer keeps its estimate until a reading proves the estimate wrong.
type pairer struct {
	wall, boot func() time.Duration // since 1970, and since boot
	difference atomic.Int64         // the wall clock less the boot-time clock, in nanoseconds
}

func (p *pairer) now() Now {
	// Each attempt may take longer than the last, so that the loop ends on a machine of any speed.
	for limit := together; ; limit *= 2 {
		before := p.wall()
		boot := p.boot()
		after := p.wall()
		if after < before || after-before > limit {
			continue
		}
		estimate := time.Duration(p.difference.Load())
		difference := min(max(estimate, before-boot), after-boot)
		if difference != estimate {
			p.difference.Store(int64(difference))
		}
		return Now{Wall: event.Time((boot + difference).Microseconds()), Boot: boot}
	}
}

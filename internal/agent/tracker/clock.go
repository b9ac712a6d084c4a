package tracker

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// ReadClocks reads the machine's wall clock and its uptime together.
func ReadClocks() Moment { return read(clock.System{}) }

func read(c clock.Clock) Moment {
	now := c.Now()
	return Moment{now.Wall, event.Uptime{BootID: c.BootID(), Elapsed: now.Boot}}
}

// newClock returns a function that reads all the clocks. The steady clock counts from this call.
func newClock(c clock.Clock) func() Now {
	began := time.Now()
	return func() Now {
		for {
			before := time.Since(began)
			now := Now{Moment: read(c), Steady: time.Since(began)}
			if now.Steady-before < leastStep/2 { // or else a pause between the readings would look like a step
				return now
			}
		}
	}
}

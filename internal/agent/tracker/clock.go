package tracker

import (
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// ReadClocks reads the machine's wall clock and its uptime together.
func ReadClocks() Moment {
	var system clock.System
	now := system.Now()
	return Moment{now.Wall, event.Uptime{BootID: system.BootID(), Elapsed: now.Boot}}
}

// newClock returns a function that reads all the clocks. The steady clock counts from this call.
func newClock() func() Now {
	began := time.Now()
	return func() Now {
		for {
			before := time.Since(began)
			now := Now{Moment: ReadClocks(), Steady: time.Since(began)}
			if now.Steady-before < leastStep/2 { // or else a pause between the readings would look like a step
				return now
			}
		}
	}
}

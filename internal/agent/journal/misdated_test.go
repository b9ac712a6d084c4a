package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// By the time that the host learns its clock's error, the true time has passed the caller's.
func TestP9ATimeAheadOfAFastUncheckedClockIsBilledAtItsAppend(t *testing.T) {
	for _, ahead := range []time.Duration{10 * time.Second, 10 * time.Minute} {
		a := newAway(t, 1)
		a.reboot(time.Hour)
		happened := a.truth
		a.save(dated(about(event.Reap, "sb"), a.now.Wall.Add(ahead)))
		a.wait(2 * time.Hour)
		a.now.Wall = a.truth.Add(time.Hour)
		a.must(a.settle())
		a.wantLastBilledAt(happened)
	}
}

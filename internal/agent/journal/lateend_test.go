package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// After a reboot, and before the time is known, a daemon saves a renew from before it, and then a stop with no time.
func TestP9ALateRenewByAnUncheckedClockEndsNoSandboxAfterItsTime(t *testing.T) {
	for _, fast := range []time.Duration{0, time.Hour} {
		for _, afterMark := range []time.Duration{-10 * time.Second, 10 * time.Second} {
			for _, byWall := range []bool{true, false} {
				for _, how := range []string{"one append", "two", "restart", "settled"} {
					t.Run(fmt.Sprint(fast, afterMark, " by wall ", byWall, ", ", how), func(t *testing.T) {
						a := newAway(t, 1)
						a.save(about(event.Claim, "sb"))
						a.keepUp(time.Minute)
						a.NoteAlive(a.now)
						a.must(a.Close())
						renewed := a.truth.Add(afterMark)
						want := max(a.truth, renewed)
						a.reboot(fast)
						if byWall {
							renewed = renewed.Add(fast)
						}
						events := []event.Event{dated(about(event.Renew, "sb"), renewed), about(event.Reap, "sb")}
						if how != "one append" {
							a.save(events[0])
							events = events[1:]
						}
						switch how {
						case "restart":
							a.must(a.sandboxes.save(a.history.end()))
							a.must(a.Close())
							a.reopen()
						case "settled":
							a.must(a.settle())
						}
						a.save(events...)
						a.must(a.settle())
						a.wantLastBilledAt(want)
					})
				}
			}
		}
	}
}

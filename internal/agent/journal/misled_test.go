package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
)

// A boot with a right clock is lost. In the next, the host and the cell are both an hour slow. Both are then
// corrected, and a caller's time is a little too far ahead.
func TestP9ARightClockThatAMisledCellFoundWrongDatesNoLaterEvent(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(0)
	a.work()
	a.reboot(-time.Hour)
	a.must(a.Settle(stamp.CellTime{Time: a.now.Wall}, stamp.ShiftLimits{}, a.now))
	a.reboot(0)
	a.must(a.settle())
	a.save(dated(about(event.Reap, "sb"), a.truth.Add(a.options.MaxSkew+time.Second)))
	a.wantLastBilledAt(a.truth)
}

// The lost boot's clock really was fast, and the daemon read it after the agent had died. The true time is just short of that reading.
func TestP9AFastClockThatOutlivedItsAgentStillDatesAnEvent(t *testing.T) {
	a := newAway(t, 1)
	a.keepUp(time.Hour)
	a.now.Wall = a.truth.Add(90 * time.Second)
	a.must(a.settle())
	a.must(a.Close())
	a.wait(2 * time.Minute)
	read, happened := a.now.Wall, a.truth
	a.reboot(0)
	a.must(a.settle())
	a.save(dated(about(event.Reap, "sb"), read))
	a.wantLastBilledAt(happened)
}

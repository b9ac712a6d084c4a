package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// The journal has no record of any earlier clock. A boot's right one is judged by a cell that is an hour slow.
func TestP9ARightClockThatWasJudgedBelowItsFloorDatesNoLaterTime(t *testing.T) {
	a := newAway(t, 1)
	a.keepUp(time.Minute)
	a.reboot(0)
	a.spells.Walls = nil
	a.save(about(event.Claim, "sb"))
	a.must(a.spells.save())
	a.reboot(-time.Hour)
	a.must(a.Settle(CellTime{Time: a.now.Wall}, ShiftLimits{}, a.now))
	a.NoteAlive(a.now)
	a.reboot(0)
	a.must(a.settle())
	a.save(dated(about(event.Reap, "sb"), a.now.Wall.Add(8*time.Second)))
	a.wantLastBilledAt(a.truth)
}

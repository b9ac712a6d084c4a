package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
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

// A boot's right clock is judged by a cell that is an hour fast, which leaves the floor there too.
func TestP9ARightClockThatWasJudgedPastThePresentDatesNoLaterTime(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(time.Hour)
	a.must(a.Settle(CellTime{Time: a.now.Wall}, ShiftLimits{}, a.now))
	a.now.Wall = a.truth
	a.save(about(event.Claim, "sb"))
	a.must(a.Settle(CellTime{Time: a.truth.Add(time.Hour)}, ShiftLimits{}, a.now))
	a.NoteAlive(a.now)
	a.land()
	bound := a.truth.Add(time.Hour)
	a.reboot(0)
	a.must(a.settle())
	a.RaiseFloor(bound) // as the welcome does
	a.wait(time.Minute)
	given := a.truth.Add(8 * time.Second)
	a.save(dated(about(event.Reap, "sb"), given))
	a.wantLastBilledAt(given)
}

// The copy is from before the step, and no other journal tells it of that clock.
func TestP9ACopyCorrectsATimeFromAClockThatOnlyItsOriginalSaw(t *testing.T) {
	a := newAway(t, 1)
	a.keepUp(time.Minute)
	copied := *a.rig
	copied.disk = a.disk.Clone()
	copied.options.FS = copied.disk
	b := &away{rig: &copied, truth: a.truth}
	a.now.Wall = a.truth.Add(-time.Hour)
	claim, claimed := dated(about(event.Claim, "sb"), a.now.Wall), a.truth
	claim.ID = "claim"
	a.save(claim)
	a.must(a.settle())
	a.wantLastBilledAt(claimed)
	b.reboot(0)
	b.must(b.settle())
	b.save(claim)
	testkit.KnownBug(t, 403, b.lastMisbilled(claimed))
}

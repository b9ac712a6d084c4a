package journal

import (
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The journal has no record of any earlier clock. A boot's right one is judged by a cell that is an hour slow.
func TestP9ARightClockThatWasJudgedBelowItsFloorDatesNoLaterTime(t *testing.T) {
	a := newAway(t, 1)
	a.keepUp(time.Minute)
	a.reboot(0)
	a.clocks.Walls = nil
	a.save(about(event.Claim, "sb"))
	a.must(a.clocks.Save())
	a.reboot(-time.Hour)
	a.must(a.Settle(stamp.CellTime{Time: a.now.Wall}, stamp.ShiftLimits{}, a.now))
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
	a.must(a.Settle(stamp.CellTime{Time: a.now.Wall}, stamp.ShiftLimits{}, a.now))
	a.now.Wall = a.truth
	a.save(about(event.Claim, "sb"))
	a.must(a.Settle(stamp.CellTime{Time: a.truth.Add(time.Hour)}, stamp.ShiftLimits{}, a.now))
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

// The copy is from before the step, and no other journal tells it of that clock. Only the uptime says when the time was read.
func TestP9ACopyCorrectsATimeFromAClockThatOnlyItsOriginalSaw(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Hour, time.Hour, -80_000 * time.Hour} {
		for _, checked := range []bool{true, false} {
			a := newTracked(t, 1)
			a.keepUp(time.Minute)
			b := a.clone()
			a.wait(2 * time.Second)
			a.now.Wall = a.truth.Add(wrong)
			claim, claimed := a.readNow(tracked(event.Claim, "sb")), a.truth
			claim.ID = "claim"
			a.save(claim)
			a.must(a.settle())
			a.wantLastBilledAt(claimed)
			if b.reboot(0); checked {
				b.must(b.settle())
			}
			b.save(claim)
			b.must(b.settle())
			testkit.Check(t, b.lastMisbilled(claimed))
			if got := b.lastSaved().Boot; got != "" {
				t.Errorf("the copy did not watch that time, and gives it the boot %q", got)
			}
		}
	}
}

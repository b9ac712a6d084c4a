package journal

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

func (a *away) wantLastMarked() {
	a.t.Helper()
	if events, _ := a.shipped(a.Saved().Seq - 1); !events[0].Guessed {
		a.t.Errorf("the event ships with no mark: %+v", events[0])
	}
}

// The host's clock is right, and then the host's and the cell's clocks both step an hour ahead. So the right clock is
// recorded as an hour slow, and the floor rises by an hour. After a reboot every clock is right again.
func TestP9ACorrectionByACellThatWasAheadBillsNothingInTheFuture(t *testing.T) {
	a := newTracked(t, 1)
	a.reboot(0)
	a.work()
	late := dated(about(event.Renew, "sb"), a.now.Wall)
	a.now.Wall = a.truth.Add(time.Hour)
	a.pass(0)
	a.land()
	a.reboot(0)
	a.must(a.Settle(stamp.CellTime{Time: a.truth}, stamp.ShiftLimits{Landed: a.Saved()}, a.now))
	a.save(late)
	a.wantLastBilledAt(a.truth)
	a.wantLastMarked()
}

// A fast clock's record is lost, so its events are shifted by a guess. The true time then reaches what that clock
// showed, and a hold is taken just after a reboot, by a clock that proves right.
func TestP9AHoldByARightClockIsNotShiftedWithALostRecordsEvents(t *testing.T) {
	a := newTracked(t, 1)
	a.reboot(2*time.Minute + 2*time.Second)
	a.work()
	a.disk.Crash()
	for _, file := range []string{stamp.SpellsFile, stamp.SpareFile} {
		a.must(disk.Replace(a.disk, filepath.Join(a.options.Dir, file), []byte("damaged")))
	}
	a.reboot(0)
	a.must(a.settle())
	a.reboot(0)
	hold, err := a.Hold(0, a.now)
	a.must(err)
	a.must(a.settle())
	a.save(event.Event{Type: event.Claim, Tenant: "acme", Sandbox: "new", Hold: hold.Token})
	a.wantLastBilledAt(hold.Time)
	a.wantLastMarked()
}

// A lost boot's clock begins well below the floor, so its first event is put at the floor. The clock steps away and back,
// and is believed for its later readings. The first event must then go by that clock too.
func TestP9AClockThatIsBelievedInTheEndDatesAllItsEventsAlike(t *testing.T) {
	a := newTracked(t, 1)
	a.reboot(-90 * time.Second)
	a.save(renews(1)...)
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		a.wait(20 * time.Second)
		a.now.Wall = a.now.Wall.Add(step)
		a.save(renews(1)...)
	}
	a.reboot(0)
	a.must(a.settle())
	events, _ := a.shipped(0)
	if billed := billedAt(&events[2]).Sub(billedAt(&events[0])); billed != 40*time.Second {
		t.Errorf("40 s are billed as %v", billed)
	}
	a.wantLastMarked()
}

package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// enrolUnchecked returns a new journal that has its epoch, and has never learnt how wrong its clock is.
func enrolUnchecked(t *testing.T, wrong time.Duration) *away {
	a := newAway(t, 1)
	a.disk = memdisk.New(1)
	a.options.FS, a.now.Wall = a.disk, a.truth.Add(wrong)
	a.reopen()
	a.must(a.Begin(7, 1, a.truth.Add(-time.Second), a.now))
	a.do(a.NextMark(a.now))
	return a
}

// The first boot saves no event, so it has no spell, and only the mark has its time.
func TestP9ASignOfLifeByAnUncheckedClockMovesNoLaterBoot(t *testing.T) {
	for _, fast := range []time.Duration{2 * time.Minute, time.Hour, 80_000 * time.Hour} {
		for _, outage := range []time.Duration{0, 3 * time.Hour} {
			t.Run(fmt.Sprint(fast, " ", outage), func(t *testing.T) {
				a := enrolUnchecked(t, fast)
				a.reboot(0)
				a.work()
				a.wait(outage)
				a.reboot(0)
				a.wantTrueTimes()
			})
		}
	}
}

// The floor stands still while the host is cut off, so only the last sign of life shows that the second boot's clock was slow.
func TestP9ALostBootIsPlacedAfterACheckedSignOfLife(t *testing.T) {
	a := newAway(t, 1)
	a.save(about(event.Claim, "sb")) // the mark follows the clock only while a sandbox runs
	a.wait(time.Hour)
	a.do(a.NextMark(a.now))
	down := a.truth
	a.reboot(-30 * time.Minute)
	a.work()
	a.reboot(0)
	a.must(a.settle())
	events, _ := a.shipped(1)
	if events[0].Time < down {
		t.Fatalf("the host was last up at %v, and an event of its next boot lands at %v", down, events[0].Time)
	}
}

// The clock is set right just before the power fails. Only a daemon has read the right clock.
func TestP9ALostBootGoesByARightClockThatOnlyADaemonRead(t *testing.T) {
	a := newTracked(t, 1)
	a.reboot(-time.Hour)
	a.work()
	a.now.Wall = a.truth
	late, happened := a.readNow(tracked(event.Renew, "sb")), a.truth
	a.reboot(0)
	a.save(late)
	a.must(a.settle())
	if e := a.lastSaved(); e.Time != happened && !e.ClockFault {
		t.Errorf("it happened at %v, and lands at %v with no mark", happened, e.Time)
	}
	testkit.Check(t, a.lastMisbilled(happened))
}

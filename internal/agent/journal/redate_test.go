package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

func TestP9ABootThatEndsOnAWrongClockIsDatedByItsSoundOne(t *testing.T) {
	for _, wrong := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			a := newAway(t, 1)
			a.reboot(0)
			a.work()
			a.now.Wall = a.truth.Add(wrong)
			a.work()
			a.reboot(0)
			a.work()
			a.wantTrueTimes()
		})
	}
}

func TestP9TheListOfSandboxesIsShiftedWithItsEvents(t *testing.T) {
	for _, wrong := range []time.Duration{time.Minute, -time.Minute} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(wrong, " ", restart), func(t *testing.T) {
				a := newAway(t, 1)
				a.reboot(wrong)
				claimed := a.truth
				a.save(event.Event{Type: event.Claim, Tenant: "t", Sandbox: "s"})
				a.must(a.CloseSegment())
				a.must(a.Trim(a.now))
				a.wait(2 * time.Second)
				a.must(a.settle())
				if restart {
					a.disk.Kill()
					a.reopen()
					a.must(a.settle())
				}
				if list := a.Running().Sandboxes; len(list) != 1 || list[0].Time != claimed {
					t.Errorf("it was claimed at %v, and the list is %+v", claimed, list)
				}
				a.save(event.Event{Type: event.Reap, Tenant: "t", Sandbox: "s"})
				if list := a.Running().Sandboxes; len(list) != 0 {
					t.Errorf("it was reaped, and the list is %+v", list)
				}
			})
		}
	}
}

func TestP9AnEventWhoseSyncFailedIsShiftedWithItsSpell(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(-time.Hour)
	a.work()
	a.disk.FailSyncs()
	a.refuses(cell.Internal, renews(1)...)
	a.happened = append(a.happened, a.truth)
	a.disk.SetHook(nil)
	_ = a.settle() // it may wait for the restart
	a.disk.Kill()
	a.reopen()
	a.wantTrueTimes()
}

package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// The sandbox has stopped by its events' times. Then comes an event that is dated just ahead of the slow clock.
func TestP9ATimeJustAheadOfASlowClockDoesNotPrecedeARunThatHasStopped(t *testing.T) {
	const slow = -10 * time.Minute
	for _, how := range []string{"raced", "crossed", "one append", "restart", "slow boot", "shifted"} {
		for _, kind := range []event.Type{event.Renew, event.Reap} {
			t.Run(fmt.Sprint(how, " ", kind), func(t *testing.T) {
				a := newAway(t, 1)
				if a.keepUp(time.Hour); how == "slow boot" || how == "shifted" {
					a.reboot(slow)
				} else {
					a.now.Wall = a.truth.Add(slow)
					a.must(a.settle())
				}
				a.save(about(event.Claim, "sb"))
				a.wait(3 * time.Second)
				events := []event.Event{about(event.Hibernate, "sb"), dated(about(kind, "sb"), a.now.Wall.Add(8*time.Second))}
				if how != "one append" {
					a.save(events[0])
					events = events[1:]
				}
				switch how {
				case "crossed":
					a.save(dated(about(event.Wake, "sb"), a.now.Wall.Add(-70*time.Millisecond)))
				case "restart":
					a.must(a.sandboxes.Save(a.history.End()))
					a.must(a.Close())
					a.reopen()
				case "shifted":
					a.must(a.settle())
				}
				a.save(events...)
				a.must(a.settle())
				a.wantLastBilledAt(a.truth)
			})
		}
	}
}

// The journal has no earlier event of the sandbox, so only the late take says when its run began.
func TestP9ATimeJustAheadOfASlowClockDoesNotPrecedeATakeThatItsStopOvertook(t *testing.T) {
	a := newAway(t, 1)
	a.keepUp(time.Hour)
	a.now.Wall = a.truth.Add(-10 * time.Minute)
	a.must(a.settle())
	a.wait(3 * time.Second)
	a.save(about(event.Hibernate, "sb"))
	a.save(dated(about(event.Claim, "sb"), a.now.Wall.Add(-800*time.Millisecond)))
	a.save(dated(about(event.Renew, "sb"), a.now.Wall.Add(90*time.Second)))
	a.must(a.settle())
	a.wantLastBilledAt(a.truth)
}

// The time is true, and within a run: the one that has stopped, or one whose take or stop came late.
func TestP9ALateRenewOfARunThatHasStoppedKeepsItsTime(t *testing.T) {
	for _, how := range []string{"connected", "slow boot", "late take", "late stop"} {
		t.Run(how, func(t *testing.T) {
			a := newAway(t, 1)
			a.keepUp(time.Hour)
			claimed := a.truth
			if how != "late take" {
				a.save(about(event.Claim, "sb"))
			}
			if a.keepUp(20 * time.Minute); how == "slow boot" {
				a.reboot(-10 * time.Minute)
			} else {
				a.now.Wall = a.truth.Add(-10 * time.Minute)
				a.must(a.settle())
			}
			if how == "late take" || how == "late stop" {
				a.save(about(event.Wake, "sb"))
				a.wait(time.Second)
			}
			if a.save(about(event.Reap, "sb")); how == "late take" {
				a.save(dated(about(event.Claim, "sb"), claimed))
			}
			late := a.now.Wall.Add(8 * time.Second)
			if how == "late stop" {
				a.save(dated(about(event.Hibernate, "sb"), late.Add(time.Minute)))
				a.wantLastBilledAt(late.Add(time.Minute))
			}
			a.save(dated(about(event.Renew, "sb"), late))
			a.must(a.settle())
			a.wantLastBilledAt(late)
		})
	}
}

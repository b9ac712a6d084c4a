package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// The daemon sends again what the power cut left unconfirmed, and then stops what the journal lists.
func TestP9ARetryFromBeforeARebootRevivesNothing(t *testing.T) {
	for _, c := range []struct {
		name   string
		saved  []event.Type
		unsent event.Type
		dated  time.Duration // from the last sign of life
	}{
		{"a renew", []event.Type{event.Claim}, event.Renew, -2 * time.Second},
		{"a renew while the agent was down", []event.Type{event.Claim}, event.Renew, 20 * time.Second},
		{"a claim", nil, event.Claim, -2 * time.Second},
		{"a wake", []event.Type{event.Claim, event.Hibernate}, event.Wake, -2 * time.Second},
	} {
		for _, then := range []string{"cut off", "connected", "restarted", "listed and restarted", "in one append"} {
			t.Run(fmt.Sprint(c.name, ", ", then), func(t *testing.T) {
				a := newAway(t, 1)
				a.save(about(event.Claim, "other"))
				for _, kind := range c.saved {
					a.save(about(kind, "s"))
				}
				a.wait(10 * time.Second)
				a.do(a.NextMark(a.now))
				unsent := dated(about(c.unsent, "s"), a.truth.Add(c.dated))
				died := max(a.truth, unsent.Time)
				a.reboot(0)
				if then == "connected" {
					a.must(a.settle())
				}
				if then == "listed and restarted" {
					a.must(a.Trim(a.now))
					a.disk.Kill()
					a.reopen()
				}
				last := []event.Event{unsent, about(event.Reap, "s")}
				if then != "in one append" {
					a.save(unsent)
					last = last[1:]
					if then == "restarted" {
						a.disk.Kill()
						a.reopen()
					}
					if list := a.Running().Sandboxes; len(list) != 2 || list[1].Ended != died {
						t.Errorf("it died at %v, and the list is %+v", died, list)
					}
				}
				a.save(last...)
				a.must(a.settle())
				if events, _ := a.shipped(a.Saved().Seq - 1); billedAt(&events[0]) != died {
					t.Errorf("it died at %v, and is reaped as %+v", died, events[0])
				}
			})
		}
	}
}

// The new boot's clock shows times that the old one also did.
func TestP9ASandboxThatStartsOnASlowClockIsNotEndedByTheRebootBeforeIt(t *testing.T) {
	a := newAway(t, 1)
	a.save(about(event.Claim, "woken"))
	a.wait(10 * time.Second)
	a.do(a.NextMark(a.now))
	a.reboot(-65 * time.Second)
	a.save(about(event.Wake, "woken"), about(event.Claim, "new"))
	for _, change := range []func(){func() {}, func() { a.disk.Kill(); a.reopen() }, func() { a.must(a.settle()) }} {
		change()
		if list := a.Running().Sandboxes; len(list) != 2 || list[0].Ended != event.Unset || list[1].Ended != event.Unset {
			t.Fatalf("the list is %+v", list)
		}
	}
}

// The host is cut off throughout, so each start replays the boots before it.
func TestP9AStopFromBeforeARebootEndsNoLaterRunWhenItIsReplayed(t *testing.T) {
	a := newAway(t, 1)
	a.save(about(event.Claim, "s"))
	a.wait(10 * time.Second)
	late := dated(about(event.Hibernate, "s"), a.truth)
	a.wait(time.Second)
	a.save(about(event.Wake, "s"))
	a.reboot(0)
	a.save(late)
	for range 2 {
		if list := a.Running().Sandboxes; len(list) != 1 {
			t.Fatalf("the list is %+v", list)
		}
		a.reboot(0)
	}
}

// The claim is found only by the next start, which needs its spell to know of which boot it is.
func TestP9AClaimWhoseSyncFailedIsNotEndedByTheRebootBeforeIt(t *testing.T) {
	a := newAway(t, 1)
	a.save(about(event.Claim, "old"))
	a.reboot(0)
	a.save(about(event.Reap, "old"))
	a.disk.FailSyncs()
	if _, err := a.try(about(event.Claim, "new")); err == nil {
		t.Fatal("the sync did not fail")
	}
	a.disk.SetHook(nil)
	a.must(a.settle())
	a.disk.Kill()
	a.reopen()
	if list := a.Running().Sandboxes; len(list) != 1 || list[0].Ended != event.Unset {
		t.Fatalf("the list is %+v", list)
	}
}

// The claim is from just before the reboot. The clock then steps back to less than it showed at that distance from the boot.
func TestP9ASmallStepBackRevivesNothingAtARestart(t *testing.T) {
	a := newAway(t, 1)
	a.keepUp(time.Minute)
	died := a.truth
	a.disk.Crash()
	a.wait(2 * time.Second)
	a.options.BootID, a.now.Boot = "next", time.Second
	a.reopen()
	a.keepUp(10 * time.Second)
	a.save(dated(about(event.Claim, "s"), died))
	a.now.Wall = a.now.Wall.Add(-3 * time.Second)
	a.NoteAlive(a.now)
	a.must(a.Close())
	a.reopen()
	if list := a.Running().Sandboxes; len(list) != 1 || list[0].Ended != died {
		t.Errorf("it died at %v, and the list is %+v", died, list)
	}
}

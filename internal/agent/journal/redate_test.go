package journal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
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

// A sandbox runs for ten seconds of a boot whose clock nothing has checked, and dies with the machine.
func TestP9AStopThatARebootDatesIsShiftedWithTheBootThatEnded(t *testing.T) {
	testkit.Slow(t)
	type clocks struct{ ended, next time.Duration }
	orders := map[string]func(a *away, reap func()){
		"reaped, then checked": func(a *away, reap func()) { reap() },
		"checked, then reaped": func(a *away, reap func()) { a.must(a.settle()); reap() },
		"restarts throughout": func(a *away, reap func()) {
			a.must(a.Trim(a.now))
			a.disk.Kill()
			a.reopen()
			a.wait(time.Hour)
			a.must(a.settle())
			a.disk.Kill()
			a.reopen()
			reap()
		},
		"reaped, then restarted": func(a *away, reap func()) { reap(); a.disk.Kill(); a.reopen() },
	}
	for name, order := range orders {
		for _, wrong := range []clocks{
			{time.Hour, time.Hour}, {-time.Hour, -time.Hour}, {0, -time.Hour}, {0, -80 * time.Second}, {0, time.Hour},
			{2 * time.Hour, 0}, {-time.Hour, 0}, {-time.Hour, time.Hour},
		} {
			for _, echoed := range []bool{false, true} {
				t.Run(fmt.Sprint(name, wrong, echoed), func(t *testing.T) {
					a := newAway(t, 1)
					a.wait(10 * time.Minute)
					a.reboot(wrong.ended)
					claimed := a.truth
					a.save(event.Event{Type: event.Claim, Tenant: "t", Sandbox: "s"})
					a.wait(10 * time.Second)
					a.do(a.NextMark(a.now))
					a.reboot(wrong.next)
					a.work()
					order(a, func() {
						stop := event.Event{Type: event.Reap, Tenant: "t", Sandbox: "s"}
						if i := slices.IndexFunc(a.Running().Sandboxes, func(s Sandbox) bool { return s.Sandbox == "s" }); echoed {
							stop.Time = a.Running().Sandboxes[i].Ended
						}
						a.save(renews(1)[0], stop, renews(1)[0])
					})
					a.must(a.settle())
					events, _ := a.shipped(0)
					claim, reap := events[0], events[len(events)-2]
					if ran := reap.Time.Sub(claim.Time); ran != 10*time.Second {
						t.Errorf("it ran for 10s, and is billed for %v", ran)
					}
					// Otherwise nothing says when the earlier boot was.
					if known := wrong.ended == wrong.next || wrong.ended == 0; known && claim.Time != claimed {
						t.Errorf("it was claimed at %v, which lands as %v", claimed, claim.Time)
					}
				})
			}
		}
	}
}

func TestP9TheLastSignOfLifeIsByTheClockOfTheBootsEvents(t *testing.T) {
	a := newAway(t, 1)
	a.reboot(time.Hour)
	a.save(event.Event{Type: event.Claim, Tenant: "t", Sandbox: "s"})
	a.wait(10 * time.Second)
	a.now.Wall = a.now.Wall.Add(-5 * time.Hour)
	a.do(a.NextMark(a.now))
	died := a.truth
	a.reboot(time.Hour)
	a.work()
	a.must(a.settle())
	if got := a.Running(); got.LastAlive != died || got.Sandboxes[len(got.Sandboxes)-1].Ended != died {
		t.Errorf("the machine went down at %v, and the list is %+v", died, got)
	}
}

package journal

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// After a reboot, and before the time is known, a daemon saves a renew from before it, and then a stop with no time.
func stopsAfterALateRenew(t *testing.T, fast, afterMark time.Duration) (wrong error) {
	for _, byWall := range []bool{true, false} {
		for _, how := range []string{"one append", "two", "restart", "settled"} {
			a := newAway(t, 1)
			a.save(about(event.Claim, "sb"))
			a.keepUp(time.Minute)
			a.NoteAlive(a.now)
			a.must(a.Close())
			renewed := a.truth.Add(afterMark)
			want := max(a.truth, renewed)
			if a.reboot(fast); byWall {
				renewed = renewed.Add(fast)
			}
			events := []event.Event{dated(about(event.Renew, "sb"), renewed), about(event.Reap, "sb")}
			if how != "one append" {
				a.save(events[0])
				events = events[1:]
			}
			switch how {
			case "restart":
				a.must(a.sandboxes.save(a.history.end()))
				a.must(a.Close())
				a.reopen()
			case "settled":
				a.must(a.settle())
			}
			a.save(events...)
			a.must(a.settle())
			stop, _ := a.shipped(a.Saved().Seq - 1)
			if off := billedAt(&stop[0]).Sub(want); off.Abs() > a.options.MaxSkew {
				wrong = errors.Join(wrong, fmt.Errorf("%s, by the wall clock %v: the stop is off by %v", how, byWall, off))
			}
		}
	}
	return wrong
}

func TestP9ALateRenewByAnUncheckedClockEndsNoSandboxAfterItsTime(t *testing.T) {
	const before, after = -10 * time.Second, 10 * time.Second
	for _, c := range [][2]time.Duration{{0, before}, {0, after}, {time.Hour, before}, {time.Hour, after}, {-time.Hour, before}} {
		if err := stopsAfterALateRenew(t, c[0], c[1]); err != nil {
			t.Errorf("a clock that is fast by %v, and a renew %v after the last sign of life:\n%v", c[0], c[1], err)
		}
	}
}

func TestP9ARenewFromAfterTheLastSignOfLifeDatesAStopAfterASlowBoot(t *testing.T) {
	testkit.Check(t, stopsAfterALateRenew(t, -time.Hour, 10*time.Second))
}

// The same boot is slow, but the sandbox has run in it, or its stop gives a time.
func TestP9ALateRenewDatesNoStopThatIsOfTheSlowBoot(t *testing.T) {
	for _, how := range []string{"a right time", "the wall clock's", "a stamp", "a dated stop"} {
		a := newAway(t, 1)
		a.save(about(event.Claim, "sb"))
		a.keepUp(time.Minute)
		a.NoteAlive(a.now)
		a.must(a.Close())
		renewed := a.truth.Add(10 * time.Second)
		a.reboot(-time.Hour)
		times := map[string]event.Time{"a right time": a.truth, "the wall clock's": a.now.Wall, "a stamp": event.Unset}
		if at, renews := times[how]; renews {
			a.save(dated(about(event.Renew, "sb"), at))
		}
		a.save(dated(about(event.Renew, "sb"), renewed))
		a.wait(20 * time.Second)
		stop := about(event.Reap, "sb")
		if how == "a dated stop" {
			stop.Time = a.now.Wall
		}
		a.save(stop)
		a.must(a.settle())
		a.wantLastBilledAt(a.truth)
	}
}

func TestP9ALateRenewDatesAStopAfterASlowBootThatNeverReachesTheCell(t *testing.T) {
	a := newAway(t, 1)
	a.save(about(event.Claim, "sb"))
	a.keepUp(time.Minute)
	a.NoteAlive(a.now)
	a.must(a.Close())
	renewed := a.truth.Add(10 * time.Second)
	a.reboot(-time.Hour)
	a.save(dated(about(event.Renew, "sb"), renewed.Add(-time.Hour)), about(event.Reap, "sb"))
	a.reboot(-time.Hour)
	a.must(a.settle())
	var wrong error
	if events, _ := a.shipped(a.Saved().Seq - 2); billedAt(&events[1]).Sub(billedAt(&events[0])).Abs() > a.options.MaxSkew {
		wrong = fmt.Errorf("the renew is billed at %v, and the stop at %v", billedAt(&events[0]), billedAt(&events[1]))
	}
	testkit.KnownBug(t, 389, wrong)
}

func TestP9ALateRenewDatesAStopAfterASlowBootsClockIsCorrected(t *testing.T) {
	misbilled := func(corrected bool) error {
		a := newAway(t, 1)
		a.save(about(event.Claim, "sb"))
		a.keepUp(time.Minute)
		a.NoteAlive(a.now)
		a.must(a.Close())
		renewed := a.truth.Add(10 * time.Second)
		a.reboot(-time.Hour)
		a.save(dated(about(event.Renew, "sb"), renewed))
		if corrected {
			a.now.Wall = a.truth
		}
		a.wait(2 * time.Second)
		a.save(about(event.Reap, "sb"))
		a.must(a.settle())
		return a.lastMisbilled(renewed)
	}
	testkit.Check(t, misbilled(false))
	testkit.KnownBug(t, 408, misbilled(true))
}
